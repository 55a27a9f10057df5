package compare

import (
	"context"
	"fmt"
	"time"

	"levee.example/levee/internal/bench/clients"
)

// measureLimits runs the rows that have a limit against one process of package
// emptyserver for each member. The clients do the same work, but have no history to verify.
func (r *serverRun) measureLimits(ctx context.Context, dataSet DataSet, rows []operationRow) error {
	s := r.newSession(dataSet)
	defer s.closeConnections()
	var processes []*clients.Process
	for range r.Candidate.MemberCount {
		process, err := clients.StartProcess(r.ClientCommand)
		if err != nil {
			return err
		}
		defer process.Close()
		endpoint, err := process.StartEmptyServer(ctx, s.config)
		if err != nil {
			return err
		}
		processes, s.config.Endpoints = append(processes, process), append(s.config.Endpoints, endpoint)
	}
	s.getServerCPUTime = func() (total time.Duration, err error) {
		for _, process := range processes {
			cpuTime, err := process.GetCPUTime(ctx)
			if err != nil {
				return 0, err
			}
			total += cpuTime
		}
		return total, nil
	}
	if err := s.connect(ctx, min(r.WarmUp, r.RowDuration)); err != nil {
		return err
	}
	for _, row := range rows {
		if !row.hasLimit {
			continue
		}
		if err := s.measureRow(ctx, row); err != nil {
			return fmt.Errorf("%s: %w", row.name, err)
		}
	}
	return nil
}
