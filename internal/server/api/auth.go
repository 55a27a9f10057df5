package api

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/server/rpc"
)

// getAuthMethods returns etcd's Auth service.
func (s *Server) getAuthMethods() []Method {
	builder := newResponseBuilder(nil)
	authenticate := newAuthReadMethod(s, pb.Auth_Authenticate_FullMethodName, s.authenticateUser, sendSmallResponse)
	authenticate.Pools = s.Plan.Logins
	return []Method{
		authenticate,
		newAuthReadMethod(s, pb.Auth_AuthStatus_FullMethodName, s.getAuthStatus, sendSmallResponse),
		newAuthReadMethod(s, pb.Auth_UserGet_FullMethodName, s.getUser, builder.sendResponse),
		newAuthReadMethod(s, pb.Auth_UserList_FullMethodName, s.listUsers, builder.sendResponse),
		newAuthReadMethod(s, pb.Auth_RoleGet_FullMethodName, s.getRole, builder.sendResponse),
		newAuthReadMethod(s, pb.Auth_RoleList_FullMethodName, s.listRoles, builder.sendResponse),
		newAuthChangeMethod(s, pb.Auth_AuthEnable_FullMethodName, func(r *pb.AuthEnableRequest) *auth.Change { return &auth.Change{AuthEnable: r} }),
		newAuthChangeMethod(s, pb.Auth_AuthDisable_FullMethodName, func(r *pb.AuthDisableRequest) *auth.Change { return &auth.Change{AuthDisable: r} }),
		newAuthChangeMethod(s, pb.Auth_UserAdd_FullMethodName, func(r *pb.AuthUserAddRequest) *auth.Change { return &auth.Change{AuthUserAdd: r} }),
		newAuthChangeMethod(s, pb.Auth_UserDelete_FullMethodName, func(r *pb.AuthUserDeleteRequest) *auth.Change { return &auth.Change{AuthUserDelete: r} }),
		newAuthChangeMethod(s, pb.Auth_UserChangePassword_FullMethodName, func(r *pb.AuthUserChangePasswordRequest) *auth.Change { return &auth.Change{AuthUserChangePassword: r} }),
		newAuthChangeMethod(s, pb.Auth_UserGrantRole_FullMethodName, func(r *pb.AuthUserGrantRoleRequest) *auth.Change { return &auth.Change{AuthUserGrantRole: r} }),
		newAuthChangeMethod(s, pb.Auth_UserRevokeRole_FullMethodName, func(r *pb.AuthUserRevokeRoleRequest) *auth.Change { return &auth.Change{AuthUserRevokeRole: r} }),
		newAuthChangeMethod(s, pb.Auth_RoleAdd_FullMethodName, func(r *pb.AuthRoleAddRequest) *auth.Change { return &auth.Change{AuthRoleAdd: r} }),
		newAuthChangeMethod(s, pb.Auth_RoleDelete_FullMethodName, func(r *pb.AuthRoleDeleteRequest) *auth.Change { return &auth.Change{AuthRoleDelete: r} }),
		newAuthChangeMethod(s, pb.Auth_RoleGrantPermission_FullMethodName, func(r *pb.AuthRoleGrantPermissionRequest) *auth.Change {
			return &auth.Change{AuthRoleGrantPermission: r}
		}),
		newAuthChangeMethod(s, pb.Auth_RoleRevokePermission_FullMethodName, func(r *pb.AuthRoleRevokePermissionRequest) *auth.Change {
			return &auth.Change{AuthRoleRevokePermission: r}
		}),
	}
}

// newAuthReadMethod describes a linearizable read of the users and roles.
func newAuthReadMethod[Request any, Pointer messagePointer[Request]](
	s *Server, fullName string, read func(Caller, *auth.State, Pointer) (proto.Message, error), send func(Stream, buildFunction) error,
) Method {
	return newRequestMethod(s, fullName, rpc.Unary, readClass, func(stream Stream, request Pointer) error {
		if err := s.Node.WaitLinearizable(stream.Context()); err != nil {
			return err
		}
		return send(stream, func() (proto.Message, error) { return read(stream, s.Executor.GetAuthState(), request) })
	})
}

// sendSmallResponse is for a check of credentials, whose build may wait.
func sendSmallResponse(stream Stream, build buildFunction) error {
	response, err := build()
	if err != nil {
		return err
	}
	return stream.Send(response)
}

