package apply

import (
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
)

// commandFollow holds a changes.Request with a compressed batch.
const commandFollow commandKind = 10

// tableFollow holds the changes.Status under followStatusKey, each staged changes.KeyList or Put under its index, and each changes.StageAuth under its offset, and a revokeQueue.
const (
	tableFollow     mvcc.Table = 7
	followStatusKey            = "status"
)

var (
	// ErrFollowing rejects a client's request to a cluster that follows another.
	ErrFollowing = errors.New("this cluster follows another one, and serves only after `levee migrate cutover`")
	// ErrFenced rejects a client's request to the source of a cutover.
	ErrFenced = errors.New("`levee migrate cutover` has fenced this cluster, and another one may serve in its place")
	// ErrCannotFollow rejects a session whose source the cluster's data is not from.
	ErrCannotFollow = errors.New("this cluster cannot follow the source")
)

// EncodeFollowCommand returns the command that executes request, whose batch is a result of changes.Batch.Compress. Its result is a changes.Status.
func EncodeFollowCommand(request changes.Request) []byte {
	return request.AppendTo(beginCommand(nil, commandFollow))
}

// GetFollowStatus returns the state of the cluster's relation to its source. It is safe for concurrent use.
func (a *Applier) GetFollowStatus() changes.Status { return *a.publishedFollowStatus.Load() }

// CheckPrimary returns ErrFollowing or ErrFenced if another cluster may have later writes. It is safe for concurrent use.
func (a *Applier) CheckPrimary() error {
	if a.publishedFollowStatus.Load().Phase.IsFollowing() {
		return ErrFollowing
	} else if a.alarms.Load().hasCutoverFence {
		return ErrFenced
	}
	return nil
}

// GetLeaseCount returns the number of leases. It is safe for concurrent use.
func (a *Applier) GetLeaseCount() int { return a.leaseTimers.GetCount() }

// HasLease reports whether the lease id exists. It is safe for concurrent use.
func (a *Applier) HasLease(id mvcc.LeaseID) bool {
	_, exists := a.leaseTimers.FindRecord(id)
	return exists
}

// ReadFollowStatus returns the status that store has committed.
func ReadFollowStatus(store *mvcc.Store) (changes.Status, error) {
	encoded, exists, err := store.GetRecord(tableFollow, []byte(followStatusKey))
	if !exists {
		return changes.Status{}, err
	}
	return changes.DecodeStatus(encoded)
}

// WriteFollowStatus stores the result of the next ReadFollowStatus.
func WriteFollowStatus(writer *mvcc.Writer, status changes.Status) {
	writer.SetRecord(tableFollow, []byte(followStatusKey), status.Encode())
}

func (a *Applier) loadFollowStatus() (err error) {
	a.followStatus, err = ReadFollowStatus(a.store)
	a.publishFollowStatus()
	a.followStatusGeneration.Store(a.store.GetGeneration())
	return err
}

// publishFollowStatus must follow the commit, so that a reader finds the data that the status describes.
func (a *Applier) publishFollowStatus() {
	if published := a.publishedFollowStatus.Load(); published == nil || *published != a.followStatus {
		// HasLoadedSince reads the phase first, and so finds either the phase or the count.
		if published != nil && published.Phase == changes.Loading && a.followStatus.Phase != changes.Loading {
			a.finishedLoadCount.Add(1)
		}
		a.publishedFollowStatus.Store(new(a.followStatus))
	}
}

// publishLoading must precede the commit that makes a part of a snapshot visible.
func (a *Applier) publishLoading() {
	published := a.GetFollowStatus()
	published.Phase = changes.Loading
	a.publishedFollowStatus.Store(&published)
}

// GetFinishedLoadCount returns the argument of a later HasLoadedSince. It is safe for concurrent use.
func (a *Applier) GetFinishedLoadCount() uint64 { return a.finishedLoadCount.Load() }

// HasLoadedSince reports whether the store may have had a part of a snapshot at any time since
// GetFinishedLoadCount returned finishedLoadCount. It is safe for concurrent use.
func (a *Applier) HasLoadedSince(finishedLoadCount uint64) bool {
	// The data of a leader's snapshot is readable before Reload.
	if a.store.GetGeneration() != a.followStatusGeneration.Load() {
		if stored, err := ReadFollowStatus(a.store); err != nil || stored.Phase == changes.Loading {
			return true
		}
	}
	return a.publishedFollowStatus.Load().Phase == changes.Loading || a.finishedLoadCount.Load() != finishedLoadCount
}

// CheckAuthChangeable returns an error if a change of users or roles would not reach the cluster that serves next. It is safe for concurrent use.
func (a *Applier) CheckAuthChangeable() error {
	if err := a.CheckPrimary(); err != nil || !a.alarms.Load().hasFence {
		return err
	}
	return rpctypes.ErrGRPCCorrupt
}

