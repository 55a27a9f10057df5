package consensus

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/consensus/protocol"
	"levee.example/levee/internal/replication/recovery"
	"levee.example/levee/internal/storage/raftlog"
)

const clusterRecordVersion = 1

// clusterRecord is what a member remembers of its cluster when its data directory is empty, old or not the right one.
type clusterRecord struct {
	Version int `json:"version"`
	// Sequence rises with each change, and so identifies the newer of two copies.
	Sequence  uint64 `json:"sequence"`
	ClusterID uint64 `json:"clusterID"`
	// RestoreNonce is that of the restored data directory with which this member has entered the cluster, or zero.
	RestoreNonce uint64 `json:"restoreNonce,omitempty"`
	// OtherVoters has only IDs, names and peer URLs. VotersEntry is a committed entry at which they were the voters.
	OtherVoters []Member        `json:"otherVoters,omitempty"`
	VotersEntry raftlog.EntryID `json:"votersEntry"`
	// Barrier is protocol.Config.RecordedBarrier.
	Barrier  raftlog.EntryID `json:"barrier,omitzero"`
	Location dataLocation    `json:"location"`
	// Owner has the name and the peer URLs of the member that wrote the record.
	Owner Member `json:"owner"`
}

// clusterRecorder is an IdentityStore that keeps the clusterRecord current.
type clusterRecorder struct {
	IdentityStore
	// paths has a copy beside the witness, which outlives a container, and one in the state directory, which outlives a reboot.
	paths         []string
	owner         Member
	location      dataLocation
	logger        *slog.Logger
	growthWarning rate.Sometimes
	// formerPaths are this member's records under other names or peer URLs. isInherited is true if one of them was the newest at the start.
	formerPaths []string
	isInherited bool
	// mayBeForeign is true if that record may be another container's, because it is not in the state directory or has other peer URLs.
	mayBeForeign bool
	// staleMarkerPath names an empty file, which fits on a full disk. It exists while the state directory's copy may lack a voter.
	staleMarkerPath string
	// defect is protocol.Config.RecordDefect.
	defect string

	// mutex protects the fields below once the Node's workers run.
	mutex sync.Mutex
	// record is zero if none was found or written.
	record clusterRecord
	// unconfirmed is the cluster state with which the data directory has started, if its cluster is not the recorded one.
	unconfirmed membership.State
	// encoded is what each copy must hold.
	encoded []byte
	// hasStaleCopy is true while the last write to one of paths has failed.
	hasStaleCopy bool
	// isGrowing keeps the marker while the promotion of a second voter may be in the log, and not in the record.
	isGrowing bool
}

func openClusterRecorder(options Options, fileName string) (_ *clusterRecorder, err error) {
	r := &clusterRecorder{IdentityStore: options.Identity, paths: []string{filepath.Join(options.WitnessDirectory, fileName)}, logger: options.Logger}
	r.growthWarning.Interval = reportInterval
	r.owner = Member{Name: options.Name, PeerURLs: options.AdvertisePeerURLs}
	if r.location, err = getDataLocation(options.DataDirectory); err != nil {
		return nil, err
	}
	if err := r.openStateDirectory(options.StateDirectory, fileName); err != nil && options.StateDirectory != "" {
		return nil, fmt.Errorf("--state-directory: %w", err)
	} else if err != nil {
		r.defect = fmt.Sprintf("the default --state-directory is unusable (%v): set that flag to a directory that outlives a reboot, outside the data's volume", err)
	}
	if r.defect != "" {
		r.logger.Error("this member founds no cluster, and adds no voter while it is the only one, because it has no reliable cluster record", "reason", r.defect)
	}
	return r, r.loadRecord()
}

func (r *clusterRecorder) openStateDirectory(configuredDirectory, fileName string) error {
	directory, err := createStateDirectory(configuredDirectory)
	if err != nil {
		return err
	}
	r.paths, r.staleMarkerPath = append(r.paths, filepath.Join(directory, fileName)), filepath.Join(directory, fileName+staleMarkerSuffix)
	if err := r.readStaleMarker(filepath.Join(directory, fileName)); err != nil {
		return err
	}
	if configuredDirectory != "" {
		return nil
	}
	return checkStateDirectoryLifetime(directory, r.location.Path)
}

