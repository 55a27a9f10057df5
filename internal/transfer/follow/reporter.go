package follow

import (
	"fmt"
	"io"
	"sync"
	"time"
)

const reportInterval = 2 * time.Second

// reporter prints lines for the operator. It is safe for concurrent use.
type reporter struct {
	mutex                           sync.Mutex
	output                          io.Writer
	nextProgressTime, nextRetryTime time.Time
}

// reportStepf always prints a line.
func (r *reporter) reportStepf(format string, arguments ...any) {
	r.printAfter(new(time.Time), fmt.Sprintf(format, arguments...))
}

// reportProgressf prints at most one line in each reportInterval.
func (r *reporter) reportProgressf(format string, arguments ...any) {
	r.printAfter(&r.nextProgressTime, fmt.Sprintf(format, arguments...))
}

func (r *reporter) reportFraction(phase string, done, total int64) {
	r.reportProgressf("%s: %.0f%%", phase, 100*float64(done)/float64(max(total, 1)))
}

func (r *reporter) reportRetry(cause error) {
	r.printAfter(&r.nextRetryTime, fmt.Sprint("retrying after an error of ", cause))
}

func (r *reporter) printAfter(nextTime *time.Time, line string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now := time.Now(); now.After(*nextTime) {
		*nextTime = now.Add(reportInterval)
		_, _ = fmt.Fprintln(r.output, now.Format("15:04:05.000"), line) // A closed output must not end a migration.
	}
}
