package history

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/bench/workload"
)

const (
	initialRevision = 10
	listRevision    = 200
	finalRevision   = 400
)

var testValues = workload.NewValueGenerator(1, 2.5)

// fixture is a correct run of a map-based store, which a test damages before it calls verify.
type fixture struct {
	run      Run
	keyRange workload.KeyRange
	// events has one event for each revision, with its previous value.
	events []*mvccpb.Event
	// The answers under test: a list of keyRange, and a watch from its revision on.
	listed  []*mvccpb.KeyValue
	list    List
	watched []*mvccpb.Event
	watch   Watch
}

func newFixture(seed uint64) *fixture {
	random := rand.New(rand.NewPCG(seed, 0))
	keyspace := workload.Keyspace{Root: "/test/", ObjectCount: 40, ObjectPrefixCount: 4}
	f := &fixture{
		run:      Run{Keyspace: keyspace, InitialRevision: initialRevision, FinalRevision: finalRevision, IsExclusive: true},
		keyRange: keyspace.GetPrefixRange(1),
	}
	f.list = List{Range: f.keyRange, Revision: listRevision, StartTime: listRevision * time.Second}
	f.watch = Watch{Range: f.keyRange, UsesPreviousValues: true, AfterRevision: listRevision, ThroughRevision: listRevision}
	store := map[int]*mvccpb.KeyValue{}
	for revision := int64(initialRevision + 1); revision <= finalRevision; revision++ {
		keyIndex := random.IntN(keyspace.GetKeyCount())
		previous := store[keyIndex]
		write := Write{
			ID: uint64(revision), KeyIndex: int32(keyIndex), IsDelete: previous != nil && random.IntN(5) == 0,
			IsConditional: true, ComparedRevision: previous.GetModRevision(),
			Outcome: OutcomeApplied, Revision: revision, EndTime: time.Duration(revision) * time.Second,
		}
		event := &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: []byte(keyspace.FormatKey(keyIndex)), ModRevision: revision}, PrevKv: previous}
		if write.IsDelete {
			event.Type = mvccpb.Event_DELETE
			delete(store, keyIndex)
		} else {
			write.SizeBytes = int32(50 + random.IntN(200))
			event.Kv.Value, write.Checksum = testValues.AppendValue(nil, write.ID, write.EndTime, int(write.SizeBytes))
			event.Kv.Version, event.Kv.CreateRevision = previous.GetVersion()+1, revision
			if previous != nil {
				event.Kv.CreateRevision = previous.CreateRevision
			}
			store[keyIndex] = event.Kv
		}
		f.run.Writes, f.events = append(f.run.Writes, write), append(f.events, event)
		if revision > listRevision && keyIndex >= f.keyRange.First && keyIndex < f.keyRange.End {
			f.watched = append(f.watched, proto.CloneOf(event))
		}
		for keyIndex := f.keyRange.First; revision == listRevision && keyIndex < f.keyRange.End; keyIndex++ {
			if store[keyIndex] != nil {
				f.listed = append(f.listed, proto.CloneOf(store[keyIndex]))
			}
		}
	}
	return f
}

// verify passes the answers through the recorders, and returns all violations as one text.
func (f *fixture) verify() string {
	var recorder ListRecorder
	for _, keyValue := range f.listed {
		if err := recorder.AddKeyValue(keyValue); err != nil {
			return err.Error()
		}
	}
	f.list.Summary = recorder.Summary
	for _, event := range f.watched {
		if _, err := f.watch.AddEvent(event); errors.Is(err, ErrMissingPrevious) {
			break
		} else if err != nil {
			return err.Error()
		}
	}
	if f.watch.MissingPreviousRevision == 0 {
		f.watch.AddProgress(finalRevision)
	}
	f.run.Lists, f.run.Watches = []List{f.list}, []Watch{f.watch}
	return strings.Join(Verify(&f.run), "\n")
}

func (f *fixture) getWrite(revision int64) *Write { return &f.run.Writes[revision-initialRevision-1] }

