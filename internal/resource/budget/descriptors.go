package budget

import (
	"fmt"
	"math"
	"syscall"
)

const (
	minimumDescriptorCount = 512
	// The value store's runs, snapshots, established peer connections, listeners and certificate
	// files have no limit of their own. They get a quarter of the descriptors, within these bounds.
	minReservedDescriptorCount, maxReservedDescriptorCount = 256, 1024
)

// Descriptors is the division of the process's file descriptors. Storage cannot
// continue without them, so every user that a client can drive has a limit.
type Descriptors struct {
	IndexFileCount, LogFileCount                int
	PeerHandshakeCount                          int
	ClientConnectionCount, ProbeConnectionCount int
}

// planDescriptors divides RLIMIT_NOFILE, which the Go runtime has raised to the hard limit.
func planDescriptors() (Descriptors, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return Descriptors{}, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	return divideDescriptors(int(min(limit.Cur, math.MaxInt32)))
}

func divideDescriptors(totalCount int) (Descriptors, error) {
	if totalCount < minimumDescriptorCount {
		return Descriptors{}, fmt.Errorf("the limit of %d open files is too low: raise it to at least %d with ulimit -n or LimitNOFILE", totalCount, minimumDescriptorCount)
	}
	smallCount := min(totalCount/32, 256)
	d := Descriptors{IndexFileCount: min(totalCount/8, 4000), LogFileCount: smallCount, PeerHandshakeCount: smallCount, ProbeConnectionCount: smallCount}
	d.ClientConnectionCount = totalCount - d.IndexFileCount - 3*smallCount - min(max(totalCount/4, minReservedDescriptorCount), maxReservedDescriptorCount)
	return d, nil
}
