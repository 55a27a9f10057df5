package compare

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/bench/clients"
)

// Each user has a role of the same name. That of restrictedUser covers the keys that start with a slash.
const (
	rootUser       = "root"
	restrictedUser = "controller"
	userPassword   = "benchmark-password"
)

// addAuth returns a row that measures the same requests with Auth enabled, from a user without the root role.
func (r operationRow) addAuth() operationRow {
	measure := r.measure
	r.measure = func(ctx context.Context, s *session) (_ Measurement, err error) {
		anonymous := s.connections
		if err := enableAuth(ctx, anonymous[0]); err != nil {
			return Measurement{}, fmt.Errorf("enable Auth: %w", err)
		}
		s.connections = nil
		defer func() {
			s.closeConnections()
			s.connections, err = anonymous, errors.Join(err, s.removeAuth(ctx))
		}()
		for range anonymous {
			client, err := s.config.DialAsUser(restrictedUser, userPassword, clients.NewWindowOptions(windowBytes)...)
			if err != nil {
				return Measurement{}, err
			}
			s.connections = append(s.connections, client)
			if _, err := client.Get(ctx, "forbidden"); !errors.Is(err, rpctypes.ErrPermissionDenied) {
				return Measurement{}, errors.Join(errors.New("a read outside the user's permissions was not denied"), err)
			}
		}
		return measure(ctx, s)
	}
	return r
}

func getError(_ any, err error) error { return err }

func enableAuth(ctx context.Context, client *clientv3.Client) (err error) {
	for _, name := range []string{rootUser, restrictedUser} {
		err = errors.Join(err, getError(client.UserAdd(ctx, name, userPassword)), getError(client.RoleAdd(ctx, name)), getError(client.UserGrantRole(ctx, name, name)))
	}
	return errors.Join(err,
		getError(client.RoleGrantPermission(ctx, restrictedUser, "/", clientv3.GetPrefixRangeEnd("/"), clientv3.PermissionType(clientv3.PermReadWrite))),
		getError(client.AuthEnable(ctx)))
}

func (s *session) removeAuth(ctx context.Context) error {
	client, err := s.config.DialAsUser(rootUser, userPassword)
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }() // The error is only the cancellation.
	err = getError(client.AuthDisable(ctx))
	for _, name := range []string{rootUser, restrictedUser} {
		err = errors.Join(err, getError(client.UserDelete(ctx, name)), getError(client.RoleDelete(ctx, name)))
	}
	return err
}

// measureAuthentications measures the call that clientv3 makes before it opens any stream.
func measureAuthentications(ctx context.Context, s *session) (Measurement, error) {
	return s.measureClosedLoop(ctx, min(largeRequestClientCount, s.ClientCount), func(ctx context.Context, client *clientv3.Client) error {
		return getError(client.Authenticate(ctx, restrictedUser, userPassword))
	})
}
