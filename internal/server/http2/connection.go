package http2

import (
	"cmp"
	"fmt"
	"io"
	"sync"

	"golang.org/x/net/http2"

	"levee.example/levee/internal/resource/budget"
)

// Handler receives each new stream on the connection's reading goroutine. It calls Accept or Refuse before it returns, or else
// the stream is reset with REFUSED_STREAM. While it blocks, all later input of the connection waits.
type Handler func(*Stream)

// Connection is one client's HTTP/2 connection.
type Connection struct {
	options *Options
	socket  *Socket
	reader  frameReader
	monitor monitor

	// mutex protects the fields below, and the connection's streams. Only unlock and writerProgress release it.
	mutex sync.Mutex
	// callbacks run when the mutex is released.
	callbacks []func()
	// writerProgress wakes the reading goroutine when the writer has taken the control queue or has ended.
	writerProgress sync.Cond
	memory         connectionMemory
	streams        streamTable
	receiveWindow  receiveWindow
	// raisedWindowBytes is the argument of RaiseStreamWindow, or zero. It replaces options.StreamWindowBytes.
	raisedWindowBytes int
	pacer             inputPacer
	control           controlQueue
	writer            frameWriter
	floodLimit        floodLimit
	shutdown          shutdown
}

// NewConnection reserves a connection's memory, or returns budget.ErrExhausted. options must be valid.
// After a success, the caller must call Serve, which closes socket.
func NewConnection(socket *Socket, options *Options, memory Memory, handler Handler) (*Connection, error) {
	c := &Connection{options: options, socket: socket, memory: connectionMemory{account: memory}, receiveWindow: receiveWindow{sizeBytes: defaultWindowBytes}}
	if !c.memory.trySetPart(fixedPart, ConnectionBytes) || !c.memory.trySetPart(headerTablePart, defaultHeaderTableExcessBytes) {
		memory.TryResize(0)
		return nil, fmt.Errorf("%w: cannot reserve %d bytes for a connection", budget.ErrExhausted, ConnectionBytes+defaultHeaderTableExcessBytes)
	}
	c.writerProgress.L = &c.mutex
	c.reader = frameReader{connection: c, handler: handler, headers: newHeaderDecoder()}
	c.writer = frameWriter{connection: c, windowBytes: defaultWindowBytes, initialStreamWindowBytes: defaultWindowBytes, batchLimitBytes: minBatchBytes}
	c.floodLimit.refillAllowance()
	socket.limitUnsentBytes(minBatchBytes)
	settings := []http2.Setting{
		{ID: http2.SettingInitialWindowSize, Val: uint32(options.StreamWindowBytes)},
		{ID: http2.SettingHeaderTableSize, Val: headerTableBytes},
		{ID: http2.SettingMaxHeaderListSize, Val: MaxHeaderListBytes},
	}
	if streamCount := cmp.Or(uint32(options.MaxStreamCount), options.InitialStreamLimit); streamCount > 0 {
		settings = append(settings, http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: streamCount})
	}
	c.mutex.Lock()
	defer c.unlock()
	c.control.addSettings(0, settings...)
	c.monitor.startTimerLocked(c)
	return c, nil
}

// Serve reads until the connection ends, and returns the reason: nil after Drain, and io.EOF if the client
// has closed it. By then all output is released. A stream's memory stays reserved until its Finish.
func (c *Connection) Serve() error {
	err := c.reader.readFrames()
	c.mutex.Lock()
	c.failLocked(err)
	c.unlock()
	// Closing a socket with unread input resets it, and the client could lose the GOAWAY frame. The monitor limits this wait.
	_, _ = io.Copy(io.Discard, c.socket)

	c.Close()
	c.mutex.Lock()
	defer c.unlock()
	for c.writer.isRunning {
		c.writerProgress.Wait()
	}
	c.memory.account.TryResize(0)
	return c.shutdown.cause
}

// unlock starts the writer if it has work, releases the mutex, and runs the callbacks that became due.
func (c *Connection) unlock() {
	if c.shutdown.phase == phaseDraining && c.streams.getCount() == 0 {
		c.shutdown.enterPhase(phaseFlushing)
	}
	startsWriter := !c.writer.isRunning && c.writer.hasWorkLocked()
	c.writer.isRunning = c.writer.isRunning || startsWriter
	callbacks := c.callbacks
	c.callbacks = nil
	c.mutex.Unlock()
	if startsWriter {
		go c.writer.writeBatches()
	}
	for _, callback := range callbacks {
		callback()
	}
}

// deferCallbackLocked ignores a nil callback.
func (c *Connection) deferCallbackLocked(callback func()) {
	if callback != nil {
		c.callbacks = append(c.callbacks, callback)
	}
}

// AdvertiseStreamLimit asks the client to keep at most streamCount streams open. Only Options.MaxStreamCount is enforced.
func (c *Connection) AdvertiseStreamLimit(streamCount uint32) {
	c.mutex.Lock()
	defer c.unlock()
	c.control.addSettings(0, http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: streamCount})
	c.floodLimit.recordUsefulFrame()
}

// ExtendReceiveWindow raises the connection's window to sizeBytes, or to its maximum of 16 MiB, for good.
func (c *Connection) ExtendReceiveWindow(sizeBytes int) {
	c.mutex.Lock()
	defer c.unlock()
	c.control.addWindowUpdate(0, c.receiveWindow.growTo(sizeBytes))
}

// GrantUnlimitedCredit lets the client exceed the connection's window by UnlimitedWindowBytes, for good.
func (c *Connection) GrantUnlimitedCredit() {
	c.mutex.Lock()
	defer c.unlock()
	if !c.receiveWindow.hasUnlimitedCredit {
		c.receiveWindow.hasUnlimitedCredit = true
		c.control.addWindowUpdate(0, UnlimitedWindowBytes)
	}
}

// RaiseStreamWindow gives each open and later stream a window of sizeBytes, and prevents pacing, which would lower it.
// sizeBytes must exceed HTTP/2's default. The call has no effect after an earlier one, or during pacing.
func (c *Connection) RaiseStreamWindow(sizeBytes int) {
	c.mutex.Lock()
	defer c.unlock()
	if c.raisedWindowBytes > 0 || c.pacer.isActive {
		return
	}
	c.raisedWindowBytes = sizeBytes
	c.control.addSettings(0, http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(sizeBytes)})
	for _, stream := range c.streams.byID {
		stream.input.raiseInitialWindow(sizeBytes)
	}
}

// HasPushSetting reports whether the client has sent SETTINGS_ENABLE_PUSH, as proxies do and grpc-go does not.
func (c *Connection) HasPushSetting() bool { return c.reader.hasPushSetting.Load() }
