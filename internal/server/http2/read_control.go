package http2

import (
	"time"

	"golang.org/x/net/http2"
)

// handleControlFrame ignores frames of unknown types, frames of closed streams, and GOAWAY, after which the client closes the socket.
func (r *frameReader) handleControlFrame(frame http2.Frame) error {
	c := r.connection
	c.mutex.Lock()
	defer c.unlock()
	stream := c.streams.byID[frame.Header().StreamID]
	switch frame := frame.(type) {
	case *http2.SettingsFrame:
		return r.handleSettingsLocked(frame)
	case *http2.PingFrame:
		return r.handlePingLocked(frame)
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			return c.writer.addConnectionCreditLocked(int64(frame.Increment))
		}
		if stream != nil {
			c.writer.addStreamCreditLocked(stream, int64(frame.Increment))
		}
	case *http2.RSTStreamFrame:
		if stream != nil {
			stream.abortLocked(ErrStreamReset)
		}
	case *http2.PriorityFrame:
		if frame.StreamDep == frame.StreamID {
			return newFrameError(http2.ErrCodeProtocol, frame.Header(), "makes the stream depend on itself")
		}
	case *http2.ContinuationFrame, *http2.PushPromiseFrame:
		return newFrameError(http2.ErrCodeProtocol, frame.Header(), "is unexpected")
	}
	return nil
}

func (r *frameReader) handleSettingsLocked(frame *http2.SettingsFrame) error {
	// streamsPerFrameCost streams take about as long to visit as one frame takes to read.
	const streamsPerFrameCost = 32
	c := r.connection
	if frame.IsAck() {
		if !r.hasAcknowledgement {
			r.hasAcknowledgement = true
			r.headers.shrinkTable()
			c.memory.trySetPart(headerTablePart, 0)
		}
		return nil
	}
	r.hasSettings = true
	windowBytes := c.writer.initialStreamWindowBytes
	for index := range frame.NumSettings() {
		setting := frame.Setting(index)
		if setting.Valid() != nil {
			return newConnectionError(http2.ErrCodeProtocol, "invalid setting %s", setting)
		}
		if setting.ID == http2.SettingEnablePush {
			r.hasPushSetting.Store(true)
		}
		if setting.ID == http2.SettingInitialWindowSize {
			windowBytes = int64(setting.Val)
		}
	}
	c.control.addSettings(http2.FlagSettingsAck)
	c.writer.setInitialStreamWindowLocked(windowBytes)
	return c.floodLimit.admitFrames(c.streams.getCount() / streamsPerFrameCost)
}

func (r *frameReader) handlePingLocked(frame *http2.PingFrame) error {
	switch c := r.connection; {
	case !frame.IsAck():
		now := time.Now()
		c.writer.acknowledgePingLocked(frame.Data, now)
		return c.floodLimit.admitPing(now, c.options.KeepaliveMinTime)
	case frame.Data == measurementPing:
		c.control.addWindowUpdate(0, c.receiveWindow.finishSample(time.Now()))
	case frame.Data[0] == markerPingTag:
		c.acknowledgeMarkerLocked(frame.Data)
	case frame.Data == drainPing:
		c.sendFinalGoAwayLocked()
	}
	return nil
}
