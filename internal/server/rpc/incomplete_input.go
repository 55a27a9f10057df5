package rpc

import "time"

// minInputStallDuration covers two retransmissions. After it, a connection with incomplete input can be closed for its memory.
const minInputStallDuration = time.Second

// addIncompleteInput counts the sizeBytes of an incomplete frame or TLS record as socket memory, so that an idle connection need not reserve them.
func (c *connection) addIncompleteInput(sizeBytes int64, usage *connectionUsage) {
	t := c.transport.Load()
	if t == nil {
		return
	}
	if t.incompleteDuration += sweepInterval; sizeBytes == 0 || !t.socket.IsReading() {
		t.incompleteDuration = 0
	}
	usage.socketBytes += sizeBytes
	usage.writeBufferBytes += sizeBytes
	usage.inputStallDuration = min(t.incompleteDuration, c.server.getRunningTime()-time.Duration(t.progressTime.Load()))
}
