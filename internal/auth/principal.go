package auth

import (
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/storage/mvcc"
)

// leaseKeysPerSeek is the number of a lease's keys after which a seek is cheaper than visiting more of them.
const leaseKeysPerSeek = 16

// Identity is who a caller has proved to be. The zero value is anonymous.
type Identity struct {
	// Name is that of a user, or the common name of a certificate.
	Name string
	// Revision is an auth revision at which the checked password was valid. It is 0 for a certificate.
	Revision uint64
}

// Principal is an Identity with its permissions in one State.
type Principal struct {
	state *State
	// user is nil for a certificate whose name is not that of a user.
	user *user
}

// GetPrincipal fails if identity is anonymous, or rests on a password that is no longer valid.
// A revision that s has not reached is invalid too, because no password change would end it.
func (s *State) GetPrincipal(identity Identity) (Principal, error) {
	if identity.Name == "" {
		return Principal{}, rpctypes.ErrGRPCUserEmpty
	}
	found := s.users.get(identity.Name)
	if identity.Revision != 0 && (found == nil || identity.Revision > s.revision || identity.Revision < max(found.passwordRevision, s.disabledRevision)) {
		return Principal{}, rpctypes.ErrGRPCInvalidAuthToken
	}
	return Principal{state: s, user: found}, nil
}

// GetPasswordIdentity returns the identity of the user name, whose password has been checked. It has the oldest
// valid revision, so that a member accepts it even if it lacks later changes of other users and roles.
func (s *State) GetPasswordIdentity(name string) Identity {
	return Identity{Name: name, Revision: max(s.users.get(name).passwordRevision, s.disabledRevision)}
}

// GetPermit returns the permit for a request that p may make. Its name is empty for a certificate that names no user.
func (p Principal) GetPermit() Permit {
	permit := Permit{Revision: p.state.revision}
	if p.user != nil {
		permit.Name = string(p.user.record.Name)
	}
	return permit
}

// IsRoot reports whether p may do everything.
func (p Principal) IsRoot() bool { return p.user.hasRole(rootName) }

// Authorize returns nil if p may make request. A request of an unknown type needs the root
// role. The keys that are attached to a lease are not known here: see AuthorizeLease.
func (p Principal) Authorize(request any) error {
	if p.IsRoot() {
		return nil
	}
	var isAllowed bool
	denial := rpctypes.ErrGRPCPermissionDenied
	switch typed := request.(type) {
	case *pb.RangeRequest:
		isAllowed = p.mayAccess(Read, typed.Key, typed.RangeEnd)
	case *pb.TxnRequest:
		isAllowed = p.mayExecuteTxn(typed)
	case mvcc.KeyRange:
		isAllowed = p.mayAccessRange(Read, typed)
	default:
		if isAllowed = p.mayCallWithoutRoot(request); p.user == nil {
			denial = rpctypes.ErrGRPCUserNotFound
		}
	}
	if !isAllowed {
		return denial
	}
	return nil
}

// mayCallWithoutRoot decides the requests that name no key.
func (p Principal) mayCallWithoutRoot(request any) bool {
	switch typed := request.(type) {
	case *pb.LeaseGrantRequest, *pb.LeaseRevokeRequest, *pb.LeaseTimeToLiveRequest, *pb.LeaseLeasesRequest, *pb.StatusRequest, *pb.MemberListRequest:
		return true
	case *pb.AlarmRequest:
		return typed.Action == pb.AlarmRequest_GET
	case *pb.AuthUserGetRequest:
		return p.user != nil && typed.Name == string(p.user.record.Name)
	case *pb.AuthRoleGetRequest:
		return p.user.hasRole(typed.Role)
	}
	return false
}

// mayExecuteTxn covers both branches, whichever is executed.
func (p Principal) mayExecuteTxn(request *pb.TxnRequest) bool {
	for _, compare := range request.GetCompare() {
		if !p.mayAccess(Read, compare.Key, compare.RangeEnd) {
			return false
		}
	}
	for _, branch := range [...][]*pb.RequestOp{request.GetSuccess(), request.GetFailure()} {
		for _, operation := range branch {
			if !p.mayExecuteOperation(operation) {
				return false
			}
		}
	}
	return true
}