func (r *clusterRecorder) WriteIdentity(encoded []byte) error {
	var identity protocol.Identity
	if err := errors.Join(json.Unmarshal(encoded, &identity), r.IdentityStore.WriteIdentity(encoded)); err != nil {
		return err
	}
	return r.recordIdentity(identity)
}

// recordStart keeps the record of another cluster until the directory's cluster state advances, as when this member is admitted.
// The directory may be a mistake, after which the right one must start.
func (r *clusterRecorder) recordStart(identity protocol.Identity) error {
	if r.record.ClusterID != 0 && r.record.ClusterID != identity.Known.ClusterID && !r.mayBeForeign {
		r.unconfirmed = identity.Known
	}
	return r.recordIdentity(identity)
}

// recordIdentity writes the copies that differ. An identity from an old data directory does not replace newer voters.
func (r *clusterRecorder) recordIdentity(identity protocol.Identity) (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	known, previous := identity.Known, r.record
	isUnconfirmed := known.ClusterID == r.unconfirmed.ClusterID && known.Index <= r.unconfirmed.Index
	if known.ClusterID == 0 || isUnconfirmed || r.isObsoleteRestoredCopy(identity) {
		return nil
	}
	next := clusterRecord{
		Version: clusterRecordVersion, Sequence: previous.Sequence, ClusterID: known.ClusterID, RestoreNonce: identity.RestoreNonce,
		VotersEntry: raftlog.EntryID{Index: known.Index, Term: known.Term},
	}
	if next.ClusterID == previous.ClusterID {
		next.RestoreNonce, next.Barrier = cmp.Or(previous.RestoreNonce, next.RestoreNonce), previous.Barrier
	}
	for _, member := range known.Members {
		if member.ID != identity.NodeID && member.IsVoter() {
			next.OtherVoters = append(next.OtherVoters, Member{ID: member.ID, Name: member.Name, PeerURLs: member.PeerURLs})
		}
	}
	hasNewVoters := known.Index > r.record.VotersEntry.Index && !reflect.DeepEqual(next.OtherVoters, r.record.OtherVoters)
	if next.ClusterID != r.record.ClusterID || r.record.VotersEntry.Index == 0 || hasNewVoters {
		r.record = next
	}
	r.record.Barrier = recovery.AdvanceRecordedBarrier(next.Barrier, known)
	if identity.OlderClusterID != 0 {
		r.forgetVotersEntry()
		r.record.Barrier = raftlog.EntryID{}
	}
	r.record.Location, r.record.Owner = r.location, r.owner
	if !reflect.DeepEqual(r.record, previous) {
		r.record.Sequence++
	}
	if r.encoded, err = json.Marshal(r.record); err == nil {
		r.writeCopiesLocked()
	}
	return err
}

// retryFailedWrites brings the copies up to date, if a write has failed.
func (r *clusterRecorder) retryFailedWrites() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.hasStaleCopy {
		r.writeCopiesLocked()
	}
}

// writeCopiesLocked only logs a failure. All members write at the same entry, so a fatal error could stop them all at once.
func (r *clusterRecorder) writeCopiesLocked() {
	writeErr := r.writeCopyLocked(r.paths[0])
	for _, path := range r.paths[1:] {
		err := r.writeCopyLocked(path)
		writeErr = errors.Join(writeErr, err, r.updateStaleMarkerLocked(err == nil))
	}
	if writeErr != nil && !r.hasStaleCopy {
		r.logger.Error("writing the cluster record failed, and is repeated until it succeeds", "error", writeErr)
	} else if writeErr == nil && r.hasStaleCopy {
		r.logger.Info("the cluster record is current again")
	}
	r.hasStaleCopy = writeErr != nil
}

func (r *clusterRecorder) writeCopyLocked(path string) error {
	if stored, err := os.ReadFile(path); err == nil && bytes.Equal(stored, r.encoded) {
		return nil
	}
	return errors.Join(diskio.CreateDirectory(vfs.Default, filepath.Dir(path)), diskio.ReplaceFile(vfs.Default, path, r.encoded))
}

