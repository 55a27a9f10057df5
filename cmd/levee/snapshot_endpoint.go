package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/transfer/follow"
	"levee.example/levee/internal/write/changes"
)

// errCredentialsRefused is no gRPC status, so clientv3 does not repeat the stream that returns it.
var errCredentialsRefused = errors.New("the member needs the credentials of a user with the root role")

// snapshotEndpoint is what `levee snapshot save` learns about a member before the download.
type snapshotEndpoint struct {
	url string
	// authorization is the metadata that the member understands, or "". loginErr is why etcd has given no token.
	authorization string
	loginErr      error
	// followStatus is nil if the member has not answered, and zero for etcd.
	followStatus *changes.Status
}

// selectSnapshotEndpoints returns the endpoints of the cluster that follow.SelectCluster selects, and prints why it omits others to log.
func selectSnapshotEndpoints(ctx context.Context, cluster follow.Cluster, allowsStale bool, log io.Writer) ([]string, error) {
	if len(cluster.Endpoints) == 1 {
		return cluster.Endpoints, nil
	}
	selection := follow.SelectCluster(ctx, cluster, catchUpTimeout)
	// A member without a majority cannot be identified.
	if allowsStale && len(selection.Endpoints) == 0 {
		return cluster.Endpoints, nil
	} else if err := selection.CheckUnambiguous(); err != nil {
		return nil, fmt.Errorf("select a cluster for the backup (without a majority, use --allow-stale): %w", err)
	}
	if selection.ProbeErr != nil {
		_, _ = fmt.Fprintln(log, selection.ProbeErr)
	}
	if !selection.HasLatestWrites() {
		_, _ = fmt.Fprintf(log, "No cluster that serves has answered, and %s can lack acknowledged writes.\n", selection.DescribeCluster())
		if allowsStale {
			return slices.Concat(selection.UnidentifiedEndpoints, selection.Endpoints), nil
		}
	}
	return selection.Endpoints, nil
}

// inspectEndpoint connects to the only member of config. etcd takes Levee's form of a password for a token, and logs it, so it gets a token instead.
func inspectEndpoint(ctx context.Context, config clientv3.Config, credentials credentialFlags) (endpoint snapshotEndpoint, err error) {
	endpoint.url, config.Logger, config.MaxUnaryRetries = config.Endpoints[0], zap.NewNop(), 1
	if endpoint.authorization, err = credentials.getAuthorization(); err != nil {
		return endpoint, err
	}
	client, err := clientv3.New(config)
	if err != nil {
		return endpoint, err
	}
	defer func() { _ = client.Close() }() // It returns only the cancellation of its own context.
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), catchUpTimeout)
	defer cancel()
	// The download reports a member that does not answer.
	endpoint.followStatus, err = readFollowStatus(ctx, client.ActiveConnection())
	if status.Code(err) == codes.Unimplemented {
		endpoint.followStatus = &changes.Status{}
		endpoint.authorization, endpoint.loginErr = requestToken(ctx, client.ActiveConnection(), credentials)
	} else if err != nil && endpoint.authorization != "" && status.Code(err) != codes.Unavailable {
		// A call without credentials gets the errors of the certificate's user.
		endpoint.followStatus, _ = readFollowStatus(endpoint.addAuthorization(ctx), client.ActiveConnection())
	}
	return endpoint, nil
}

func readFollowStatus(ctx context.Context, member *grpc.ClientConn) (*changes.Status, error) {
	response := &wrapperspb.BytesValue{}
	if err := member.Invoke(ctx, changes.FullMethodName, wrapperspb.Bytes(changes.Request{}.AppendTo(nil)), response); err != nil {
		return nil, err
	}
	followStatus, err := changes.DecodeStatus(response.Value)
	return &followStatus, err
}

// requestToken returns "" if there is no user, or Auth is off.
func requestToken(ctx context.Context, member *grpc.ClientConn, credentials credentialFlags) (string, error) {
	name, password, err := credentials.resolveCredentials()
	if name == "" {
		return "", err
	}
	response, err := pb.NewAuthClient(member).Authenticate(ctx, &pb.AuthenticateRequest{Name: name, Password: password})
	if err != nil && !errors.Is(err, rpctypes.ErrGRPCAuthNotEnabled) {
		return "", fmt.Errorf("log in as %q: %w", name, err)
	}
	return response.GetToken(), nil
}

func (e snapshotEndpoint) addAuthorization(ctx context.Context) context.Context {
	if e.authorization == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "authorization", e.authorization)
}

func (e snapshotEndpoint) isStandby() bool {
	return e.followStatus != nil && e.followStatus.Phase.IsFollowing()
}

func (e snapshotEndpoint) describeStandby() string {
	completeTime := "an unknown time"
	if microseconds := e.followStatus.CompleteMicroseconds; microseconds > 0 {
		completeTime = time.UnixMicro(int64(microseconds)).UTC().Format(time.RFC3339)
	}
	return fmt.Sprintf("%s is a standby of cluster %x, and has that cluster's writes until %s", e.url, e.followStatus.SourceClusterID, completeTime)
}

func isCredentialsError(err error) bool {
	return errors.Is(err, rpctypes.ErrGRPCUserEmpty) || errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) ||
		errors.Is(err, rpctypes.ErrGRPCAuthOldRevision) || errors.Is(err, rpctypes.ErrGRPCPermissionDenied)
}

// stopRetriesAfterRefusal ends a download that clientv3 would repeat forever with the same credentials.
func stopRetriesAfterRefusal(
	ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, openStream grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := openStream(ctx, description, connection, method, options...)
	if err != nil {
		return nil, err
	}
	return refusableStream{stream}, nil
}

type refusableStream struct{ grpc.ClientStream }

func (s refusableStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if isCredentialsError(err) {
		return fmt.Errorf("%w: %s", errCredentialsRefused, status.Convert(err).Message())
	}
	return err
}
