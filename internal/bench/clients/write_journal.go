package clients

import (
	"sync"
	"time"

	"levee.example/levee/internal/bench/history"
)

// OfferedWrite is one write of the open-loop schedule, over all its attempts.
type OfferedWrite struct {
	// SendTime is when the writer passed the write to its client, or dropped it.
	ScheduledTime, SendTime, EndTime time.Duration
	IsAcknowledged                   bool
}

// WriterPoll asks a process for its new records.
type WriterPoll struct {
	// AcknowledgedRevisions belong to the writes of other processes since the previous poll.
	AcknowledgedRevisions []int64
	// SendTime is the coordinator's time before the call.
	SendTime time.Duration
}

// WriterUpdate holds the writer's records since the previous update.
type WriterUpdate struct {
	Writes        []history.Write
	OfferedWrites []OfferedWrite
	PointReads    []TimedRead
	// Renewals holds the acknowledged lease renewals. ExpiredLeaseCount others found their lease expired.
	Renewals          []OfferedWrite
	ExpiredLeaseCount int
	// Terms holds each increase of the Raft term in the responses.
	Terms           []uint64
	CompactionCount int
	Problems        Problems
	// CPUTime is cumulative.
	CPUTime time.Duration
}

// keyState is what the writer knows about a key.
type keyState struct {
	// modRevision is the key's modification revision, or zero if it does not
	// exist, as of knownRevision.
	modRevision, knownRevision int64
	pendingWriteCount          int32
}

// writeJournal is the state that the writer's goroutines share.
type writeJournal struct {
	initialRevision int64

	mutex  sync.Mutex
	update WriterUpdate
	keys   []keyState
	term   uint64
	// isAcknowledged[i] is for revision initialRevision+1+i. Its last element is true.
	isAcknowledged []bool
	// latestKeyIndex is a key that was changed at the highest revision that was acknowledged to this process.
	latestKeyIndex int
}

// beginWrite returns the revision to compare with. hasPendingWrite means that a
// comparison would probably fail. The caller must call endWrite.
func (j *writeJournal) beginWrite(keyIndex int) (modRevision int64, hasPendingWrite bool) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	key := &j.keys[keyIndex]
	key.pendingWriteCount++
	return key.modRevision, key.pendingWriteCount > 1
}

func (j *writeJournal) endWrite(keyIndex int, offered OfferedWrite) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.keys[keyIndex].pendingWriteCount--
	j.update.OfferedWrites = append(j.update.OfferedWrites, offered)
}

// maxRevisionCount bounds the memory that a wrong revision in a response can claim.
const maxRevisionCount = 1 << 30

// addWrites records the writes of one request, and the term of its response.
func (j *writeJournal) addWrites(term uint64, writes ...history.Write) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if term > j.term {
		j.term = term
		j.update.Terms = append(j.update.Terms, term)
	}
	j.update.Writes = append(j.update.Writes, writes...)
	for _, write := range writes {
		if write.Outcome != history.OutcomeApplied || !j.markAcknowledgedLocked(write.Revision) {
			continue
		}
		if write.Revision == j.initialRevision+int64(len(j.isAcknowledged)) {
			j.latestKeyIndex = int(write.KeyIndex)
		}
		if key := &j.keys[write.KeyIndex]; write.Revision > key.knownRevision {
			key.knownRevision, key.modRevision = write.Revision, write.Revision
			if write.IsDelete {
				key.modRevision = 0
			}
		}
	}
}

// markAcknowledgedLocked reports false for a revision that the run cannot have.
func (j *writeJournal) markAcknowledgedLocked(revision int64) bool {
	index := revision - j.initialRevision - 1
	if index < 0 || index >= maxRevisionCount {
		return false
	}
	for int64(len(j.isAcknowledged)) <= index {
		j.isAcknowledged = append(j.isAcknowledged, false)
	}
	j.isAcknowledged[index] = true
	return true
}

// addAcknowledgedRevisions takes the revisions of other processes' writes, whose events then need not be observed.
func (j *writeJournal) addAcknowledgedRevisions(revisions []int64) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for _, revision := range revisions {
		j.markAcknowledgedLocked(revision)
	}
}

// getLatestRevision returns the highest revision of an acknowledged write.
func (j *writeJournal) getLatestRevision() int64 {
	_, revision := j.getLatestWrite()
	return revision
}

// getLatestWrite returns the acknowledged write with the highest revision.
func (j *writeJournal) getLatestWrite() (keyIndex int, revision int64) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.latestKeyIndex, j.initialRevision + int64(len(j.isAcknowledged))
}

func (j *writeJournal) addRenewal(renewal OfferedWrite) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.update.Renewals = append(j.update.Renewals, renewal)
}

func (j *writeJournal) addPointRead(read TimedRead) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.update.PointReads = append(j.update.PointReads, read)
}

// findUnacknowledgedRevisions returns, in order, the revisions in (after, through]
// that belong to no acknowledged write. through is at most getLatestRevision.
func (j *writeJournal) findUnacknowledgedRevisions(after, through int64) (revisions []int64) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for revision := after + 1; revision <= through; revision++ {
		if !j.isAcknowledged[revision-j.initialRevision-1] {
			revisions = append(revisions, revision)
		}
	}
	return revisions
}

func (j *writeJournal) takeUpdate() WriterUpdate {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	update := j.update
	j.update = WriterUpdate{}
	return update
}