// checkPhase returns the rejection of a command of kind that would make the source and the target of a migration differ, or nil.
func (a *Applier) checkPhase(format version.Format, kind commandKind) (rejection error) {
	switch {
	case kind == commandFollow || kind == commandActivateAlarm || kind == commandDeactivateAlarm || kind == commandAddTokenKey:
		return nil
	case a.followStatus.Phase.IsFollowing() && (kind != commandChangeTenant || format >= version.Format5):
		return ErrFollowing
	case kind == commandChangeAuth && format >= version.Format5 && a.alarms.Load().hasFence:
		return rpctypes.ErrGRPCCorrupt
	}
	return nil
}

func encodeStagedKey(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }

func (a *Applier) deleteStagedKeyLists(writer *mvcc.Writer) {
	for s := &a.followStatus; s.StagedStart < s.StagedEnd; s.StagedStart++ {
		writer.DeleteRecord(tableFollow, encodeStagedKey(s.StagedStart))
	}
	deleteAuthParts(writer)
}

// clearFollowStatus makes a restored cluster independent of the source that its backup followed.
func (a *Applier) clearFollowStatus(writer *mvcc.Writer) error {
	a.deleteStagedKeyLists(writer)
	a.followStatus = changes.Status{}
	writer.DeleteRecord(tableFollow, []byte(followStatusKey))
	return a.completePossibleRevokes(writer)
}

func (a *Applier) applyFollow(writer *mvcc.Writer, fields decoder, command *consensus.Request) (result any, err error) {
	request, err := changes.DecodeRequest(fields.data[fields.offset:])
	current := &a.followStatus
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrMalformedCommand, err)
	case request.Action.NeedsFormat5() && writer.GetFormat() < version.Format5:
		return nil, fmt.Errorf("%w: follow action %d in format version %d", ErrMalformedCommand, request.Action, writer.GetFormat())
	case request.Session != current.Session || current.Phase == changes.Promoted:
		return *current, nil
	case current.Phase == changes.Stopping && (request.Action == changes.StartSession || request.Action == changes.AppendBatch):
		// A later session would remove the source's fence.
		return *current, nil
	case request.Action == changes.StartSession:
		result = a.startFollowSession(writer, request.Header)
	case !current.Phase.IsFollowing():
		return *current, nil
	case request.Action == changes.AbortCutover:
		if result = a.startFollowSession(writer, request.Header); result == nil && current.Phase == changes.Stopping {
			current.Phase = changes.Streaming
		}
	case request.Action == changes.BeginStop && current.Phase == changes.Streaming:
		current.Phase = changes.Stopping
	case request.Action == changes.RenewSession:
		if current.RenewalCount++; writer.GetFormat() >= version.Format5 && request.BatchIndex != 0 {
			current.CompleteMicroseconds = request.BatchIndex
		}
	case request.Action == changes.AppendBatch && request.BatchIndex == current.BatchCount:
		result, err = a.applyBatch(writer, request.Batch, command.Position.Add(len(fields.data)-len(request.Batch)))
	case request.Action == changes.Promote && current.Phase != changes.Loading:
		a.deleteStagedKeyLists(writer)
		if err := a.completePossibleRevokes(writer); err != nil {
			return nil, err
		}
		current.Phase = changes.Promoted
		a.leaseTimers.StartTerm(a.applied.Term)
		err = RevisionBump{KeepsHistory: true}.ApplyTo(writer, request.ClockRevision)
	}
	if result != nil || err != nil {
		return result, err
	}
	WriteFollowStatus(writer, *current)
	return *current, nil
}

// startFollowSession returns a rejection, or nil.
func (a *Applier) startFollowSession(writer *mvcc.Writer, request changes.Header) error {
	current := &a.followStatus
	if current.Phase == changes.Independent {
		revision, _ := writer.GetRevisions()
		if revision > 1 || len(writer.GetRevisionGaps()) > 0 || a.GetLeaseCount() > 0 {
			return fmt.Errorf("%w: only a new cluster can, and this one has been restored or written to (revision %d, %d leases); members that had another cluster need new data, witness and state directories", ErrCannotFollow, revision, a.GetLeaseCount())
		}
		// A token of an earlier user would be valid for the source's user of that name.
		if authRevision := a.GetAuthState().GetRevision(); writer.GetFormat() >= version.Format5 && authRevision > auth.NewState().GetRevision() {
			return fmt.Errorf("%w: only a new cluster can, and this one has had users or roles (auth revision %d)", ErrCannotFollow, authRevision)
		}
		*current = changes.Status{Phase: changes.Loading, SourceClusterID: request.SourceClusterID, Revision: revision}
		a.publishLoading()
	} else if request.SourceClusterID != current.SourceClusterID {
		return fmt.Errorf("%w: it follows cluster %x, and the source is cluster %x", ErrCannotFollow, current.SourceClusterID, request.SourceClusterID)
	}
	a.deleteStagedKeyLists(writer)
	current.Session, current.OwnerID, current.BatchCount, current.RenewalCount = current.Session+1, request.OwnerID, 0, 0
	return nil
}
