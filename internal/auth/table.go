package auth

import (
	"bytes"
	"slices"
	"sort"
)

// entry is a pointer to an immutable user or role.
type entry interface {
	comparable
	getName() []byte
	getSizeBytes() int64
	encodeRow() []byte
}

// table is an immutable set of entries. A change copies only the pointers.
type table[Entry entry] struct {
	// entries is ordered by name, and sizeBytes is the sum of their sizes.
	entries   []Entry
	sizeBytes int64
}

// newTable takes ownership of entries, whose names must differ.
func newTable[Entry entry](entries []Entry) table[Entry] {
	slices.SortFunc(entries, func(left, right Entry) int { return bytes.Compare(left.getName(), right.getName()) })
	result := table[Entry]{entries: entries}
	for _, added := range entries {
		result.sizeBytes += added.getSizeBytes()
	}
	return result
}

func (t table[Entry]) findIndex(name string) (index int, exists bool) {
	index = sort.Search(len(t.entries), func(index int) bool { return string(t.entries[index].getName()) >= name })
	return index, index < len(t.entries) && string(t.entries[index].getName()) == name
}

// get returns nil if there is no such entry.
func (t table[Entry]) get(name string) (found Entry) {
	if index, exists := t.findIndex(name); exists {
		found = t.entries[index]
	}
	return found
}

// put returns a table in which added replaces any entry of the same name.
func (t table[Entry]) put(added Entry) table[Entry] {
	return t.replaceEntry(string(added.getName()), added)
}

// remove returns a table without the entry of that name.
func (t table[Entry]) remove(name string) table[Entry] { return t.replaceEntry(name) }

func (t table[Entry]) replaceEntry(name string, replacement ...Entry) table[Entry] {
	index, exists := t.findIndex(name)
	following := t.entries[index:]
	if exists {
		t.sizeBytes, following = t.sizeBytes-following[0].getSizeBytes(), following[1:]
	}
	return table[Entry]{entries: slices.Concat(t.entries[:index], replacement, following), sizeBytes: t.sizeBytes + newTable(replacement).sizeBytes}
}

func (t table[Entry]) listNames() []string {
	names := make([]string, len(t.entries))
	for index, listed := range t.entries {
		names[index] = string(listed.getName())
	}
	return names
}

// visitChanges reports how t differs from previous, in the order of the names.
func (t table[Entry]) visitChanges(previous table[Entry], visitPut, visitRemoved func(Entry)) {
	for earlier, later := previous.entries, t.entries; len(earlier)+len(later) > 0; {
		switch {
		case len(earlier) > 0 && len(later) > 0 && earlier[0] == later[0]:
			earlier, later = earlier[1:], later[1:]
		case len(later) == 0 || len(earlier) > 0 && bytes.Compare(earlier[0].getName(), later[0].getName()) < 0:
			visitRemoved(earlier[0])
			earlier = earlier[1:]
		default:
			if len(earlier) > 0 && bytes.Equal(earlier[0].getName(), later[0].getName()) {
				earlier = earlier[1:]
			}
			visitPut(later[0])
			later = later[1:]
		}
	}
}
