package space

import (
	"errors"
	"math"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
)

const (
	quotaProbeName     = "reserve.probe"
	quotaProbeInterval = time.Second
)

// quotaProbe measures what remains of a file system's user or group quota, which statfs does not report.
// It allocates a file to do so, and therefore only from a write's EDQUOT until there is ample space again.
type quotaProbe struct {
	fs       vfs.FS
	path     string
	isActive atomic.Bool
	// Disk.mutex protects the fields below.
	measuredAt time.Time
	freeBytes  int64
}

func (p *quotaProbe) recordFailure(err error) {
	if errors.Is(err, syscall.EDQUOT) {
		p.isActive.Store(true)
	}
}

// measureBytes returns the remaining quota in multiples of stepBytes, or math.MaxInt64 if it is not known to be below ampleBytes.
func (p *quotaProbe) measureBytes(ampleBytes, stepBytes int64) int64 {
	if p.isActive.Load() && time.Since(p.measuredAt) >= quotaProbeInterval {
		p.measuredAt = time.Now()
		p.isActive.Store(diskio.IsDiskFull(p.allocateFile(ampleBytes, stepBytes)))
	}
	if !p.isActive.Load() {
		return math.MaxInt64
	}
	return p.freeBytes
}

func (p *quotaProbe) allocateFile(maxBytes, stepBytes int64) (err error) {
	p.freeBytes = 0
	file, err := p.fs.Create(p.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close(), p.fs.Remove(p.path)) }()
	for ; p.freeBytes < maxBytes; p.freeBytes += stepBytes {
		if err := file.Preallocate(p.freeBytes, stepBytes); err != nil {
			return err
		}
	}
	return nil
}
