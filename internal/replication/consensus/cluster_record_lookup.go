package consensus

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"levee.example/levee/internal/replication/consensus/protocol"
	"levee.example/levee/internal/replication/consensus/witness"
)

const (
	clusterRecordPattern = "cluster-????????????????"
	staleMarkerSuffix    = ".stale"
)

// readClusterRecord returns the zero record if path does not exist.
func readClusterRecord(path string) (record clusterRecord, _ error) {
	encoded, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return record, nil
	} else if err != nil {
		return record, err
	}
	if json.Unmarshal(encoded, &record) != nil || record.Version != clusterRecordVersion {
		return record, fmt.Errorf("%q is not a cluster record of format version %d: check that --data-dir has this member's current data, and delete that file", path, clusterRecordVersion)
	}
	return record, nil
}

// loadRecord reads the newest record of this member, which may have had another name or other peer URLs then.
func (r *clusterRecorder) loadRecord() error {
	for _, path := range r.paths {
		record, err := readClusterRecord(path)
		if err != nil {
			return err
		}
		if record.Version != 0 && record.Sequence >= r.record.Sequence {
			r.record = record
		}
	}
	identity, err := protocol.ReadIdentity(r.IdentityStore)
	if err != nil {
		return err
	}
	own := r.record
	// A record of another cluster than the own one may be another container's. But this member may
	// also have entered that cluster under another name or peer URL, and have changed them back.
	isRelevant := func(record clusterRecord) bool {
		switch {
		case own.ClusterID == 0 || record.ClusterID == own.ClusterID:
			return true
		case identity == nil:
			return len(record.OtherVoters) > len(own.OtherVoters)
		default:
			// Sequence numbers are comparable only between the records of one data path.
			return record.ClusterID == identity.Known.ClusterID && record.Location.Path == own.Location.Path
		}
	}
	for _, path := range r.paths {
		if err := r.loadFormerRecords(filepath.Dir(path), isRelevant); err != nil {
			return err
		}
	}
	return nil
}

// loadFormerRecords considers the records in directory that have this member's data path, and its name or one of its peer URLs.
// The path alone would also match other containers.
func (r *clusterRecorder) loadFormerRecords(directory string, isRelevant func(clusterRecord) bool) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if isRecord, _ := filepath.Match(clusterRecordPattern, entry.Name()); !isRecord || slices.Contains(r.paths, path) {
			continue
		}
		// The unreadable record of another member must not stop this one.
		record, err := readClusterRecord(path)
		if err != nil || record.Location.Path != r.location.Path || (record.Owner.Name != r.owner.Name && !record.Owner.HasAnyPeerURL(r.owner.PeerURLs)) {
			continue
		}
		if !isRelevant(record) || r.isOwnerRunning(entry.Name()) {
			continue
		}
		if err := r.readStaleMarker(path); err != nil {
			return err
		}
		r.formerPaths = append(r.formerPaths, path)
		if record.Sequence > r.record.Sequence {
			r.record, r.isInherited, r.mayBeForeign = record, true, true
		}
		if directory != filepath.Dir(r.paths[0]) && record.ClusterID == r.record.ClusterID && record.Owner.HasAnyPeerURL(r.owner.PeerURLs) {
			r.mayBeForeign = false
		}
	}
	return err
}

// readStaleMarker sets defect if the record at recordPath has a marker.
func (r *clusterRecorder) readStaleMarker(recordPath string) error {
	_, err := os.Stat(recordPath + staleMarkerSuffix)
	if err == nil {
		r.defect = fmt.Sprintf("a write to --state-directory failed or was interrupted while this member had or was adding other voters: delete %q", recordPath+staleMarkerSuffix)
	} else if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// isOwnerRunning reports whether another process holds the witness that belongs to the record named fileName.
func (r *clusterRecorder) isOwnerRunning(fileName string) bool {
	return witness.IsLocked(filepath.Join(filepath.Dir(r.paths[0]), strings.Replace(fileName, "cluster", "witness", 1)))
}

// getFormerVoters returns the recorded voters that a new cluster of initialMemberCount members must list.
// After a change of this member's name or peer URLs, theirs may have changed too, so only their number counts.
func (r *clusterRecorder) getFormerVoters(initialMemberCount int) []Member {
	if r.isInherited && len(r.record.OtherVoters) < initialMemberCount {
		return nil
	}
	return r.record.OtherVoters
}
