package roofline

import (
	"slices"
	"strings"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// event is one change of a key. current is nil for a deletion, and previous for a creation.
type event struct {
	key                 string
	revision            int64
	current, previous   *record
	plain, withPrevious eventEncoding
}

type eventEncoding struct {
	once  sync.Once
	bytes []byte
}

// getEncoding returns a WatchResponse with only this event. All watchers share it.
func (e *event) getEncoding(usesPrevious bool) []byte {
	encoding := &e.plain
	if usesPrevious {
		encoding = &e.withPrevious
	}
	encoding.once.Do(func() {
		message := &mvccpb.Event{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: []byte(e.key), ModRevision: e.revision}}
		if e.current != nil {
			message = &mvccpb.Event{Kv: e.current.decodeKeyValue()}
		}
		if usesPrevious && e.previous != nil {
			message.PrevKv = e.previous.decodeKeyValue()
		}
		encoding.bytes = mustEncode(&pb.WatchResponse{Events: []*mvccpb.Event{message}})
	})
	return encoding.bytes
}

type watcher struct {
	id            int64
	keys          keyRange
	startRevision int64
	usesPrevious  bool
	stream        *watchStream
}

// watcherIndex finds the watchers of a key among those that overlap its
// directory, which is the key up to its last slash.
type watcherIndex struct {
	watchers []*watcher
	// directories holds those that have had an event.
	directories map[string]*directory
}

type directory struct {
	keys     keyRange
	watchers []*watcher
}

func newWatcherIndex() watcherIndex { return watcherIndex{directories: map[string]*directory{}} }

func (d *directory) addIfOverlapping(candidate *watcher) {
	if d.keys.start == "" || candidate.keys.start < d.keys.end && d.keys.start < candidate.keys.end {
		d.watchers = append(d.watchers, candidate)
	}
}

func (i *watcherIndex) addWatcher(added *watcher) {
	i.watchers = append(i.watchers, added)
	for _, directory := range i.directories {
		directory.addIfOverlapping(added)
	}
}

func (i *watcherIndex) removeWatchers(shouldRemove func(*watcher) bool) {
	i.watchers = slices.DeleteFunc(i.watchers, shouldRemove)
	clear(i.directories)
}

func (i *watcherIndex) findCandidates(key string) []*watcher {
	name := key[:strings.LastIndexByte(key, '/')+1]
	found := i.directories[name]
	if found == nil {
		found = &directory{keys: keyRange{name, clientv3.GetPrefixRangeEnd(name)}}
		for _, candidate := range i.watchers {
			found.addIfOverlapping(candidate)
		}
		i.directories[name] = found
	}
	return found.watchers
}

// publishRevision queues the events of one revision, in one step for each watcher.
func (i *watcherIndex) publishRevision(events []*event) {
	published := map[*watcher]bool{}
	for _, event := range events {
		for _, candidate := range i.findCandidates(event.key) {
			if candidate.keys.containsKey(event.key) && event.revision >= candidate.startRevision && !published[candidate] {
				if len(events) > 1 {
					published[candidate] = true
				}
				candidate.stream.enqueue(delivery{watcher: candidate, events: events})
			}
		}
	}
}
