package http2_test

import (
	"bytes"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	frames "golang.org/x/net/http2"

	"levee.example/levee/internal/server/http2"
	"levee.example/levee/internal/server/http2/http2test"
)

func TestSharedBuffersArriveWithinRandomWindows(t *testing.T) {
	const streamCount, initialWindowBytes = 6, 1000
	f, random, expected := newFixture(t), rand.New(rand.NewPCG(1, 2)), newRandomBytes(3, 400<<10)
	client := f.connectClient(initialWindowBytes, defaultWindowBytes)
	var referenceCount atomic.Int64
	creditBytes, received := map[uint32]int{0: defaultWindowBytes}, map[uint32][]byte{}
	for index := range uint32(streamCount) {
		stream := f.openStream(client, 2*index+1)
		stream.SetPriority(http2.Priority(index % 3))
		creditBytes[2*index+1] = initialWindowBytes
		for unwritten := expected; len(unwritten) > 0; {
			data, maxBytes := http2.Data{Release: func() { referenceCount.Add(-1) }}, []int{10, 600, 30000}[random.IntN(3)]
			for range random.IntN(2 + 6000/maxBytes*20) {
				sizeBytes := min(len(unwritten), random.IntN(maxBytes))
				data.Buffers, unwritten = append(data.Buffers, unwritten[:sizeBytes]), unwritten[sizeBytes:]
			}
			referenceCount.Add(1)
			require.NoError(t, stream.WriteData(nil, data))
		}
		stream.Finish(trailers)
	}
	for endedCount := 0; endedCount < streamCount; {
		switch frame := client.ReadNextFrame().(type) {
		case *frames.DataFrame:
			received[frame.StreamID] = append(received[frame.StreamID], frame.Data()...)
			for _, streamID := range []uint32{0, frame.StreamID} {
				creditBytes[streamID] -= int(frame.Length)
				if require.GreaterOrEqual(t, creditBytes[streamID], 0); creditBytes[streamID] == 0 {
					creditBytes[streamID] = 1 + random.IntN(100000)
					require.NoError(t, client.WriteWindowUpdate(streamID, uint32(creditBytes[streamID])))
				}
			}
		case *frames.MetaHeadersFrame:
			if frame.StreamEnded() {
				require.True(t, bytes.Equal(expected, received[frame.StreamID]), "stream %d", frame.StreamID)
				endedCount++
			}
		}
	}
	http2test.WaitUntil(t, func() bool { return f.Streams.GetUsedBytes() == 0 })
	require.Zero(t, referenceCount.Load())
}

func TestPrioritiesOrderQueuedData(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(0, largeWindowBytes)
	for index, priority := range []http2.Priority{http2.PriorityBulk, http2.PriorityEvents, http2.PriorityInteractive} {
		stream := f.openStream(client, uint32(2*index+1))
		writeZeros(t, stream, 32<<10)
		stream.SetPriority(priority)
	}
	require.NoError(t, client.WriteSettings(frames.Setting{ID: frames.SettingInitialWindowSize, Val: largeWindowBytes}))
	for _, expectedID := range []uint32{5, 5, 3, 3, 1, 1} {
		require.Equal(t, expectedID, http2test.SkipToFrame[*frames.DataFrame](client).StreamID)
	}
}

func TestSmallResponseOvertakesBulkDataOfAFullSocket(t *testing.T) {
	f := newFixture(t)
	f.Options.MaxBatchBytes = 64 << 10
	client := f.connectClient(largeWindowBytes, largeWindowBytes)
	renewals, connection, block := f.openStream(client, 1), http2test.ReceiveValue(t, f.Accepted), make([]byte, 1<<20)
	for index := range uint32(100) {
		stream := f.openStream(client, 2*index+3)
		stream.SetPriority(http2.PriorityBulk)
		require.NoError(t, stream.WriteData(nil, http2.Data{Buffers: [][]byte{block}}))
	}
	http2test.WaitUntil(t, func() bool { return connection.GetStatus().SocketStallDuration > 0 })
	writeZeros(t, renewals, 10)
	var precedingBytes uint32
	for frame := http2test.SkipToFrame[*frames.DataFrame](client); frame.StreamID != 1; frame = http2test.SkipToFrame[*frames.DataFrame](client) {
		precedingBytes += frame.Length
	}
	// The client's socket holds up to 256 KiB. One write, the unsent limit and one packet add 64 KiB each.
	require.Less(t, precedingBytes, uint32(512<<10))
}

