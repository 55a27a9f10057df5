package experiment

import (
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

var bulkThreadIDs sync.Map

func init() {
	go func() {
		for ; os.Getenv("EXPERIMENT_PARAMETER_FILE") != "" && len(os.Args) > 1 && !isBenchmark(); time.Sleep(time.Second) {
			threads, _ := os.ReadDir("/proc/self/task")
			for _, thread := range threads {
				id, _ := strconv.Atoi(thread.Name())
				if _, isBulk := bulkThreadIDs.Load(id); !isBulk {
					_ = unix.SchedSetAttr(id, &unix.SchedAttr{Nice: int32(GetParameter("nice")), Runtime: uint64(GetParameter("slice_us")) * 1000}, 0)
				}
			}
		}
	}()
}

func isBenchmark() bool { name, _ := os.Executable(); return name[len(name)-5:] == "bench" }

var bulkWork = make(chan func(), 1024)

var startBulkThreads = sync.OnceFunc(func() {
	for range 4 {
		go func() {
			runtime.LockOSThread()
			bulkThreadIDs.Store(unix.Gettid(), true)
			_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: 10}, 0)
			for work := range bulkWork {
				work()
			}
		}()
	}
})

var writerSlots = [...]chan struct{}{1: make(chan struct{}, 1), 2: make(chan struct{}, 2), 3: make(chan struct{}, 3)}

// RunBulkWrite runs a large socket write.
func RunBulkWrite(write func()) {
	if count := GetParameter("writers"); count > 0 {
		writerSlots[count] <- struct{}{}
		defer func() { <-writerSlots[count] }()
	}
	if GetParameter("bulk_threads") == 0 {
		write()
		return
	}
	startBulkThreads()
	done := make(chan struct{})
	bulkWork <- func() { write(); close(done) }
	<-done
}
