package client

import (
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// rejectedTokenError wraps the retryable status of a call whose token callWithToken has discarded.
type rejectedTokenError struct{ error }

func (e rejectedTokenError) Unwrap() error { return e.error }

// callWithToken runs call with a token, if the client has a password. It asks the same member for
// a new one, whereas clientv3 would ask any of its first endpoints, and wait for one that is paused or gone.
func (c *Client) callWithToken(ctx context.Context, connection *grpc.ClientConn, call func(context.Context) error) (err error) {
	if c.config.Username == "" || c.config.Password == "" {
		return call(ctx)
	}
	token := c.token.Load()
	if token == nil {
		response, err := pb.NewAuthClient(connection).Authenticate(ctx, &pb.AuthenticateRequest{Name: c.config.Username, Password: c.config.Password})
		if err != nil && !errors.Is(rpctypes.Error(err), rpctypes.ErrAuthNotEnabled) {
			return err
		}
		token = new(response.GetToken())
		c.token.Store(token)
	}
	if *token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, *token)
	}
	// Once Auth is enabled, a call without a token has the permissions of the certificate's name.
	if err = call(ctx); needsNewToken(err) || *token == "" && isDenial(err) {
		c.token.CompareAndSwap(token, nil)
		return rejectedTokenError{status.Errorf(codes.Unavailable, "authenticating again: %v", err)}
	}
	return err
}

func needsNewToken(err error) bool {
	return slices.ContainsFunc([]error{rpctypes.ErrUserEmpty, rpctypes.ErrInvalidAuthToken, rpctypes.ErrAuthOldRevision}, func(cause error) bool {
		return errors.Is(rpctypes.Error(err), cause)
	})
}

func isDenial(err error) bool {
	return errors.Is(rpctypes.Error(err), rpctypes.ErrPermissionDenied) || errors.Is(rpctypes.Error(err), rpctypes.ErrUserNotFound)
}
