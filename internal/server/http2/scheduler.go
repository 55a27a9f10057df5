package http2

// Priority orders the data of one connection's streams. Streams of one priority send a frame each in turn.
type Priority uint8

const (
	// PriorityInteractive is for lease renewals, health checks and small responses.
	PriorityInteractive Priority = iota
	// PriorityEvents is for live watch events.
	PriorityEvents
	// PriorityBulk is for lists, snapshots and watch history.
	PriorityBulk
	priorityCount
)

// maxBypassedBytes of higher priorities are followed by one frame of a waiting lower priority, so that none starves.
const maxBypassedBytes = 8 * maxFrameBytes

// schedulerLinks is a stream's position in a streamList. list is nil for a stream that cannot send.
type schedulerLinks struct {
	list           *streamList
	previous, next *Stream
}

// streamList is an intrusive queue, so scheduling does not allocate.
type streamList struct{ first, last *Stream }

func (l *streamList) appendStream(stream *Stream) {
	if stream.links = (schedulerLinks{list: l, previous: l.last}); l.last == nil {
		l.first = stream
	} else {
		l.last.links.next = stream
	}
	l.last = stream
}

func (l *streamList) removeStream(stream *Stream) {
	links := stream.links
	if stream.links = (schedulerLinks{}); links.previous == nil {
		l.first = links.next
	} else {
		links.previous.links.next = links.next
	}
	if links.next == nil {
		l.last = links.previous
	} else {
		links.next.links.previous = links.previous
	}
}

// scheduler holds the streams whose own window lets them send their next item.
type scheduler struct {
	// headers is apart from data, because flow control does not apply to header blocks.
	headers streamList
	data    [priorityCount]streamList
	// bypassedBytes is what higher priorities have sent while each priority waited.
	bypassedBytes [priorityCount]int
}

// updateStream must follow each change of a stream's first item, window or priority.
func (s *scheduler) updateStream(stream *Stream) {
	var list *streamList
	switch output := &stream.output; {
	case output.first == nil:
	case output.first.isHeaders:
		list = &s.headers
	case output.windowBytes > 0:
		list = &s.data[output.priority]
	}
	if list == stream.links.list {
		return
	}
	if stream.links.list != nil {
		stream.links.list.removeStream(stream)
	}
	if list != nil {
		list.appendStream(stream)
	}
}

// selectStream returns the stream that sends the next frame, or nil.
func (s *scheduler) selectStream(hasConnectionCredit bool) (selected *Stream) {
	if s.headers.first != nil || !hasConnectionCredit {
		return s.headers.first
	}
	for priority := range priorityCount {
		if first := s.data[priority].first; first != nil && (selected == nil || s.bypassedBytes[priority] >= maxBypassedBytes) {
			selected = first
		}
	}
	return selected
}

// recordData ends the turn of the selected stream, which has sent sizeBytes. updateStream must follow.
func (s *scheduler) recordData(stream *Stream, sizeBytes int) {
	stream.links.list.removeStream(stream)
	s.bypassedBytes[stream.output.priority] = 0
	for priority := stream.output.priority + 1; priority < priorityCount; priority++ {
		if s.data[priority].first != nil {
			s.bypassedBytes[priority] += sizeBytes
		}
	}
}
