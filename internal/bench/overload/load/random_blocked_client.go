package load

import (
	"bufio"
	"bytes"
	"math/rand/v2"
	"net"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"levee.example/levee/internal/base/wait"
)

// These clients leave a response unread until their socket is full, and then send frames that the member's transport must answer.
const (
	blockedResets   speed = "block the socket and cancel calls"
	blockedStreamID speed = "block the socket and repeat a stream ID"
	blockedMetadata speed = "block the socket and send invalid metadata"
	blockedSettings speed = "block the socket and send SETTINGS frames"
)

var blockedSpeeds = []speed{blockedResets, blockedResets, blockedStreamID, blockedMetadata, blockedSettings}

func (r *roundRun) sendBehindBlockedSocket(group *clientGroup, connection net.Conn) {
	const largeWindowBytes, invalidValueBytes = 1 << 30, 7000
	writer := bufio.NewWriter(connection)
	framer := startHTTP2(writer, largeWindowBytes)
	// The buffered writer keeps its first error.
	_ = framer.WriteWindowUpdate(0, largeWindowBytes)
	key, rangeEnd := getPrefixRange(randomRoot)
	writeCall(framer, 1, newRandomCall(streamMethod.name, &pb.RangeRequest{Key: key, RangeEnd: rangeEnd}))
	if writer.Flush() != nil || wait.SleepFor(r.active, time.Second) != nil {
		return
	}
	headers := bytes.NewBuffer(encodeCallHeaders(rangeMethod.name))
	if group.speed == blockedMetadata {
		_ = hpack.NewEncoder(headers).WriteField(hpack.HeaderField{Name: "invalid-bin", Value: strings.Repeat("\xff", invalidValueBytes), Sensitive: true})
	}
	for streamID := uint32(3); r.active.Err() == nil && writer.Flush() == nil; streamID += 2 {
		switch group.speed {
		case blockedResets:
			writeCall(framer, streamID, group.calls[rand.IntN(len(group.calls))])
			_, _ = writer.Flush(), wait.SleepFor(r.active, rand.N(20*time.Millisecond)) // The loop checks both.
			_ = framer.WriteRSTStream(streamID, http2.ErrCodeCancel)
		case blockedStreamID:
			_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: headers.Bytes(), EndHeaders: true})
		case blockedMetadata:
			_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: headers.Bytes(), EndHeaders: true})
		default:
			_ = framer.WriteSettings(http2.Setting{ID: http2.SettingMaxFrameSize, Val: maxFrameBytes})
		}
		r.addCount("unread", 1)
	}
}
