package socketio

// WriteRunner calls write, which does not block, on the calling goroutine. It may wait before that.
type WriteRunner func(write func())

// WrapCallback returns a callback for syscall.RawConn.Write that passes callback to run, unless that is nil.
func (run *WriteRunner) WrapCallback(callback func(descriptor uintptr) bool) func(descriptor uintptr) bool {
	if run == nil {
		return callback
	}
	return func(descriptor uintptr) (isDone bool) {
		(*run)(func() { isDone = callback(descriptor) })
		return isDone
	}
}
