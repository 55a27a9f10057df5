package http2

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

const testBodyBytes = 100_000

// pacerFixture is a connection without a socket, whose samples the test takes.
type pacerFixture struct {
	*Connection
	t        *testing.T
	now      time.Time
	renewals *Stream
}

// pacerOutput summarizes control frames.
type pacerOutput struct {
	initialWindowBytes, connectionCreditBytes uint32
	creditedStreamIDs                         []uint32
	markers                                   [][8]byte
}

func newPacerFixture(t *testing.T) *pacerFixture {
	f := &pacerFixture{t: t, now: time.Unix(1, 0), Connection: &Connection{
		options: &Options{StreamWindowBytes: maxFrameBytes}, receiveWindow: receiveWindow{sizeBytes: 4 * maxFrameBytes}, writer: frameWriter{isRunning: true},
	}}
	f.renewals = f.openStream(0)
	f.renewals.PrioritizeInput()
	return f
}

// openStream returns a stream whose handler waits for bodyBytes.
func (f *pacerFixture) openStream(bodyBytes int) *Stream {
	stream := &Stream{connection: f.Connection, id: (f.shutdown.lastServedID + 1) | 1, input: f.newStreamInputLocked(true)}
	f.shutdown.lastServedID, stream.input.destination = stream.id, make([]byte, bodyBytes)
	f.streams.addStream(stream)
	stream.updateCreditLocked()
	return stream
}

// takeSamples reports receivedBytes on streamID in each interval.
func (f *pacerFixture) takeSamples(count int, streamID uint32, receivedBytes int) pacerOutput {
	for range count {
		f.pacer.recordData(streamID, f.shutdown.lastServedID, receivedBytes)
		f.now = f.now.Add(sampleInterval)
		f.samplePacerLocked(f.now)
	}
	return f.takeOutput()
}

func (f *pacerFixture) takeOutput() (output pacerOutput) {
	input := bytes.NewReader(f.control.takeFrames())
	for framer := http2.NewFramer(nil, input); input.Len() > 0; {
		frame, err := framer.ReadFrame()
		require.NoError(f.t, err)
		switch frame := frame.(type) {
		case *http2.SettingsFrame:
			output.initialWindowBytes, _ = frame.Value(http2.SettingInitialWindowSize)
		case *http2.PingFrame:
			output.markers = append(output.markers, frame.Data)
		case *http2.WindowUpdateFrame:
			if frame.StreamID == 0 {
				output.connectionCreditBytes += frame.Increment
			} else {
				output.creditedStreamIDs = append(output.creditedStreamIDs, frame.StreamID)
			}
		}
	}
	return output
}

// startPacing opens two streams, and receives no data on the newest.
func (f *pacerFixture) startPacing() {
	f.openStream(0)
	f.openStream(0)
	require.Zero(f.t, f.takeSamples(startSampleCount-1, 3, 1000))
	output := f.takeSamples(1, 3, 1000)
	require.EqualValues(f.t, pacedWindowBytes, output.initialWindowBytes)
	require.Greater(f.t, output.connectionCreditBytes, uint32(unpacedAllowanceBytes))
}

func TestPacingNeedsABacklogAndAPrioritizedStream(t *testing.T) {
	f := newPacerFixture(t)
	older, newest := f.openStream(0), f.openStream(0)
	require.Zero(t, f.takeSamples(10, older.id, 0), "the client sends nothing")
	require.Zero(t, f.takeSamples(10, newest.id, 1<<30), "the client sends each request at once")
	f.openStream(0)
	f.renewals.abortLocked(ErrStreamReset)
	require.Zero(t, f.takeSamples(10, older.id, 1000), "the prioritized stream has ended")
}

func TestPacedStreamsGetFramesInTurnWithinTheMeasuredLimit(t *testing.T) {
	f := newPacerFixture(t)
	f.startPacing()
	first, canceled, last := f.openStream(testBodyBytes), f.openStream(testBodyBytes), f.openStream(testBodyBytes)
	output := f.takeOutput()
	require.Equal(t, []uint32{first.id, first.id, first.id, first.id}, output.creditedStreamIDs)
	require.Equal(t, pacedWindowBytes+4*maxFrameBytes, first.input.creditBytes)

	f.acknowledgeMarkerLocked([8]byte{markerPingTag, 1})
	require.Zero(t, f.takeOutput(), "the server has not sent that marker")
	f.renewals.input.creditBytes = 0
	f.renewals.updateCreditLocked()
	require.Equal(t, []uint32{f.renewals.id}, f.takeOutput().creditedStreamIDs)

	// No stream has used its credit, as with slow senders behind a proxy.
	canceled.abortLocked(ErrStreamReset)
	f.acknowledgeMarkerLocked(output.markers[2])
	require.Equal(t, []uint32{first.id, last.id, first.id}, f.takeOutput().creditedStreamIDs)

	f.takeSamples(1, first.id, 1_000_000)
	require.Equal(t, 400_000, f.pacer.limitBytes)
	require.Equal(t, testBodyBytes+pacedWindowBytes, last.input.creditBytes)
	require.Zero(t, f.pacer.waitingStreams.Len())
}

func TestLoweredWindowLeavesAnIdleStreamCredit(t *testing.T) {
	f := newPacerFixture(t)
	idle := f.openStream(0)
	require.Equal(t, http2.ErrCodeNo, idle.input.consumeCredit(1000, 0, false))
	f.startPacing()
	require.Equal(t, pacedWindowBytes, idle.input.creditBytes)
	require.Equal(t, http2.ErrCodeNo, idle.input.consumeCredit(maxFrameBytes, 0, false), "the client may not have the setting yet")
	require.Equal(t, http2.ErrCodeFlowControl, idle.input.consumeCredit(1, 0, false))
}

func TestPacingStopsOnceNoStreamWaits(t *testing.T) {
	f := newPacerFixture(t)
	f.startPacing()
	waiting := f.openStream(testBodyBytes)
	require.Zero(t, f.takeSamples(3*stopSampleCount, waiting.id, 1000).initialWindowBytes)
	waiting.abortLocked(ErrStreamReset)
	require.EqualValues(t, maxFrameBytes, f.takeSamples(stopSampleCount+1, waiting.id, 1000).initialWindowBytes)
	require.Zero(t, f.receiveWindow.recordData(unpacedAllowanceBytes), "the extension must not be replenished")
}

func TestConnectionCreditStaysWithinTheLargestWindow(t *testing.T) {
	window := receiveWindow{sizeBytes: defaultWindowBytes}
	creditBytes := defaultWindowBytes + window.setExtension(maxWindowBytes) + window.growTo(maxWindowBytes)
	require.Equal(t, maxReceiveWindowBytes, creditBytes)
	require.Zero(t, window.setExtension(0)+window.growTo(maxWindowBytes))
	require.Equal(t, maxReceiveWindowBytes, window.recordData(creditBytes))
}
