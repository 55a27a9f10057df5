package activity

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// Path is where a member answers a POST of a Query with a Report, both in JSON.
	Path = "/levee/top"

	maxDuration = 30 * time.Second
	maxRowCount = 100
)

var sortKeys = map[string]func(*Usage) int64{
	"load":     (*Usage).getWeight,
	"requests": func(u *Usage) int64 { return u.RequestCount + u.RefusalCount },
	"lists":    func(u *Usage) int64 { return u.ListCount },
	"bytes":    func(u *Usage) int64 { return u.ReceivedBytes + u.SentBytes },
	"memory":   func(u *Usage) int64 { return u.HeldBytes },
	"lag":      func(u *Usage) int64 { return u.WatchLagRevisions },
}

// Query selects a Report.
type Query struct {
	// IsStored selects Report.Stored instead of a sample of Duration.
	IsStored bool          `json:"stored"`
	Duration time.Duration `json:"duration_nanoseconds"`
	// Depth is the number of slash-separated segments in a prefix.
	Depth    int    `json:"depth"`
	RowCount int    `json:"limit"`
	SortKey  string `json:"sort"`
}

// Validate names the invalid fields by their flags of `levee top`.
func (q Query) Validate() error {
	var errs []error
	if q.Duration <= 0 || q.Duration > maxDuration {
		errs = append(errs, fmt.Errorf("--interval=%s must be above 0 and at most %s", q.Duration, maxDuration))
	}
	if q.Depth < 1 {
		errs = append(errs, fmt.Errorf("--depth=%d must be at least 1", q.Depth))
	}
	if q.RowCount < 1 || q.RowCount > maxRowCount {
		errs = append(errs, fmt.Errorf("--limit=%d must be between 1 and %d", q.RowCount, maxRowCount))
	}
	if sortKeys[q.SortKey] == nil {
		errs = append(errs, fmt.Errorf("--sort=%q must be one of %q", q.SortKey, slices.Sorted(maps.Keys(sortKeys))))
	}
	return errors.Join(errs...)
}

// GetSortValue returns the value by which a valid query orders its rows.
func (q Query) GetSortValue(usage *Usage) int64 { return sortKeys[q.SortKey](usage) }

// selectHighest sorts rows in descending order, and returns at most rowCount of them.
func selectHighest[Row any, Value cmp.Ordered](rows []Row, rowCount int, getValue func(Row) Value) []Row {
	slices.SortFunc(rows, func(a, b Row) int { return cmp.Compare(getValue(b), getValue(a)) })
	return rows[:min(len(rows), rowCount)]
}
