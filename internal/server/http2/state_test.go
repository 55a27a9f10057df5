package http2

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// simulateUpload returns the window after 100 round trips of a sender that always fills it.
func simulateUpload(bytesPerSecond float64, roundTrip time.Duration) int {
	window, now := receiveWindow{sizeBytes: defaultWindowBytes}, time.Unix(1, 0)
	for index := 0; index < 100 && window.tryStartSample(now); index++ {
		window.recordData(window.sizeBytes)
		now = now.Add(max(roundTrip, time.Duration(float64(window.sizeBytes)/bytesPerSecond*float64(time.Second))))
		window.finishSample(now)
	}
	return window.sizeBytes
}

func TestReceiveWindowFollowsBandwidthDelayProduct(t *testing.T) {
	require.LessOrEqual(t, simulateUpload(1e6, time.Millisecond), 128<<10)
	require.InDelta(t, 2.5e6, simulateUpload(100e6, 10*time.Millisecond), 1.5e6)
	require.Equal(t, maxReceiveWindowBytes, simulateUpload(1e9, 100*time.Millisecond))
}

func TestSchedulerSharesWithoutStarvation(t *testing.T) {
	var s scheduler
	for index, priority := range []Priority{PriorityInteractive, PriorityInteractive, PriorityEvents, PriorityBulk} {
		s.updateStream(&Stream{id: uint32(index), output: streamOutput{first: &outputItem{}, windowBytes: 1, priority: priority}})
	}
	require.Nil(t, s.selectStream(false))
	frameCounts := make([]int, 4)
	for range 1000 {
		stream := s.selectStream(true)
		frameCounts[stream.id]++
		s.recordData(stream, maxFrameBytes)
		s.updateStream(stream)
	}
	require.InDeltaSlice(t, []int{395, 395, 99, 111}, frameCounts, 2)
}

func TestStallClock(t *testing.T) {
	delivered, undelivered := outputOffsets{100, 100}, outputOffsets{100, 50}
	for name, test := range map[string]struct {
		sample               outputSample
		hasCredit, isStalled bool
	}{
		"no stream credit":     {sample: outputSample{outputOffsets: delivered}, isStalled: true},
		"no connection credit": {sample: outputSample{outputOffsets: delivered, isWindowStalled: true}, hasCredit: true, isStalled: true},
		"stalled socket":       {sample: outputSample{outputOffsets: undelivered, stallDuration: 1}, hasCredit: true, isStalled: true},
		"behind other streams": {sample: outputSample{outputOffsets: delivered}, hasCredit: true},
		"slow link":            {sample: outputSample{outputOffsets: undelivered}},
		"paused reader":        {sample: outputSample{outputOffsets: delivered, isReaderBehind: true}},
	} {
		clock := stallClock{hasProgress: true}
		clock.addSample(true, test.hasCredit, &test.sample)
		require.Zero(t, clock.duration, name)
		clock.addSample(true, test.hasCredit, &test.sample)
		require.Equal(t, test.isStalled, clock.duration > 0, name)
	}
}

func TestPingPolicy(t *testing.T) {
	var limit floodLimit
	now := time.Unix(1, 0)
	for range 10 {
		now = now.Add(time.Second)
		require.NoError(t, limit.admitPing(now, time.Second))
	}
	for range 10 {
		limit.recordResponseFrame()
		require.NoError(t, limit.admitPing(now, time.Second))
	}
	for range maxEarlyPingCount {
		require.NoError(t, limit.admitPing(now, time.Second))
	}
	require.ErrorContains(t, limit.admitPing(now, time.Second), "too_many_pings")
}

// FuzzHeaderBlock checks that the Framer's own decoder agrees with every request that headerDecoder accepts.
func FuzzHeaderBlock(f *testing.F) {
	f.Add([]byte{0x83, 0x86, 0x84, 0x40, 1, 'a', 1, 'b', 0xbe})
	f.Fuzz(func(t *testing.T, block []byte) {
		var list headerList
		if newHeaderDecoder().decodeBlock(block, &list) != nil || list.checkRequest(false) != http2.ErrCodeNo {
			return
		}
		framer := http2.NewFramer(nil, bytes.NewReader(appendHeaderFrames(nil, 1, block, false)))
		framer.ReadMetaHeaders = hpack.NewDecoder(defaultHeaderTableBytes, nil)
		frame, err := framer.ReadFrame()
		require.NoError(t, err)
		expected := frame.(*http2.MetaHeadersFrame)
		require.Equal(t, expected.PseudoValue("path"), list.Path)
		require.Equal(t, expected.RegularFields(), list.Fields)
	})
}

func TestBatchJoinsSmallResponsesAndReferencesLargeOnes(t *testing.T) {
	const smallCount = 50
	c, block := &Connection{}, make([]byte, maxFrameBytes)
	c.writer = frameWriter{connection: c, batch: acquireBatch(), windowBytes: defaultWindowBytes, batchLimitBytes: minBatchBytes}
	for index, data := range append(slices.Repeat([][]byte{block[:100]}, smallCount), block) {
		stream := &Stream{connection: c, id: uint32(2*index + 1), output: streamOutput{windowBytes: defaultWindowBytes}}
		stream.output.pushItem(&outputItem{stream: stream, buffers: [][]byte{data}})
		c.writer.scheduler.updateStream(stream)
	}
	c.writer.fillBatchLocked()
	vector := c.writer.batch.vector
	require.Len(t, vector, 2)
	require.Len(t, vector[0], smallCount*(frameHeaderBytes+100)+frameHeaderBytes)
	require.Same(t, &block[0], &vector[1][0])
}