// updateStaleMarkerLocked keeps the marker of an earlier process until the record has other voters, because the data directory may be old.
func (r *clusterRecorder) updateStaleMarkerLocked(isWritten bool) error {
	switch hasOtherVoters := len(r.record.OtherVoters) > 0; {
	case isWritten && (hasOtherVoters || (r.defect == "" && !r.isGrowing)):
		return os.RemoveAll(r.staleMarkerPath)
	case !isWritten && hasOtherVoters:
		return r.writeStaleMarker()
	}
	return nil
}

func (r *clusterRecorder) writeStaleMarker() error {
	directory := filepath.Dir(r.staleMarkerPath)
	return errors.Join(diskio.CreateDirectory(vfs.Default, directory), os.WriteFile(r.staleMarkerPath, nil, 0o600), diskio.SyncDirectory(vfs.Default, directory))
}

// recordGrowth does the work of protocol.Host.StartGrowthRecord.
func (r *clusterRecorder) recordGrowth(keepsMarker bool) (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.record.OtherVoters) == 0 {
		err = r.writeStaleMarker()
	}
	if err != nil {
		r.growthWarning.Do(func() {
			r.logger.Error("this sole voter adds no other while it cannot write to its --state-directory", "error", err)
		})
	}
	if r.isGrowing = keepsMarker && err == nil; !r.isGrowing {
		r.writeCopiesLocked()
	}
	return err
}

// isObsoleteRestoredCopy reports whether identity is a copy of the restored directory that became the recorded cluster, and lacks one of its voters.
func (r *clusterRecorder) isObsoleteRestoredCopy(identity protocol.Identity) bool {
	return identity.RestoreNonce != 0 && identity.RestoreNonce == r.record.RestoreNonce && identity.Known.GetFinalClusterID() == 0 &&
		slices.ContainsFunc(r.record.OtherVoters, func(voter Member) bool { return !identity.Known.IsVoter(voter.ID) })
}

// forgetVotersEntry lets the next identity replace the record. The entry may be that of a second cluster with the same ID.
func (r *clusterRecorder) forgetVotersEntry() { r.record.VotersEntry = raftlog.EntryID{} }

// checkIdentity refuses a data directory of an earlier cluster that would serve alone beside the voters of the recorded one.
func (r *clusterRecorder) checkIdentity(identity protocol.Identity, isForcing bool) error {
	known := identity.Known
	servesAlone := isForcing || slices.Equal(known.GetVoterIDs(), []NodeID{identity.NodeID})
	if !servesAlone || len(r.record.OtherVoters) == 0 || known.IsNewlyRestored() || r.mayBeForeign ||
		known.ClusterID == r.record.ClusterID || known.HasReplaced(r.record.ClusterID) {
		return nil
	}
	return fmt.Errorf("%w: the data directory belongs to cluster %x, but this member last ran in cluster %x with the voters %s: "+
		"use the right --data-dir, or a new one to rejoin them. To serve this data instead, stop those voters and delete %q",
		ErrClusterMismatch, known.ClusterID, r.record.ClusterID, describeVoters(r.record.OtherVoters), slices.Concat(r.paths, r.formerPaths))
}

// getVotersEntry returns an entry that every current log of the identity's cluster has, or zero.
func (r *clusterRecorder) getVotersEntry(identity protocol.Identity) raftlog.EntryID {
	if identity.Known.GetFinalClusterID() != r.record.ClusterID && !r.isObsoleteRestoredCopy(identity) {
		return raftlog.EntryID{}
	}
	return r.record.VotersEntry
}

// getBarrier returns the recorded barrier of the identity's cluster, or zero.
func (r *clusterRecorder) getBarrier(identity protocol.Identity) raftlog.EntryID {
	if identity.Known.GetFinalClusterID() != r.record.ClusterID {
		return raftlog.EntryID{}
	}
	return r.record.Barrier
}

func describeVoters(voters []Member) string {
	var descriptions []string
	for _, voter := range voters {
		descriptions = append(descriptions, fmt.Sprintf("%q at %q", voter.Name, voter.PeerURLs))
	}
	return strings.Join(descriptions, ", ")
}
