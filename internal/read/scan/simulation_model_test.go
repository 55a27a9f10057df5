package scan

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
)

// The simulation runs real Scanners in virtual time, on models of the store, the CPUs, the disks
// and the clients. One of their bytes stands for byteScale real ones. The costs are measured; see journal/list-sharing.md.
const (
	byteScale           = 16
	simulatedValueBytes = 4060
	// bytesPerKey is the real size that one key stands for.
	bytesPerKey = 64 << 10

	revisionsPerSecond = 1000

	readNanosecondsPerByte = 2.5
	sendNanosecondsPerByte = 0.7
	seekDuration           = 300 * time.Microsecond
	diskLatency            = time.Millisecond
)

// A resource serves work in FIFO order with unitCount units, of which one job uses one.
type resource struct {
	unitCount float64
	mutex     sync.Mutex
	freeTime  time.Time
	// queueTime is the last time at which a job had to wait.
	queueTime time.Time
}

func (r *resource) scheduleJob(nanoseconds float64) (startTime, endTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if startTime = time.Now(); r.freeTime.Sub(startTime) > time.Millisecond {
		r.queueTime, startTime = startTime, r.freeTime.Add(-time.Millisecond)
	} else if r.freeTime.Before(startTime) {
		r.freeTime = startTime
	}
	r.freeTime = r.freeTime.Add(time.Duration(nanoseconds / r.unitCount))
	return startTime, startTime.Add(time.Duration(nanoseconds))
}

func (r *resource) runJob(nanoseconds float64) {
	_, endTime := r.scheduleJob(nanoseconds)
	time.Sleep(time.Until(endTime))
}

func (r *resource) isSaturated() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Since(r.queueTime) < 500*time.Millisecond
}

// A simulatedMember is the Store and the Scheduler of one Scanner. Its keys are the integers below
// keyCount, which never change, and its revision counts milliseconds.
type simulatedMember struct {
	// Scheduler provides only the tickets and the classes of reads.
	Scheduler
	Store
	// workers has an element for each running bulk step.
	workers                chan struct{}
	scanner                *Scanner
	keyCount               int
	cpu, disk              *resource
	diskNanosecondsPerByte float64
	startTime              time.Time
}

func encodeKey(index int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(index)) }

// decodeKey returns the index of the first key at or after key.
func decodeKey(key []byte) int {
	var padded [4]byte
	copiedBytes := copy(padded[:], key)
	return int(binary.BigEndian.Uint32(padded[:])) + min(len(key)-copiedBytes, 1)
}

func (m *simulatedMember) AcquirePin(mvcc.Revision) (*mvcc.Pin, error) { return nil, nil }

func (m *simulatedMember) GetRevisionGaps() mvcc.RevisionGaps { return nil }

func (m *simulatedMember) GetRevisions() (current, compacted mvcc.Revision) {
	return 2 + mvcc.Revision(time.Since(m.startTime).Milliseconds()), 0
}

func (m *simulatedMember) VisitVersionsInStep(keyRange mvcc.KeyRange, _ mvcc.Sequence, maxKeyCount int, visit func(*mvcc.Version) bool) (keyCount int, nextKey []byte, _ error) {
	m.cpu.runJob(float64(seekDuration))
	version := mvcc.Version{Key: encodeKey(0), Sequence: mvcc.Sequence{Revision: 2}, CreateRevision: 2, VersionNumber: 1, ValueSizeBytes: simulatedValueBytes}
	for index := decodeKey(keyRange.Start); index < min(decodeKey(keyRange.End), m.keyCount); index++ {
		if keyCount == maxKeyCount {
			return keyCount, encodeKey(index), nil
		}
		binary.BigEndian.PutUint32(version.Key, uint32(index))
		if keyCount++; !visit(&version) {
			break
		}
	}
	return keyCount, nil, nil
}

func (m *simulatedMember) VisitVersionsAtPoints(keyRange mvcc.KeyRange, points []mvcc.Sequence, visit func(*mvcc.Version, int) bool) error {
	_, _, err := m.VisitVersionsInStep(keyRange, points[0], m.keyCount, func(version *mvcc.Version) bool { return visit(version, len(points)-1) })
	return err
}

func (*simulatedMember) VisitEvents(mvcc.Sequence, mvcc.Revision, func(*mvcc.Event) bool) error {
	return nil
}

