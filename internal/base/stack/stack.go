// Package stack grows the stack of a new goroutine in one step.
//
// Growing a stack costs time for each frame on it, so a short-lived goroutine
// grows it once, while it has few frames. The garbage collector shrinks the stack
// of one that waits. journal/operation-speed.md has the measurements.
package stack

// GrowTo8KiB suffices to decode a request or to write a response.
func GrowTo8KiB() { enter3KiBFrame(0) }

// GrowTo16KiB suffices for an index lookup.
func GrowTo16KiB() { enter9KiBFrame(0) }

//go:noinline
func enter3KiBFrame(index int) byte {
	var frame [3 << 10]byte
	return frame[index]
}

//go:noinline
func enter9KiBFrame(index int) byte {
	var frame [9 << 10]byte
	return frame[index]
}
