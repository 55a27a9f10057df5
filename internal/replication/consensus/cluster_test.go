package consensus

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc64"
	"io"
	"log/slog"
	"math"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/storage/raftlog"
)

const testTimeout = 30 * time.Second

// counterState is the whole state of the test state machine: a count and a hash of the applied requests.
type counterState struct {
	Applied      raftlog.EntryID
	ClusterState []byte
	Count, Hash  uint64
}

// testDisk is a data directory. Its state machine and identity are durable at once; its log is real.
type testDisk struct {
	mutex        sync.Mutex
	state        counterState
	identity     []byte
	fileSystem   vfs.FS
	logDirectory string
	log          *raftlog.Log
	installCount int
	// sendGate, if set, blocks the snapshots that this member sends until it is closed.
	sendGate atomic.Pointer[chan struct{}]
	// isCorrupt fails the snapshots that this member sends.
	isCorrupt atomic.Bool
}

func (d *testDisk) getState() counterState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.state
}

func (d *testDisk) getInstallCount() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.installCount
}

func (d *testDisk) ReadIdentity() ([]byte, error) { return d.identity, nil }

func (d *testDisk) WriteIdentity(encoded []byte) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.identity = encoded
	return nil
}

var hashTable = crc64.MakeTable(crc64.ISO)

func (d *testDisk) Apply(entries []CommittedEntry) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, entry := range entries {
		if entry.Index != d.state.Applied.Index+1 {
			return fmt.Errorf("entry %d follows entry %d", entry.Index, d.state.Applied.Index)
		}
		d.state.Applied = raftlog.EntryID{Index: entry.Index, Term: entry.Term}
		if entry.ClusterState != nil {
			d.state.ClusterState = entry.ClusterState
		}
		for i := range entry.Requests {
			request := &entry.Requests[i]
			prefix := make([]byte, min(len(request.Data), 16))
			if err := d.log.ReadAt(prefix, request.Position); err != nil || !bytes.HasPrefix(request.Data, prefix) {
				return fmt.Errorf("position %v holds %q, expected a prefix of %q: %w", request.Position, prefix, request.Data, err)
			}
			d.state.Count++
			d.state.Hash = crc64.Update(d.state.Hash, hashTable, prefix)
			if request.IsLocal {
				request.Result = d.state.Count
			}
		}
	}
	return nil
}

func (d *testDisk) GetAppliedState() (raftlog.EntryID, []byte) {
	state := d.getState()
	return state.Applied, state.ClusterState
}

func (d *testDisk) GetFirstNeededSegment() raftlog.SegmentID {
	return d.log.GetSegmentID(d.getState().Applied.Index)
}

func (d *testDisk) EstimateSizeBytes() int64 { return 1 << 10 }

func (d *testDisk) DrainReads(context.Context) func() { return func() {} }

func (d *testDisk) Create(context.Context) (OutgoingSnapshot, error) {
	return &testSnapshot{disk: d, state: d.getState()}, nil
}

func (d *testDisk) Receive(_ context.Context, reader io.Reader) (StagedSnapshot, error) {
	snapshot := &testSnapshot{disk: d}
	return snapshot, gob.NewDecoder(reader).Decode(&snapshot.state)
}

type testSnapshot struct {
	disk  *testDisk
	state counterState
}

func (s *testSnapshot) GetMetadata() (raftlog.EntryID, []byte) {
	return s.state.Applied, s.state.ClusterState
}
func (s *testSnapshot) Close() error   { return nil }
func (s *testSnapshot) Discard() error { return nil }

func (s *testSnapshot) Send(ctx context.Context, writer io.Writer) error {
	if gate := s.disk.sendGate.Load(); gate != nil {
		if err := waitUntilClosed(ctx, *gate); err != nil {
			return err
		}
	}
	if s.disk.isCorrupt.Load() {
		return ErrCorruptSnapshotSource
	}
	return gob.NewEncoder(writer).Encode(s.state)
}

func (s *testSnapshot) Install(state raftlog.State) error {
	d := s.disk
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.state, d.logDirectory = s.state, d.logDirectory+"+"
	d.installCount++
	if err := d.log.Reopen(d.logDirectory); err != nil {
		return err
	}
	if err := fillLog(d.log, s.state.Applied, state); err != nil {
		return err
	}
	return d.log.DeleteSegmentsBefore(math.MaxUint32)
}

// fillLog makes an empty log end with last. The entries are undecodable, so applying one fails the test.
func fillLog(log *raftlog.Log, last raftlog.EntryID, state raftlog.State) error {
	var entries []*raftpb.Entry
	for index := uint64(1); index <= last.Index+1; index++ {
		entries = append(entries, &raftpb.Entry{Index: new(index), Term: new(last.Term), Data: []byte{0xff}})
	}
	return errors.Join(log.Append(entries, state), log.TruncateAfter(last, state))
}

