package api

// Every RPC starts on a new goroutine with a small stack. Growing a stack costs
// time for each frame on it, so a handler grows it once, while it has few frames.
// Decoding a request needs 8 KiB, and an index lookup 16 KiB. The garbage
// collector shrinks the stack of a handler that waits. journal/operation-speed.md
// has the measurements.

//go:noinline
func growStackTo8KiB(index int) byte {
	var frame [3 << 10]byte
	return frame[index]
}

//go:noinline
func growStackTo16KiB(index int) byte {
	var frame [9 << 10]byte
	return frame[index]
}
