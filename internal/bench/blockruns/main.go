// Command blockruns compares values that are compressed singly with blocks of adjacent values. It is a prototype.
package main

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"github.com/minio/minlz"

	"levee.example/levee/internal/bench/workload"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func measureCPUTime(run func()) time.Duration {
	var before, after syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	run()
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}

type block struct {
	offset, sizeBytes int
	checksum          uint32
	isCompressed      bool
}

type location struct{ blockIndex, offset int }

// measureRun gives each value a block of its own if blockBytes is 0.
func measureRun(values [][]byte, blockBytes int) {
	table, totalBytes := crc32.MakeTable(crc32.Castagnoli), 0
	var data, raw, buffer []byte
	var blocks []block
	var locations []location
	for _, value := range values {
		totalBytes += len(value)
	}
	data = bytes.Repeat([]byte{1}, totalBytes)[:0]
	encodeTime := measureCPUTime(func() {
		for index, value := range values {
			locations, raw = append(locations, location{len(blocks), len(raw)}), append(raw, value...)
			if len(raw) >= blockBytes || index == len(values)-1 {
				stored := minlz.TryEncode(buffer, raw, minlz.LevelFastest)
				isCompressed := stored != nil
				if buffer = stored; !isCompressed {
					stored = raw
				}
				blocks, data, raw = append(blocks, block{len(data), len(stored), crc32.Checksum(stored, table), isCompressed}), append(data, stored...), raw[:0]
			}
		}
	})
	decodeBlock := func(b block, stored []byte) []byte {
		if crc32.Checksum(stored, table) != b.checksum {
			panic("wrong checksum")
		}
		if !b.isCompressed {
			return stored
		}
		raw = must(minlz.Decode(raw[:0], stored))
		return raw
	}
	scanTime := measureCPUTime(func() {
		for _, b := range blocks {
			decodeBlock(b, data[b.offset:b.offset+b.sizeBytes])
		}
	})
	file := must(os.CreateTemp("", "run"))
	defer os.Remove(file.Name())
	defer file.Close()
	must(file.Write(data))
	const readCount = 10_000
	random, readBytes := rand.New(rand.NewPCG(1, 1)), 0
	buffer = make([]byte, 4<<20)
	readTime := measureCPUTime(func() {
		for range readCount {
			index := random.IntN(len(values))
			b := blocks[locations[index].blockIndex]
			readBytes += must(file.ReadAt(buffer[:b.sizeBytes], int64(b.offset)))
			if !bytes.HasPrefix(decodeBlock(b, buffer[:b.sizeBytes])[locations[index].offset:], values[index]) {
				panic("wrong value")
			}
		}
	})
	fmt.Printf("  %3d KiB: ratio %.2f, encode %.2f s/GB, scan %.2f s/GB, point read %.1f us and %.1f kB\n", blockBytes>>10, float64(totalBytes)/float64(len(data)),
		float64(encodeTime)/float64(totalBytes), float64(scanTime)/float64(totalBytes), float64(readTime)/1e3/readCount, float64(readBytes)/1e3/readCount)
}

func main() {
	for _, name := range []string{"mix", "pods", "synthetic", "incompressible"} {
		traffic := workload.NewDefaultTraffic(1)
		if name == "incompressible" {
			traffic.CompressionRatio = 1
		} else {
			traffic.SetDataSet(workload.DataSet(name))
		}
		traffic.ObjectCount, traffic.ObjectPrefixCount = 66_000, 1
		source, values := traffic.NewValueSource(), make([][]byte, traffic.ObjectCount)
		for writes := range traffic.GenerateLoad() {
			for _, write := range writes {
				if write.KeyIndex < len(values) {
					values[write.KeyIndex], _ = source.GenerateValue(write, rand.Uint64(), time.Duration(rand.Uint32()))
				}
			}
		}
		// A young run has a random few of the keys.
		var sparse [][]byte
		for _, value := range values {
			if rand.IntN(50) == 0 {
				sparse = append(sparse, value)
			}
		}
		fmt.Println(name)
		for _, blockBytes := range []int{0, 32 << 10, 64 << 10, 256 << 10} {
			measureRun(values, blockBytes)
		}
		fmt.Print("  2% of the keys:")
		measureRun(sparse, 64<<10)
	}
}