// newRealFileSystem is for large logs. The file system in memory copies the whole file whenever it grows.
func (c *testCluster) newRealFileSystem() (vfs.FS, string) { return vfs.Default, c.t.TempDir() }

// slowFileSystem delays each sync of a file that it has created.
type slowFileSystem struct {
	vfs.FS
	beforeSync *atomic.Pointer[func()]
}

type slowFile struct {
	vfs.File
	beforeSync *atomic.Pointer[func()]
}

func (s slowFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	return slowFile{file, s.beforeSync}, err
}

func (s slowFileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.OpenReadWrite(name, category, options...)
	return slowFile{file, s.beforeSync}, err
}

func (f slowFile) SyncData() error {
	if hook := f.beforeSync.Load(); hook != nil {
		(*hook)()
	}
	return f.File.SyncData()
}

// testMember keeps its port for the whole test, so that no other process can take it between restarts.
type testMember struct {
	*Node
	name           string
	url            string
	socket         *net.TCPListener
	disk           *testDisk
	witnesses      string
	stateDirectory string
	registry       *prometheus.Registry
	beforeSync     atomic.Pointer[func()]
	output         logBuffer
}

// logBuffer collects a member's log lines.
type logBuffer struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (b *logBuffer) Write(line []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(line)
}

func (b *logBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.String()
}

type testCluster struct {
	t       testing.TB
	members []*testMember
	initial map[string][]string
	// replacesClusterID is RestoreOptions.ReplacesClusterID of every restore.
	replacesClusterID uint64
	// configure adjusts the options of every start.
	configure  func(*Options)
	scheme     string
	logOptions raftlog.Options
	// newFileSystem returns a file system and a log directory in it.
	newFileSystem func() (vfs.FS, string)
}

func newTestCluster(t testing.TB) *testCluster {
	c := &testCluster{
		t: t, initial: map[string][]string{}, configure: func(*Options) {}, scheme: "http",
		logOptions:    raftlog.Options{SegmentSizeBytes: 64 << 10, CacheSizeBytes: 64 << 10},
		newFileSystem: func() (vfs.FS, string) { return vfs.NewCrashableMem(), "log" },
	}
	return c
}

// startFounders starts a cluster of memberCount members and waits until all serve.
func (c *testCluster) startFounders(memberCount int) *testCluster {
	for range memberCount {
		c.newMember()
	}
	c.startMembers(c.members...)
	return c
}

func (c *testCluster) newMember() *testMember {
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(c.t, err)
	m := &testMember{name: fmt.Sprintf("m%d", len(c.members)), url: c.scheme + "://" + socket.Addr().String(), socket: socket, witnesses: c.t.TempDir(), stateDirectory: c.t.TempDir()}
	c.wipeDisk(m)
	c.members, c.initial[m.name] = append(c.members, m), []string{m.url}
	c.t.Cleanup(func() {
		c.killMembers(m)
		require.NoError(c.t, socket.Close())
	})
	return m
}

func (c *testCluster) wipeDisk(m *testMember) {
	m.disk = &testDisk{}
	m.disk.fileSystem, m.disk.logDirectory = c.newFileSystem()
}

// copyDisk returns what a power loss would leave of the member's data directory.
func (c *testCluster) copyDisk(m *testMember) *testDisk {
	m.disk.mutex.Lock()
	defer m.disk.mutex.Unlock()
	fileSystem := m.disk.fileSystem.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	return &testDisk{state: m.disk.state, identity: m.disk.identity, fileSystem: fileSystem, logDirectory: m.disk.logDirectory}
}

func (c *testCluster) rebootMachines(members ...*testMember) {
	c.killMembers(members...)
	for _, m := range members {
		m.witnesses = filepath.Join(m.witnesses, "rebooted")
	}
}

func (c *testCluster) tryLaunch(m *testMember, configure ...func(*Options)) (err error) {
	file, err := m.socket.File()
	require.NoError(c.t, err)
	listener, err := net.FileListener(file)
	require.NoError(c.t, err)
	require.NoError(c.t, file.Close())
	var output io.Writer = &m.output
	if testing.Verbose() {
		output = io.MultiWriter(output, os.Stderr)
	}
	logger := slog.New(slog.NewTextHandler(output, nil)).With("name", m.name)
	logOptions := c.logOptions
	logOptions.FS, logOptions.Directory, logOptions.Logger = slowFileSystem{m.disk.fileSystem, &m.beforeSync}, m.disk.logDirectory, logger
	m.disk.log, err = raftlog.Open(logOptions)
	require.NoError(c.t, err)
	m.registry = prometheus.NewRegistry()
	options := Options{
		Name: m.name, InitialCluster: c.initial, AdvertisePeerURLs: []string{m.url}, AdvertiseClientURLs: []string{"http://" + m.name + ".invalid:2379"},
		PeerListeners: []net.Listener{listener}, HeartbeatInterval: 20 * time.Millisecond, ElectionTimeout: 400 * time.Millisecond,
		RequestTimeout: testTimeout, MemoryBytes: 4 << 20, WitnessDirectory: m.witnesses, StateDirectory: m.stateDirectory,
		Identity: m.disk, Log: m.disk.log, StateMachine: m.disk, Snapshots: m.disk, Logger: logger, Registerer: m.registry,
		OnFatalError: func(err error) { c.t.Errorf("member %s failed: %v", m.name, err) },
	}
	for _, apply := range append([]func(*Options){c.configure}, configure...) {
		apply(&options)
	}
	if m.Node, err = Start(options); err != nil {
		require.NoError(c.t, m.disk.log.Close())
	}
	return err
}

