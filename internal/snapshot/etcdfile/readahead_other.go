//go:build !linux

package etcdfile

func enableReadahead(uintptr, int64) {}
