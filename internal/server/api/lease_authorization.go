package api

import (
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protowire"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/storage/mvcc"
)

// leasesPerStep keeps one step of a check as short as a point read.
const leasesPerStep = 64

// decideLeaseRequest checks the keys of the leases that request names. The leases of a Txn are checked when it is applied.
func (s *session) decideLeaseRequest(principal auth.Principal, request any) error {
	access, ids := auth.Read, []mvcc.LeaseID(nil)
	switch typed := request.(type) {
	case *pb.LeaseRevokeRequest:
		access, ids = auth.Write, []mvcc.LeaseID{mvcc.LeaseID(typed.ID)}
	case *pb.LeaseTimeToLiveRequest:
		if typed.Keys {
			ids = []mvcc.LeaseID{mvcc.LeaseID(typed.ID)}
		}
	}
	return s.decideLeases(principal, access, ids)
}

func (s *session) decideLeases(principal auth.Principal, access auth.Access, ids []mvcc.LeaseID) error {
	return s.visitForbiddenLeases(principal, access, ids, func(mvcc.LeaseID) error { return rpctypes.ErrGRPCPermissionDenied })
}

// authorizeLeaseList checks the leases of a LeaseLeasesResponse, which are known only after its linearizable read.
func (g *guardedStream) authorizeLeaseList(ids []mvcc.LeaseID) error {
	_, err := g.session.authorizeIn(g.session.server.Executor.GetAuthState(), func(principal auth.Principal) error {
		if principal.IsRoot() {
			return nil
		}
		return g.session.decideLeases(principal, auth.Read, ids)
	})
	return err
}

// visitForbiddenLeases visits those of ids that have a key to which principal lacks access. It stops at the first error.
func (s *session) visitForbiddenLeases(principal auth.Principal, access auth.Access, ids []mvcc.LeaseID, visit func(mvcc.LeaseID) error) error {
	for stepIDs := range slices.Chunk(ids, leasesPerStep) {
		if err := s.server.Scheduler.RunStep(s.caller.Context(), admission.PointRead, s.caller.GetClientID(), func() (err error) {
			for _, id := range stepIDs {
				if err = principal.AuthorizeLease(access, id, s.server.Store); errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
					err = visit(id)
				}
				if err != nil {
					break
				}
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// authorizeRenewals returns those of ids that the caller may renew, their permit, and an error if that is not all of them.
// One forbidden lease ends the stream, as in etcd, but does not let the client's other leases expire.
func (s *session) authorizeRenewals(ids []mvcc.LeaseID) (permittedIDs []mvcc.LeaseID, permit auth.Permit, err error) {
	var forbiddenIDs []mvcc.LeaseID
	var decided auth.Principal
	permit, err = s.authorize(func(principal auth.Principal) error {
		if decided, forbiddenIDs = principal, nil; principal.IsRoot() {
			return nil
		}
		err := s.visitForbiddenLeases(principal, auth.Write, ids, func(id mvcc.LeaseID) error {
			forbiddenIDs = append(forbiddenIDs, id)
			return nil
		})
		if err == nil && len(forbiddenIDs) > 0 {
			return rpctypes.ErrGRPCPermissionDenied
		}
		return err
	})
	switch {
	case err == nil:
		return ids, permit, nil
	case errors.Is(err, rpctypes.ErrGRPCPermissionDenied):
		return slices.DeleteFunc(ids, func(id mvcc.LeaseID) bool { return slices.Contains(forbiddenIDs, id) }), decided.GetPermit(), err
	}
	return nil, permit, err
}

// authorizeLeaseKeys checks the encoded keys of a LeaseTimeToLiveResponse, which may have been attached after its request was authorized.
func (s *Server) authorizeLeaseKeys(caller Caller, encoded []byte) error {
	session := session{server: s, caller: caller}
	_, err := session.authorizeIn(s.Executor.GetAuthState(), func(principal auth.Principal) (err error) {
		for fields := encoded; len(fields) > 0 && err == nil; {
			fields = fields[protowire.SizeTag(timeToLiveKeysField):]
			key, sizeBytes := protowire.ConsumeBytes(fields)
			fields, err = fields[sizeBytes:], principal.Authorize(mvcc.NewKeyRange(key, nil))
		}
		return err
	})
	return err
}