func (s *Server) authenticateUser(caller Caller, state *auth.State, request *pb.AuthenticateRequest) (proto.Message, error) {
	if !state.IsEnabled() {
		// A client that has a password continues without a token after this error.
		return nil, rpctypes.ErrGRPCAuthNotEnabled
	}
	identity, err := s.Authenticator.CheckPassword(state, caller, request.Name, request.Password)
	if err != nil {
		return nil, err
	}
	if err := s.Authenticator.RegisterTokenKey(caller.Context(), state, s.Executor.AddTokenKey); err != nil {
		return nil, err
	}
	token, err := s.Authenticator.IssueToken(identity)
	return &pb.AuthenticateResponse{Header: s.newCurrentHeader(), Token: token}, err
}

// getAuthStatus needs no credentials, but refuses invalid ones, as etcd does.
func (s *Server) getAuthStatus(caller Caller, state *auth.State, _ *pb.AuthStatusRequest) (proto.Message, error) {
	session := session{server: s, caller: caller}
	allowAll := func(auth.Principal) error { return nil }
	_, err := session.authorizeIn(state, allowAll)
	if errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) && !session.isIdentified() {
		_, err = session.authorizeExpiredToken(allowAll)
	}
	if err != nil && !errors.Is(err, rpctypes.ErrGRPCUserEmpty) {
		return nil, err
	}
	return &pb.AuthStatusResponse{Header: s.newCurrentHeader(), Enabled: state.IsEnabled(), AuthRevision: state.GetRevision()}, nil
}

func (s *Server) getUser(_ Caller, state *auth.State, request *pb.AuthUserGetRequest) (proto.Message, error) {
	user, err := state.GetUser(request.Name)
	return &pb.AuthUserGetResponse{Header: s.newCurrentHeader(), Roles: user.GetRoles()}, err
}

func (s *Server) listUsers(_ Caller, state *auth.State, _ *pb.AuthUserListRequest) (proto.Message, error) {
	return &pb.AuthUserListResponse{Header: s.newCurrentHeader(), Users: state.ListUsers()}, nil
}

func (s *Server) getRole(_ Caller, state *auth.State, request *pb.AuthRoleGetRequest) (proto.Message, error) {
	permissions, err := state.GetPermissions(request.Role)
	return &pb.AuthRoleGetResponse{Header: s.newCurrentHeader(), Perm: permissions}, err
}

func (s *Server) listRoles(_ Caller, state *auth.State, _ *pb.AuthRoleListRequest) (proto.Message, error) {
	return &pb.AuthRoleListResponse{Header: s.newCurrentHeader(), Roles: state.ListRoles()}, nil
}

// newAuthChangeMethod describes a method that changes the users or roles. The responses of all of them
// have only a header, so they have the same encoding.
func newAuthChangeMethod[Request any, Pointer messagePointer[Request]](s *Server, fullName string, newChange func(Pointer) *auth.Change) Method {
	return newUnaryMethod(s, fullName, writeClass, func(ctx context.Context, request Pointer) (*pb.AuthEnableResponse, error) {
		if proto.Size(request) > s.MaxRequestBytes {
			return nil, rpctypes.ErrGRPCRequestTooLarge
		}
		// The call may be repeated, so the request keeps its password.
		change := newChange(proto.CloneOf(request))
		if err := s.hashPassword(ctx, change); err != nil {
			return nil, err
		}
		revision, err := s.Executor.ChangeAuth(ctx, change)
		if err == nil {
			// The leader checks the permits of renewals in the state that it has applied.
			err = s.Leases.WaitForLeaderApply(ctx)
		}
		return &pb.AuthEnableResponse{Header: s.newHeader(revision)}, err
	})
}

// hashPassword removes the password of change, which must not reach the log. As in etcd, only a password change may supply its own hash.
func (s *Server) hashPassword(ctx context.Context, change *auth.Change) (err error) {
	if request := change.AuthUserAdd; request != nil {
		if !request.Options.GetNoPassword() {
			request.HashedPassword, err = s.Authenticator.HashPassword(ctx, request.Password)
		}
		request.Password = ""
	}
	if request := change.AuthUserChangePassword; request.GetPassword() != "" {
		request.HashedPassword, err = s.Authenticator.HashPassword(ctx, request.Password)
		request.Password = ""
	}
	return err
}
