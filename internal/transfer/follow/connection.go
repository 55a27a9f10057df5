package follow

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/transfer/snapshot"
	"levee.example/levee/internal/write/changes"
)

const (
	callTimeout       = 10 * time.Second
	keepaliveInterval = 10 * time.Second
	retryInterval     = 50 * time.Millisecond
	// The fixed windows bound the memory of unread responses: streamWindowBytes for each of maxWatchCount streams.
	streamWindowBytes     = 1 << 20
	connectionWindowBytes = 16 << 20
)

// Cluster describes how to reach the client API of a cluster.
type Cluster struct {
	Endpoints []string
	TLS       *tls.Config
	// ReloadTLS returns TLS with the current contents of its files. It may be nil.
	ReloadTLS func() (*tls.Config, error)
	// User is empty if the cluster has no authentication, or the certificate names the user.
	User, Password string
}

// connection sends all calls to one member, and moves to the next when one fails. It is safe for concurrent use.
type connection struct {
	Cluster
	// role is a changes.Role.
	role string
	// retriesExhaustion repeats the calls that a member refuses for lack of memory. A write of a migration could never fit.
	retriesExhaustion bool
	reporter          *reporter
	clients           []*clientv3.Client
	// memberIndex, modulo len(clients), is the member in use.
	memberIndex atomic.Uint64
	token       atomic.Pointer[string]
	// fallbackLogin is tried if the cluster rejects User and Password. It may be nil.
	fallbackLogin *pb.AuthenticateRequest
	// tokenFile has the token that is tried after both.
	tokenFile tokenFile
	// clusterID is zero until identifyCluster.
	clusterID atomic.Uint64
	// checkedMember is the last that has shown clusterID before a request of package changes, whose response has no header.
	checkedMember atomic.Pointer[grpc.ClientConn]
}

const sourceRole, targetRole = string(changes.SourceRole), string(changes.TargetRole)

func openConnection(role string, cluster Cluster, reporter *reporter, extraOptions ...grpc.DialOption) (*connection, error) {
	c := &connection{Cluster: cluster, role: role, reporter: reporter}
	c.token.Store(new(""))
	reconnection := grpc.ConnectParams{Backoff: backoff.DefaultConfig, MinConnectTimeout: callTimeout}
	reconnection.Backoff.BaseDelay, reconnection.Backoff.MaxDelay = retryInterval, time.Second
	for _, endpoint := range cluster.Endpoints {
		client, err := clientv3.New(clientv3.Config{
			Endpoints: []string{endpoint}, TLS: cluster.TLS, Logger: zap.NewNop(), MaxUnaryRetries: 1,
			DialKeepAliveTime: keepaliveInterval, DialKeepAliveTimeout: keepaliveInterval,
			DialOptions: slices.Concat([]grpc.DialOption{
				grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)), grpc.WithConnectParams(reconnection),
				grpc.WithStaticStreamWindowSize(streamWindowBytes), grpc.WithStaticConnWindowSize(connectionWindowBytes),
				grpc.WithChainUnaryInterceptor(c.checkUnaryResponse), snapshot.LimitDownloadStalls(snapshot.DownloadStallTimeout),
			}, cluster.getTLSOptions(endpoint), extraOptions),
		})
		if err != nil {
			c.close()
			return nil, fmt.Errorf("connect to the %s at %s: %w", role, endpoint, err)
		}
		c.clients = append(c.clients, client)
	}
	return c, nil
}

func (c *connection) close() {
	for _, client := range c.clients {
		_ = client.Close() // It returns only the cancellation of its own context.
	}
}

// attemptFunc makes calls to one member. It may be repeated on another.
type attemptFunc func(ctx context.Context, member *grpc.ClientConn) error

func (c *connection) getClient(index uint64) *clientv3.Client {
	return c.clients[index%uint64(len(c.clients))]
}

// retry repeats attempt until it succeeds or fails permanently, or ctx ends.
func (c *connection) retry(ctx context.Context, attempt attemptFunc) error {
	return c.retryWithFailover(ctx, 0, attempt)
}