func (c *testCluster) launchMembers(members ...*testMember) {
	for _, m := range members {
		require.NoError(c.t, c.tryLaunch(m))
	}
}

func (c *testCluster) startMembers(members ...*testMember) {
	c.launchMembers(members...)
	c.waitUntilServing(members...)
}

func (c *testCluster) waitUntilServing(members ...*testMember) {
	c.t.Helper()
	for _, m := range members {
		require.NoError(c.t, m.WaitServing(c.newContext()), m.name)
	}
}

// killMembers stops members without a hand-over.
func (c *testCluster) killMembers(members ...*testMember) {
	for _, m := range members {
		if m.Node != nil {
			m.cancel(ErrStopped)
			<-m.Done()
			require.NoError(c.t, m.disk.log.Close())
			m.Node = nil
		}
	}
}

func (c *testCluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, testTimeout, 2*time.Millisecond, description)
}

func (c *testCluster) waitForReason(m *testMember, fragments ...string) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("%s waits with a reason that contains %q", m.name, fragments), func() bool {
		reason := m.GetStatus().WaitingReason
		for _, fragment := range fragments {
			if !strings.Contains(reason, fragment) {
				return false
			}
		}
		return true
	})
}

// getRoles waits for a leader, and returns it and the other running members.
func (c *testCluster) getRoles() (leader *testMember, followers []*testMember) {
	c.t.Helper()
	c.waitUntil("there is a leader", func() bool {
		leader, followers = nil, nil
		for _, m := range c.members {
			if m.Node != nil && leader == nil && m.GetStatus().IsLeader {
				leader = m
			} else if m.Node != nil {
				followers = append(followers, m)
			}
		}
		return leader != nil
	})
	return leader, followers
}

func (c *testCluster) proposeRequests(m *testMember, count, sizeBytes int) {
	c.t.Helper()
	ctx := c.newContext()
	for i := range count {
		_, err := m.Propose(ctx, fmt.Appendf(nil, "%-*d", sizeBytes, i))
		require.NoError(c.t, err)
	}
}

// requireConverged checks that a linearizable read on each running member sees the same expectedCount requests.
func (c *testCluster) requireConverged(expectedCount uint64) {
	c.t.Helper()
	hashes := map[uint64]bool{}
	for _, m := range c.members {
		if m.Node != nil {
			require.NoError(c.t, m.WaitLinearizable(c.newContext()), m.name)
			require.Equal(c.t, expectedCount, m.disk.getState().Count, m.name)
			hashes[m.disk.getState().Hash] = true
		}
	}
	require.Len(c.t, hashes, 1)
}

// startWriters proposes through members until the returned function is called, which returns the number of writes.
// Every write must succeed, and no two may get the same result.
func (c *testCluster) startWriters(sizeBytes int, members ...*testMember) (stop func() uint64) {
	var group sync.WaitGroup
	var isStopped atomic.Bool
	var count atomic.Uint64
	var results sync.Map
	for i := range 4 * len(members) {
		node := members[i%len(members)].Node
		group.Go(func() {
			for !isStopped.Load() {
				result, err := node.Propose(context.Background(), fmt.Appendf(nil, "%-*d", sizeBytes, count.Add(1)))
				if _, isDuplicate := results.LoadOrStore(result, true); err != nil || isDuplicate {
					c.t.Errorf("Propose returned %v, %v; isDuplicate=%t", result, err, isDuplicate)
					return
				}
				time.Sleep(time.Millisecond) // Limits the memory of the log.
			}
		})
	}
	stop = func() uint64 {
		isStopped.Store(true)
		group.Wait()
		return count.Load()
	}
	c.t.Cleanup(func() { stop() })
	return stop
}

func (c *testCluster) waitForMoreWrites(m *testMember, count uint64) {
	c.t.Helper()
	expected := m.disk.getState().Count + count
	c.waitUntil("more writes are applied", func() bool { return m.disk.getState().Count >= expected })
}

// getMetric returns the largest value of a counter or gauge.
func (c *testCluster) getMetric(m *testMember, name string) (largest float64) {
	families, err := m.registry.Gather()
	require.NoError(c.t, err)
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == name {
				largest = max(largest, metric.GetCounter().GetValue(), metric.GetGauge().GetValue())
			}
		}
	}
	return largest
}
