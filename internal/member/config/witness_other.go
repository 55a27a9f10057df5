//go:build !linux

package config

// There is no /dev/shm here. The witness holds the boot ID, so a file that
// survives a reboot is still recognized as stale.
const defaultWitnessDirectory = "/tmp/levee-witness"