func (p Principal) mayExecuteOperation(operation *pb.RequestOp) bool {
	switch typed := operation.Request.(type) {
	case *pb.RequestOp_RequestRange:
		return p.mayAccess(Read, typed.RequestRange.Key, typed.RequestRange.RangeEnd)
	case *pb.RequestOp_RequestPut:
		return p.mayWrite(typed.RequestPut.Key, nil, typed.RequestPut.PrevKv)
	case *pb.RequestOp_RequestDeleteRange:
		return p.mayWrite(typed.RequestDeleteRange.Key, typed.RequestDeleteRange.RangeEnd, typed.RequestDeleteRange.PrevKv)
	case *pb.RequestOp_RequestTxn:
		return p.mayExecuteTxn(typed.RequestTxn)
	}
	return false
}

func (p Principal) mayWrite(key, rangeEnd []byte, readsPrevious bool) bool {
	return p.mayAccess(Write, key, rangeEnd) && (!readsPrevious || p.mayAccess(Read, key, rangeEnd))
}

// mayAccess takes a range in etcd's notation.
func (p Principal) mayAccess(access Access, key, rangeEnd []byte) bool {
	if len(rangeEnd) == 0 {
		_, isAllowed := p.findPermittedRange(access, key)
		return isAllowed
	}
	return p.mayAccessRange(access, mvcc.NewKeyRange(key, rangeEnd))
}

// mayAccessRange reports whether the permissions of all roles together cover keys. An empty range counts as its first key.
func (p Principal) mayAccessRange(access Access, keys mvcc.KeyRange) bool {
	for {
		permitted, exists := p.findPermittedRange(access, keys.Start)
		if !exists || mvcc.CompareEnds(permitted.End, keys.End) >= 0 {
			return exists
		}
		keys.Start = permitted.End
	}
}

// findPermittedRange returns a range of one of p's roles that contains key.
func (p Principal) findPermittedRange(access Access, key []byte) (_ mvcc.KeyRange, exists bool) {
	if p.user != nil {
		for _, name := range p.user.record.Roles {
			if permitted, exists := p.state.roles.get(name).findRange(access, key); exists {
				return permitted, true
			}
		}
	}
	return mvcc.KeyRange{}, false
}

// LeaseIndex is an mvcc.Store or an mvcc.Writer.
type LeaseIndex interface {
	VisitLeaseKeys(lease mvcc.LeaseID, fromKey []byte, visit func(key []byte) bool) error
	VisitLeaseRows(lease mvcc.LeaseID, fromKey []byte, visit func(key []byte) bool) error
}

// AuthorizeLease returns ErrGRPCPermissionDenied unless p has access to every key of lease. Any other error is that of index.
// It skips the keys inside a permitted range, so its cost depends on the number of permissions and not on that of keys.
func (p Principal) AuthorizeLease(access Access, lease mvcc.LeaseID, index LeaseIndex) error {
	// The rows include keys that a large deletion has removed. Telling those apart is slow, and matters only if one is forbidden.
	if err := p.authorizeLeaseKeys(access, lease, index.VisitLeaseRows); !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
		return err
	}
	return p.authorizeLeaseKeys(access, lease, index.VisitLeaseKeys)
}

func (p Principal) authorizeLeaseKeys(access Access, lease mvcc.LeaseID, visitKeys func(mvcc.LeaseID, []byte, func(key []byte) bool) error) error {
	for fromKey := []byte{}; fromKey != nil && !p.IsRoot(); {
		var permitted mvcc.KeyRange
		isAllowed, keyCount := true, 0
		err := visitKeys(lease, fromKey, func(key []byte) bool {
			permitted, isAllowed = p.findPermittedRange(access, key)
			keyCount++
			return isAllowed && keyCount < leaseKeysPerSeek
		})
		if err == nil && !isAllowed {
			return rpctypes.ErrGRPCPermissionDenied
		}
		if err != nil || keyCount < leaseKeysPerSeek {
			return err
		}
		fromKey = permitted.End
	}
	return nil
}
