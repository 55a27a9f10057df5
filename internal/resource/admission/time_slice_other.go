//go:build !linux

package admission

// ShortenTimeSlices has an effect only on Linux.
func ShortenTimeSlices() error { return nil }