// findWatchedEvent returns the first watched event of the type that has a previous value.
func (f *fixture) findWatchedEvent(eventType mvccpb.Event_EventType) *mvccpb.Event {
	return f.watched[slices.IndexFunc(f.watched, func(event *mvccpb.Event) bool { return event.Type == eventType && event.PrevKv != nil })]
}

func (f *fixture) findUpdate() *mvccpb.Event { return f.findWatchedEvent(mvccpb.Event_PUT) }

// loseAcknowledgement makes the outcome of the write at revision unknown, and adds its observation.
func (f *fixture) loseAcknowledgement(revision int64) {
	write := f.getWrite(revision)
	write.Outcome, write.Revision = OutcomeUnknown, 0
	observation := Observation{Revision: revision, Key: f.run.Keyspace.FormatKey(int(write.KeyIndex)), IsDelete: write.IsDelete}
	if !write.IsDelete {
		observation.WriteID = write.ID
	}
	f.run.Observations = append(f.run.Observations, observation)
}

// addConflict records a failed comparison that returned the first listed key.
func (f *fixture) addConflict() *Write {
	keyIndex, _ := f.run.Keyspace.ParseKey(string(f.listed[0].Key))
	digest, _, _ := DigestKeyValue(f.listed[0])
	f.run.Writes = append(f.run.Writes, Write{
		ID: 1000, KeyIndex: int32(keyIndex), IsConditional: true, ComparedRevision: 1, Outcome: OutcomeConflict, Revision: listRevision, ConflictDigest: digest,
	})
	return &f.run.Writes[len(f.run.Writes)-1]
}

func TestVerifyAcceptsCorrectAnswers(t *testing.T) {
	for seed := range uint64(20) {
		require.Empty(t, newFixture(seed).verify(), "seed %d", seed)
	}
	for name, change := range map[string]func(*fixture){
		"failed comparison": func(f *fixture) { f.addConflict() },
		"unknown writes that took effect": func(f *fixture) {
			for revision := int64(initialRevision + 1); revision < finalRevision; revision += 2 {
				f.loseAcknowledgement(revision)
			}
			f.loseAcknowledgement(finalRevision)
		},
		"unknown writes that had no effect": func(f *fixture) {
			f.run.Writes = append(f.run.Writes, Write{ID: 1000, KeyIndex: int32(f.keyRange.First)}, Write{ID: 1001, KeyIndex: int32(f.keyRange.First), IsDelete: true})
		},
		"acknowledgement after the observation": func(f *fixture) {
			acknowledged := *f.getWrite(listRevision)
			f.loseAcknowledgement(listRevision)
			*f.getWrite(listRevision) = acknowledged
		},
		"previous value lost to compaction": func(f *fixture) {
			f.run.CompactionRevision = f.findUpdate().Kv.ModRevision
			f.findUpdate().PrevKv = nil
		},
		"watch without previous values": func(f *fixture) {
			f.watch.UsesPreviousValues = false
			for _, event := range f.watched {
				event.PrevKv = nil
			}
		},
		"revisions of another writer": func(f *fixture) { f.run.IsExclusive, f.run.InitialRevision = false, 1 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(1)
			change(f)
			require.Empty(t, f.verify())
		})
	}
}

