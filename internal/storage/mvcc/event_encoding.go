package mvcc

// AppendEncoding appends e with the addresses of its values. Only the Store that returned e can read those, and only until it is closed.
func (e *Event) AppendEncoding(buffer []byte) []byte {
	buffer = appendUvarints(buffer, uint64(max(e.Version.address.generation, e.Previous.address.generation)))
	return appendEvent(buffer, &storedEvent{Event: *e})
}

// DecodeEvent reads the result of AppendEncoding from the start of data, and returns the bytes after it. The keys of event alias data.
func DecodeEvent(data []byte, event *Event) (rest []byte, _ error) {
	decoder, stored := rowDecoder{data: data}, storedEvent{}
	decoder.readEvent(&stored, uint32(decoder.readUvarint()))
	*event = stored.Event
	return decoder.data, decoder.getError("event")
}