func (m *simulatedMember) ReadValuesInto(versions []mvcc.Version, _ func(int) []byte, consume func(int, []byte)) error {
	return m.ReadValues(versions, consume)
}

func (m *simulatedMember) ReadValues(versions []mvcc.Version, consume func(int, []byte)) error {
	sizeBytes := float64(len(versions) * bytesPerKey)
	m.disk.runJob(sizeBytes * m.diskNanosecondsPerByte)
	time.Sleep(diskLatency)
	m.cpu.runJob(sizeBytes * readNanosecondsPerByte)
	value := make([]byte, simulatedValueBytes)
	for index := range versions {
		consume(index, value)
	}
	return nil
}

func (m *simulatedMember) GetWorkerCount() int { return cap(m.workers) }

func (m *simulatedMember) RunStep(_ context.Context, class admission.Class, _ budget.ClientID, step func() error) error {
	if class != admission.PointRead && class != admission.ShortRangeRead {
		m.workers <- struct{}{}
		defer func() { <-m.workers }()
	}
	return step()
}

func (m *simulatedMember) waitForCPU() {
	startTime, _ := m.cpu.scheduleJob(0)
	time.Sleep(time.Until(startTime))
}

func (m *simulatedMember) WaitToSend(context.Context, admission.Class, budget.ClientID, int) error {
	m.waitForCPU()
	return nil
}

func (m *simulatedMember) TrySend(admission.Class, int) bool {
	startTime, _ := m.cpu.scheduleJob(0)
	return time.Until(startTime) <= 0
}

func (m *simulatedMember) IsLimiting(limit admission.Resource) bool {
	return limit == admission.CPU && m.cpu.isSaturated() || limit == admission.Disk && m.disk.isSaturated()
}

// A simulatedClient is the Stream of each call of one controller.
type simulatedClient struct {
	Stream
	id budget.ClientID
	// memberCPU belongs to the member of the current call.
	memberCPU, cpu *resource
	// decodeNanosecondsPerByte runs on cpu, and idleNanosecondsPerByte limits the rate of a slow client.
	decodeNanosecondsPerByte, idleNanosecondsPerByte float64
	// pieceEndTimes tells when the client has consumed each of the latest pieces. Their number is its window.
	pieceEndTimes [4]time.Time
}

func (*simulatedClient) Context() context.Context          { return context.Background() }
func (c *simulatedClient) GetClientID() budget.ClientID    { return c.id }
func (*simulatedClient) SelectEncoding() compress.Encoding { return compress.Identity }
func (*simulatedClient) BeginMessage(int)                  {}
func (c *simulatedClient) IsWritable() bool                { return time.Until(c.pieceEndTimes[0]) <= 0 }

func (c *simulatedClient) NeedsPadding() bool { return true }

func (*simulatedClient) WritePadding(int64) error { return nil }

func (c *simulatedClient) waitForWindow() { time.Sleep(time.Until(c.pieceEndTimes[0])) }

func (c *simulatedClient) WaitWritable(context.Context) error {
	c.waitForWindow()
	return nil
}

func (c *simulatedClient) TryReservePiece(int64) (*budget.Reservation, bool) {
	return nil, c.IsWritable()
}

func (c *simulatedClient) ReservePiece(int64) (*budget.Reservation, error) {
	return nil, c.WaitWritable(c.Context())
}

func (c *simulatedClient) WritePiece(buffers [][]byte, _ *budget.Reservation, release func()) error {
	var sizeBytes float64
	for _, data := range buffers {
		sizeBytes += float64(len(data) * byteScale)
	}
	if release != nil {
		release()
	}
	_, sentTime := c.memberCPU.scheduleJob(sizeBytes * sendNanosecondsPerByte)
	_, decodedTime := c.cpu.scheduleJob(sizeBytes * c.decodeNanosecondsPerByte)
	ownDuration := time.Duration(sizeBytes * max(c.decodeNanosecondsPerByte, c.idleNanosecondsPerByte))
	remaining := max(time.Until(sentTime), time.Until(decodedTime), max(c.getBacklog(), 0)+ownDuration)
	c.pieceEndTimes = [4]time.Time(append(c.pieceEndTimes[1:], time.Now().Add(remaining)))
	return nil
}

// getBacklog returns the time until the client has consumed everything.
func (c *simulatedClient) getBacklog() time.Duration {
	return time.Until(c.pieceEndTimes[len(c.pieceEndTimes)-1])
}