func TestVerifyRejectsWrongAnswers(t *testing.T) {
	const wrongListDigest, wrongWatchDigest = "a wrong key, revision, version or value", "an event has a wrong"
	findOutsideEvent := func(f *fixture) *mvccpb.Event {
		return f.events[slices.IndexFunc(f.events, func(event *mvccpb.Event) bool {
			return event.Type == mvccpb.Event_PUT && event.Kv.ModRevision > listRevision && strings.Contains(string(event.Kv.Key), "/kind-003/")
		})]
	}
	for _, test := range []struct {
		name, expectedViolation string
		damage                  func(*fixture)
	}{
		{"list lacks a key", "keys, expected", func(f *fixture) { f.listed = slices.Delete(f.listed, 2, 3) }},
		{"list is truncated", "keys, expected", func(f *fixture) { f.listed = f.listed[:len(f.listed)-1] }},
		{"list has a key outside its range", "keys, expected", func(f *fixture) { f.listed = append(f.listed, findOutsideEvent(f).Kv) }},
		{"list repeats a key", "follows key", func(f *fixture) { f.listed = slices.Insert(f.listed, 2, f.listed[2]) }},
		{"list is out of order", "follows key", func(f *fixture) { f.listed[1], f.listed[2] = f.listed[2], f.listed[1] }},
		{"list has a wrong key", wrongListDigest, func(f *fixture) { f.listed[1].Key = append(f.listed[1].Key, 0) }},
		{"list has an oversized key", "never written", func(f *fixture) { f.listed[1].Key = append(f.listed[1].Key, make([]byte, 100)...) }},
		{"list has a flipped bit", "checksum", func(f *fixture) { f.listed[1].Value[40] ^= 1 }},
		{"list has a truncated value", "checksum", func(f *fixture) { f.listed[1].Value = f.listed[1].Value[:45] }},
		{"list has no value", "checksum", func(f *fixture) { f.listed[1].Value = nil }},
		{"list swaps two values", wrongListDigest, func(f *fixture) { f.listed[1].Value, f.listed[2].Value = f.listed[2].Value, f.listed[1].Value }},
		{"list has a wrong modification revision", wrongListDigest, func(f *fixture) { f.listed[1].ModRevision-- }},
		{"list has a wrong creation revision", wrongListDigest, func(f *fixture) { f.listed[1].CreateRevision-- }},
		{"list has a wrong version", wrongListDigest, func(f *fixture) { f.listed[1].Version++ }},
		{"list has two version errors that cancel", wrongListDigest, func(f *fixture) { f.listed[1].Version++; f.listed[2].Version-- }},
		{"list has a lease", wrongListDigest, func(f *fixture) { f.listed[1].Lease = 7 }},
		{"list mixes revisions", wrongListDigest, func(f *fixture) {
			newer := f.findUpdate().Kv
			f.listed[slices.IndexFunc(f.listed, func(old *mvccpb.KeyValue) bool { return string(old.Key) == string(newer.Key) })] = newer
		}},
		{"list names a later revision", "list of", func(f *fixture) { f.list.Revision = f.watched[0].Kv.ModRevision }},
		{"list names a future revision", "the run's revisions", func(f *fixture) { f.list.Revision = finalRevision + 1 }},
		{"list is stale", "stale", func(f *fixture) { f.list.StartTime += 2 * time.Second }},

		{"watch skips its first event", "events, expected", func(f *fixture) { f.watched = f.watched[1:] }},
		{"watch skips a middle event", "events, expected", func(f *fixture) { f.watched = slices.Delete(f.watched, 5, 6) }},
		{"watch skips its last event", "events, expected", func(f *fixture) { f.watched = f.watched[:len(f.watched)-1] }},
		{"watch repeats an event", "follows revision", func(f *fixture) { f.watched = slices.Insert(f.watched, 5, f.watched[5]) }},
		{"watch is out of order", "follows revision", func(f *fixture) { f.watched[4], f.watched[5] = f.watched[5], f.watched[4] }},
		{"watch starts early", "follows revision", func(f *fixture) { f.watched = slices.Insert(f.watched, 0, &mvccpb.Event{Kv: f.listed[0]}) }},
		{"watch reports progress early", "follows revision", func(f *fixture) { f.watch.AddProgress(f.watched[0].Kv.ModRevision) }},
		{"watch reports progress in the future", "final revision", func(f *fixture) { f.watched = nil; f.watch.AddProgress(finalRevision + 1) }},
		{"watch has an event outside its range", "events, expected", func(f *fixture) {
			f.watched = append(f.watched, findOutsideEvent(f))
			slices.SortFunc(f.watched, func(a, b *mvccpb.Event) int { return int(a.Kv.ModRevision - b.Kv.ModRevision) })
		}},
		{"event is empty", "follows revision", func(f *fixture) { f.watched[3] = &mvccpb.Event{} }},
		{"event has a flipped bit", "checksum", func(f *fixture) { f.findUpdate().Kv.Value[30] ^= 1 }},
		{"event has the old value", wrongWatchDigest, func(f *fixture) { f.findUpdate().Kv.Value = f.findUpdate().PrevKv.Value }},
		{"event has a wrong version", wrongWatchDigest, func(f *fixture) { f.findUpdate().Kv.Version++ }},
		{"event has a wrong type", wrongWatchDigest, func(f *fixture) { f.findUpdate().Type = mvccpb.Event_DELETE }},
		{"delete event has a wrong key", wrongWatchDigest, func(f *fixture) { f.findWatchedEvent(mvccpb.Event_DELETE).Kv.Key[0]++ }},
		{"previous value is the new value", wrongWatchDigest, func(f *fixture) { event := f.findUpdate(); event.PrevKv = event.Kv }},
		{"previous value has a flipped bit", "previous value of", func(f *fixture) { f.findUpdate().PrevKv.Value[30] ^= 1 }},
		{"previous value is missing", "lacks its previous value", func(f *fixture) { f.findUpdate().PrevKv = nil }},
		{"previous value of a delete is missing", "lacks its previous value", func(f *fixture) { f.findWatchedEvent(mvccpb.Event_DELETE).PrevKv = nil }},
		{"previous value was not requested", wrongWatchDigest, func(f *fixture) { f.watch.UsesPreviousValues = false }},

		{"two writes are acknowledged with one revision", "share revision", func(f *fixture) {
			f.run.Writes = append(f.run.Writes, Write{ID: 1000, KeyIndex: f.getWrite(50).KeyIndex ^ 1, Outcome: OutcomeApplied, Revision: 50})
		}},
		{"write has a revision before the run", "outside the run", func(f *fixture) { f.getWrite(50).Revision = initialRevision }},
		{"comparison wrongly succeeds", "succeeded, but", func(f *fixture) { f.getWrite(300).ComparedRevision++ }},
		{"comparison wrongly fails", "failed, but", func(f *fixture) { f.addConflict().ComparedRevision = f.listed[0].ModRevision }},
		{"failed comparison returns another version", "did not return", func(f *fixture) { f.addConflict().ConflictDigest++ }},
		{"delete misses an existing key", "found nothing", func(f *fixture) { f.addConflict().Outcome = OutcomeAbsent }},
		{"delete removes a missing key", "did not exist", func(f *fixture) { f.getWrite(initialRevision + 1).IsDelete = true }},
		{"unknown write is applied twice", "applied twice", func(f *fixture) {
			f.loseAcknowledgement(f.findUpdate().Kv.ModRevision)
			f.run.FinalRevision++
			repeated := f.run.Observations[0]
			repeated.Revision = f.run.FinalRevision
			f.run.Observations = append(f.run.Observations, repeated)
		}},
		{"refused write is applied", "refused or never sent", func(f *fixture) {
			revision := f.findUpdate().Kv.ModRevision
			f.loseAcknowledgement(revision)
			f.getWrite(revision).Outcome = OutcomeConflict
		}},
		{"unknown write is applied to another key", "never sent", func(f *fixture) {
			f.loseAcknowledgement(f.findUpdate().Kv.ModRevision)
			f.run.Observations[0].Key = f.run.Keyspace.FormatKey(0)
		}},
		{"revision has no event", "no event for it", func(f *fixture) { f.loseAcknowledgement(300); f.run.Observations = nil }},
		{"watch skips an unknown write that took effect", "events, expected", func(f *fixture) {
			f.loseAcknowledgement(f.watched[0].Kv.ModRevision)
			f.watched = f.watched[1:]
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(1)
			test.damage(f)
			require.Contains(t, f.verify(), test.expectedViolation)
		})
	}
}
