package availability

import (
	"context"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// GracePeriod follows a fault. The writes that start in it are not counted.
const GracePeriod = 2 * time.Second

// Result is what the clients saw of one fault.
type Result struct {
	// WriteGap is the longest time in which no write succeeded.
	WriteGap                                        time.Duration
	WriteCount, FailedWriteCount, ExpiredLeaseCount int
	// SilentWatchCount watches have had no event in the last GracePeriod of the fault.
	SilentWatchCount int
}

type write struct {
	startTime, endTime time.Time
	hasFailed          bool
}

// writeLog holds completed writes in order of endTime.
type writeLog struct {
	mutex  sync.Mutex
	writes []write
}

func (l *writeLog) recordPut(ctx context.Context, client *clientv3.Client, key string) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	startTime := time.Now()
	_, err := client.Put(ctx, key, "value")
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writes = append(l.writes, write{startTime: startTime, endTime: time.Now(), hasFailed: err != nil})
}

// summarizeWrites requires that no recordPut call is running.
func (l *writeLog) summarizeWrites(faultTime, endTime time.Time) (result Result) {
	lastSuccessTime := faultTime
	for _, write := range l.writes {
		if write.startTime.Sub(faultTime) >= GracePeriod {
			if result.WriteCount++; write.hasFailed {
				result.FailedWriteCount++
			}
		}
		if !write.hasFailed && write.endTime.After(lastSuccessTime) {
			result.WriteGap, lastSuccessTime = max(result.WriteGap, write.endTime.Sub(lastSuccessTime)), write.endTime
		}
	}
	result.WriteGap = max(result.WriteGap, endTime.Sub(lastSuccessTime))
	return result
}
