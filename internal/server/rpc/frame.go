package rpc

import (
	"encoding/binary"

	"golang.org/x/net/http2"
)

const frameHeaderBytes = 9

// frameHeader is the encoded header of an HTTP/2 frame.
type frameHeader [frameHeaderBytes]byte

func (h *frameHeader) getPayloadBytes() int          { return int(binary.BigEndian.Uint32(h[:]) >> 8) }
func (h *frameHeader) getType() http2.FrameType      { return http2.FrameType(h[3]) }
func (h *frameHeader) hasFlag(flag http2.Flags) bool { return http2.Flags(h[4]).Has(flag) }
func (h *frameHeader) getStreamID() uint32           { return decodeUint31(h[5:]) }
func (h *frameHeader) setStreamID(streamID uint32)   { binary.BigEndian.PutUint32(h[5:], streamID) }

// isLastOfSender reports whether the frame has the END_STREAM flag.
func (h *frameHeader) isLastOfSender() bool {
	return (h.getType() == http2.FrameData || h.getType() == http2.FrameHeaders) && h.hasFlag(http2.FlagDataEndStream)
}

func decodeUint31(encoded []byte) uint32 { return binary.BigEndian.Uint32(encoded) &^ (1 << 31) }

func encodeSettingsFrame(id http2.SettingID, value uint32) []byte {
	const settingBytes = 6
	header := frameHeader{2: settingBytes, 3: byte(http2.FrameSettings)}
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(header[:], uint16(id)), value)
}

func appendWindowUpdateFrame(frames []byte, streamID uint32, addedBytes int32) []byte {
	const incrementBytes = 4
	header := frameHeader{2: incrementBytes, 3: byte(http2.FrameWindowUpdate)}
	header.setStreamID(streamID)
	return binary.BigEndian.AppendUint32(append(frames, header[:]...), uint32(addedBytes))
}
