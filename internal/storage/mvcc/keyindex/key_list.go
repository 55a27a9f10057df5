package keyindex

import (
	"bytes"
	"math/bits"
	"sync/atomic"

	"levee.example/levee/internal/storage/mvcc/keyspace"
)

const (
	// Each level has a quarter of the nodes of the level below.
	maxListHeight = 12
	// A node is a record of its key, the preceding node, and the following node in each of its levels.
	recordWord, precedingWord, followingWord = 0, 1, 2
	minNodeWordCount                         = followingWord + 1
	listWordsPerKey                          = 4
)

// listNode is an index into keyList.words. listHead precedes the first node and follows the last one.
type listNode uint32

const listHead listNode = 0

// keyList is a skip list of keys of a recentTable. It has one writer, and its readers take no lock.
type keyList struct {
	table *recentTable
	words []atomic.Uint32
	// These belong to the writer. spareWordCount is what the nodes may still take beyond minNodeWordCount each.
	usedWordCount, spareWordCount int
}

func (l *keyList) initialize(table *recentTable, maxKeyCount int) {
	l.table, l.usedWordCount, l.spareWordCount = table, followingWord+maxListHeight, maxKeyCount*(listWordsPerKey-minNodeWordCount)
	l.words = make([]atomic.Uint32, l.usedWordCount+maxKeyCount*listWordsPerKey)
}

func (l *keyList) getKey(node listNode) []byte {
	return l.table.getKey(recordOffset(l.words[node+recordWord].Load()))
}

func (l *keyList) getLink(node listNode, word int) listNode {
	return listNode(l.words[int(node)+word].Load())
}

// findPredecessors returns the last node of each level whose key is before end, and the node that followed that of the lowest level.
func (l *keyList) findPredecessors(end []byte) (predecessors [maxListHeight]listNode, successor listNode) {
	node := listHead
	for level := maxListHeight - 1; level >= 0; level-- {
		next := l.getLink(node, followingWord+level)
		for next != listHead && next != successor && keyspace.IsBeforeEnd(l.getKey(next), end) {
			node, next = next, l.getLink(next, followingWord+level)
		}
		predecessors[level], successor = node, next
	}
	return predecessors, successor
}

// insertKey adds the key of record, which l must not have. random chooses the height.
func (l *keyList) insertKey(record recordOffset, random uint32) {
	height := 1 + min(bits.TrailingZeros32(random)/2, maxListHeight-1, l.spareWordCount)
	node := l.usedWordCount
	l.usedWordCount, l.spareWordCount = node+followingWord+height, l.spareWordCount-(height-1)
	predecessors, successor := l.findPredecessors(l.table.getKey(record))
	l.words[node+recordWord].Store(uint32(record))
	l.words[node+precedingWord].Store(uint32(predecessors[0]))
	for level, predecessor := range predecessors[:height] {
		link := &l.words[int(predecessor)+followingWord+level]
		l.words[node+followingWord+level].Store(link.Load())
		link.Store(uint32(node))
	}
	l.words[successor+precedingWord].Store(uint32(node))
}

// listCursor enumerates the keys of a keyList in a range.
type listCursor struct {
	list     *keyList
	keyRange keyspace.KeyRange
	node     listNode
	// linkWord leads to the next node.
	linkWord  int
	stepCount int
	// key is nil at the end.
	key []byte
}

func (l *keyList) newCursor(r keyspace.KeyRange, direction Direction) listCursor {
	c := listCursor{list: l, keyRange: r, linkWord: followingWord}
	switch {
	case direction == Descending:
		predecessors, _ := l.findPredecessors(r.End)
		c.linkWord = precedingWord
		c.moveTo(predecessors[0])
	case len(r.Start) == 0:
		c.moveTo(l.getLink(listHead, followingWord))
	default:
		_, successor := l.findPredecessors(r.Start)
		c.moveTo(successor)
	}
	return c
}

func (c *listCursor) moveTo(node listNode) {
	if c.node, c.key = node, nil; node != listHead {
		if key := c.list.getKey(node); c.keyRange.Contains(key) {
			c.key = key
		}
	}
}

func (c *listCursor) advance() {
	c.stepCount++
	c.moveTo(c.list.getLink(c.node, c.linkWord))
}

func (c *listCursor) isAtKey(key []byte) bool { return c.key != nil && bytes.Equal(c.key, key) }
