package valuestore

import (
	"container/list"
	"sync"
)

// nodeOverheadBytes covers the map entry, the list element and the allocator's rounding.
const nodeOverheadBytes = 1400

// nodeCache is a byte-limited LRU cache of tree nodes. Nodes of deleted files age out.
type nodeCache struct {
	limitBytes int64

	// mutex protects the fields below. It is not held during I/O.
	mutex     sync.Mutex
	usedBytes int64
	elements  map[nodeID]*list.Element
	// recencyOrder holds *cachedNode, the most recently used first.
	recencyOrder list.List
}

type nodeID struct {
	fileNumber uint64
	offset     int64
}

type cachedNode struct {
	id   nodeID
	node node
}

func newNodeCache(limitBytes int64) *nodeCache {
	return &nodeCache{limitBytes: limitBytes, elements: make(map[nodeID]*list.Element)}
}

func (c *nodeCache) getNode(file *runFile, handle blockHandle) (node, error) {
	id := nodeID{fileNumber: file.Number, offset: handle.Offset}
	if cached := c.findNode(id); cached != nil {
		return cached, nil
	}
	payload, err := file.readBlock(handle)
	if err == nil {
		c.addNode(id, payload)
	}
	return payload, err
}

func (c *nodeCache) findNode(id nodeID) node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[id]
	if element == nil {
		return nil
	}
	c.recencyOrder.MoveToFront(element)
	return element.Value.(*cachedNode).node
}

func (c *nodeCache) addNode(id nodeID, added node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.elements[id] != nil {
		return
	}
	c.elements[id] = c.recencyOrder.PushFront(&cachedNode{id: id, node: added})
	c.usedBytes += int64(len(added)) + nodeOverheadBytes
	for c.usedBytes > c.limitBytes {
		evicted := c.recencyOrder.Remove(c.recencyOrder.Back()).(*cachedNode)
		delete(c.elements, evicted.id)
		c.usedBytes -= int64(len(evicted.node)) + nodeOverheadBytes
	}
}