func TestHeadersNeedNoConnectionCredit(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(largeWindowBytes, defaultWindowBytes)
	bulk := f.openStream(client, 1)
	writeZeros(t, bulk, defaultWindowBytes+1)
	require.NoError(t, bulk.WaitQueuedAtMost(t.Context(), 1))
	f.openStream(client, 3).Finish(trailers)
	requireReset(t, client, 3, frames.ErrCodeNo)
}

func TestStalledStreamIsResetWithoutItsConnection(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(1000, largeWindowBytes)
	stalled, healthy, writable := f.openStream(client, 1), f.openStream(client, 3), make(chan struct{})
	stalled.OnStall(time.Millisecond, func() { stalled.Reset(frames.ErrCodeEnhanceYourCalm) })
	released := writeZeros(t, stalled, 1<<20)
	stalled.NotifyWritable(func() { close(writable) })
	requireReset(t, client, 1, frames.ErrCodeEnhanceYourCalm)
	for _, event := range []<-chan struct{}{released, writable, f.aborts} {
		http2test.ReceiveValue(t, event)
	}
	require.Zero(t, healthy.GetStallDuration())
	writeZeros(t, healthy, 10)
	require.EqualValues(t, 3, http2test.SkipToFrame[*frames.DataFrame](client).StreamID)

	isReleased := false
	require.ErrorIs(t, stalled.WriteData([]byte{1}, http2.Data{Release: func() { isReleased = true }}), http2.ErrStreamReset)
	require.True(t, isReleased)
}

func TestResetKeepsBuffersThatAWriteReferences(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(largeWindowBytes, largeWindowBytes)
	stream, block, released := f.openStream(client, 1), make([]byte, 8<<20), make(chan struct{})
	stream.OnStall(time.Millisecond, func() { stream.Reset(frames.ErrCodeCancel) })
	require.NoError(t, stream.WriteData(nil, http2.Data{Buffers: [][]byte{block}, Release: func() {
		copy(block, bytes.Repeat([]byte{1}, len(block)))
		close(released)
	}}))
	http2test.ReceiveValue(t, f.aborts)
	for frame := client.ReadNextFrame(); frame.Header().Type != frames.FrameRSTStream; frame = client.ReadNextFrame() {
		if data, isData := frame.(*frames.DataFrame); isData {
			require.Equal(t, -1, bytes.IndexByte(data.Data(), 1))
		}
	}
	http2test.ReceiveValue(t, released)
}

func TestOutputDeadlineReleasesAFinishedStream(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(0, largeWindowBytes)
	stream := f.openStream(client, 1)
	stream.SetOutputDeadline(time.Now())
	writeZeros(t, stream, 10)
	stream.Finish(trailers)
	requireReset(t, client, 1, frames.ErrCodeCancel)
	require.Zero(t, f.Streams.GetUsedBytes())
}

func TestCloseReleasesBlockedOutput(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(largeWindowBytes, largeWindowBytes)
	stream, connection := f.openStream(client, 1), http2test.ReceiveValue(t, f.Accepted)
	released := writeZeros(t, stream, 16<<20)
	http2test.WaitUntil(t, func() bool { return stream.GetStallDuration() > 0 })
	connection.Close()
	http2test.ReceiveValue(t, released)
	require.ErrorIs(t, stream.WaitQueuedAtMost(t.Context(), 0), http2.ErrConnectionClosed)
	require.ErrorIs(t, http2test.ReceiveValue(t, f.Results), http2.ErrConnectionClosed)
}

func TestConnectionWhoseDataWaitsForAWindowReleasesItsBatchMemory(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(0, defaultWindowBytes)
	writeZeros(t, f.openStream(client, 1), 1000)
	connection := http2test.ReceiveValue(t, f.Accepted)
	connection.RaiseBatchLimit()
	http2test.WaitUntil(t, func() bool { return !connection.HasBatchMemory() })
}