// retryWithFailover is retry that cancels up to maxFailoverCount attempts whose member is silent while another answers.
func (c *connection) retryWithFailover(ctx context.Context, maxFailoverCount int, attempt attemptFunc) error {
	ctx = c.addRoleMetadata(ctx)
	var (
		lastFailure   error
		otherClusters otherClusterAnswers
	)
	for needsToken := false; ctx.Err() == nil; {
		index, hadToken := c.memberIndex.Load(), *c.token.Load() != ""
		client := c.getClient(index)
		var err error
		if maxFailoverCount <= 0 {
			err = c.runAttempt(ctx, client.ActiveConnection(), needsToken, attempt)
		} else if err = c.runAttemptUnlessSilent(ctx, index, needsToken, attempt); status.Code(err) == codes.Canceled {
			maxFailoverCount--
		}
		err = otherClusters.convertError(err, slices.Index(c.clients, client), len(c.clients))
		if _, isStatus := status.FromError(err); err == nil || !isStatus && ctx.Err() == nil {
			return err
		} else if ctx.Err() != nil {
			break
		}
		isTransient := isTransientError(err) || c.retriesExhaustion && status.Code(err) == codes.ResourceExhausted
		lastFailure = &callError{description: fmt.Sprintf("the %s at %s", c.role, client.Endpoints()[0]), status: status.Convert(err)}
		// With Auth enabled, a call without a token gets the errors of the certificate's user.
		if needsToken = c.User != "" && (!hadToken && !needsToken && !isTransient || isTokenError(err)); !needsToken {
			if !isTransient {
				return lastFailure
			}
			c.memberIndex.CompareAndSwap(index, index+1)
			c.reporter.reportRetry(lastFailure)
		}
		_ = wait.SleepFor(ctx, retryInterval) // The loop's condition checks ctx.
	}
	return errors.Join(context.Cause(ctx), lastFailure)
}

func (c *connection) addRoleMetadata(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(clientv3.WithRequireLeader(ctx), changes.MetadataKey, c.role)
}

func (c *connection) runAttempt(ctx context.Context, member *grpc.ClientConn, needsToken bool, attempt attemptFunc) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if needsToken {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		response, err := pb.NewAuthClient(member).Authenticate(ctx, &pb.AuthenticateRequest{Name: c.User, Password: c.Password})
		if errors.Is(err, rpctypes.ErrGRPCAuthFailed) && c.fallbackLogin != nil {
			response, err = pb.NewAuthClient(member).Authenticate(ctx, c.fallbackLogin)
		}
		if errors.Is(err, rpctypes.ErrGRPCAuthFailed) {
			if token := c.tokenFile.readToken(); token != "" && isTokenAccepted(ctx, member, token) {
				response, err = &pb.AuthenticateResponse{Token: token}, nil
			}
		} else if err := c.tokenFile.writeToken(response.GetToken()); err != nil {
			c.reporter.reportStepf("cannot store the target's token in --work-dir: %v", err)
		}
		if err != nil && !errors.Is(err, rpctypes.ErrGRPCAuthNotEnabled) {
			return err
		}
		c.token.Store(new(response.GetToken()))
	}
	if token := c.token.Load(); *token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, *token)
	}
	return attempt(ctx, member)
}

func isTokenAccepted(ctx context.Context, member *grpc.ClientConn, token string) bool {
	_, err := readHeader(metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token), member, 0)
	return err == nil || isTransientError(err)
}

var errSourceSilent = fmt.Errorf("the source has not answered within %s", sourceProbeTimeout)

// sourceCallLimitKey is the context key of limitSourceCalls.
type sourceCallLimitKey struct{}

// limitSourceCalls makes each callUnary to the source fail with errSourceSilent after sourceProbeTimeout.
// A deadline would also cancel the calls to the target, and so lose a batch.
func limitSourceCalls(ctx context.Context) context.Context {
	return context.WithValue(ctx, sourceCallLimitKey{}, true)
}

// callUnary is retry for an attempt that has a result, and takes at most callTimeout. A silent member delays it by about twice silenceTimeout.
func callUnary[Result any](ctx context.Context, c *connection, attempt func(context.Context, *grpc.ClientConn) (Result, error)) (result Result, err error) {
	if c.role == sourceRole && ctx.Value(sourceCallLimitKey{}) != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, sourceProbeTimeout, errSourceSilent)
		defer cancel()
	}
	err = c.retryWithFailover(ctx, len(c.clients)-1, func(ctx context.Context, member *grpc.ClientConn) (err error) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		result, err = attempt(ctx, member)
		return err
	})
	return result, err
}

// callError is the result of a failed retry. It is no gRPC status, so an enclosing retry on the other cluster does not repeat it.
type callError struct {
	description string
	status      *status.Status
}

func (e *callError) Error() string { return e.description + ": " + e.status.Message() }

func (e *callError) Is(target error) bool {
	return errors.Is(e.status.Err(), target)
}

func isTokenError(err error) bool {
	return errors.Is(err, rpctypes.ErrGRPCUserEmpty) || errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) || errors.Is(err, rpctypes.ErrGRPCAuthOldRevision)
}

func isTransientError(err error) bool {
	switch status.Code(err) {
	case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled, codes.Internal, codes.Unknown:
		return true
	default:
		return errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) || errors.Is(err, rpctypes.ErrGRPCNotSupportedForLearner)
	}
}
