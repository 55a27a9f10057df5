package apply

import (
	"encoding/binary"
	"fmt"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
)

// clockOffsetStep is 35 years in microseconds. A multiple of it is added to a clock that is not above the revision,
// so that the time still separates two restores of one file. It is part of the format.
const clockOffsetStep = 1 << 50

// format3RevisionBump is what an entry before version.Format4 adds to such a revision instead.
const format3RevisionBump = 1 << 32

const revisionBumpKey = "bump"

// RevisionBump describes how a new cluster skips the revisions that its predecessor may have assigned. See journal/revision-bump.md.
type RevisionBump struct {
	// KeepsHistory records the skipped revisions as an mvcc.RevisionGap, instead of compacting at their end.
	KeepsHistory bool
	// ExtraCount is the minimum number of revisions to skip if the revision is not below the clock.
	ExtraCount mvcc.Revision
}

// Schedule stores b for the next membership change that has a RevisionFloor.
func (b RevisionBump) Schedule(writer *mvcc.Writer) error {
	encoded, err := binary.Append(nil, binary.BigEndian, b)
	writer.SetRecord(mvcc.TableRevisions, []byte(revisionBumpKey), encoded)
	return err
}

// ApplyTo skips to clock, which is the Unix time in microseconds, plus the smallest sufficient multiple of clockOffsetStep.
func (b RevisionBump) ApplyTo(writer *mvcc.Writer, clock mvcc.Revision) error {
	current, _ := writer.GetRevisions()
	// The predecessor's next write has crossed such a gap.
	if gap, isUncrossed := writer.GetRevisionGaps().Find(current + 1); isUncrossed {
		current = gap.End
	}
	target := clock
	if current >= clock {
		target += ((current+b.ExtraCount-clock)/clockOffsetStep + 1) * clockOffsetStep
	}
	if b.KeepsHistory {
		return writer.AddRevisionGap(target)
	}
	return writer.SetRevisions(target, target)
}

// applyClusterChange performs the effects that a membership change has on the store.
func (a *Applier) applyClusterChange(writer *mvcc.Writer, entry consensus.CommittedEntry) error {
	if err := writer.UpgradeFormat(entry.Format); err != nil || entry.RevisionFloor <= 0 {
		return err
	}
	bump := RevisionBump{KeepsHistory: entry.KeepsHistory}
	encoded, isScheduled, err := writer.GetRecord(mvcc.TableRevisions, []byte(revisionBumpKey))
	if isScheduled {
		_, err = binary.Decode(encoded, binary.BigEndian, &bump)
		writer.DeleteRecord(mvcc.TableRevisions, []byte(revisionBumpKey))
		if err := a.clearFollowStatus(writer); err != nil {
			return err
		}
	}
	if err != nil {
		return fmt.Errorf("read the scheduled revision bump: %w", err)
	}
	if a.followStatus.Phase.IsFollowing() {
		// The source assigns the revisions.
		return nil
	}
	floor := mvcc.Revision(entry.RevisionFloor)
	if current, _ := writer.GetRevisions(); entry.Format < version.Format4 && current >= floor {
		floor = current + format3RevisionBump
	}
	return bump.ApplyTo(writer, floor)
}
