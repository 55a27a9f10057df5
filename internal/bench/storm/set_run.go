package storm

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/bench/workload"
)

// SetReport is the result of several storms.
type SetReport struct {
	IsValid bool `json:"valid"`
	// Storms has the order of the options.
	Storms []*Report `json:"storms"`
}

// RunSet runs storms, which is not empty, on as few clusters as possible, and then on the roofline
// server. The first storm's Listener, RooflineCommand and Progress apply to all. Without a report, the error
// means that no storm began. A storm that fails, or that the end of ctx precedes, has an invalid report.
func RunSet(ctx context.Context, storms []StormOptions) (*SetReport, error) {
	for _, storm := range storms {
		if err := storm.validate(); err != nil {
			return nil, storm.addNameToError(err)
		}
	}
	first := storms[0]
	var joined clients.JoinedProcesses
	if first.Listener != nil {
		first.printProgress("waiting for %d client processes at %s", first.RemoteProcessCount+first.RemoteWatcherProcessCount+first.RemoteHeartbeatProcessCount, first.Listener.Addr())
		joinCtx, cancel := context.WithTimeout(ctx, first.Timeout)
		defer cancel()
		var err error
		processCounts := map[clients.Role]int{
			clients.RoleControllers: first.RemoteProcessCount, clients.RoleWatchers: first.RemoteWatcherProcessCount, clients.RoleHeartbeats: first.RemoteHeartbeatProcessCount,
		}
		if joined, err = clients.AcceptProcesses(joinCtx, first.Listener, processCounts, first.printProgress); err != nil {
			return nil, err
		}
		defer joined.Close()
	}
	reports, err := runStorms(ctx, storms, joined)
	if !slices.ContainsFunc(reports, func(report *Report) bool { return len(report.Phases) > 0 }) {
		return nil, errors.Join(err, ctx.Err())
	}
	if len(first.RooflineCommand) > 0 {
		err = errors.Join(err, measureRooflines(ctx, storms, reports))
	}
	return &SetReport{IsValid: !slices.ContainsFunc(reports, func(report *Report) bool { return !report.IsValid }), Storms: reports}, err
}

func (o StormOptions) addNameToError(err error) error {
	if err == nil || o.Name == "" {
		return err
	}
	return fmt.Errorf("%s: %w", o.Name, err)
}

// runStorms returns a report for each storm, and the errors of those that did not begin.
func runStorms(ctx context.Context, storms []StormOptions, joined clients.JoinedProcesses) (reports []*Report, allErrors error) {
	reports = make([]*Report, len(storms))
	for firstIndex, first := range storms {
		if reports[firstIndex] != nil {
			continue
		}
		indexes, group := []int{firstIndex}, []StormOptions{first}
		for index := firstIndex + 1; index < len(storms); index++ {
			if reports[index] == nil && first.canShareCluster(storms[index]) {
				indexes, group = append(indexes, index), append(group, storms[index])
			}
		}
		var groupReports []*Report
		err := ctx.Err()
		if err == nil {
			if directory := first.Cluster.DataDirectory; directory != "" && len(storms) > 1 {
				group[0].Cluster.DataDirectory = filepath.Join(directory, fmt.Sprintf("%d-%s", firstIndex, first.Name))
			}
			if first.Name != "" {
				first.printProgress("%s: starting", first.Name)
			}
			groupReports, err = runOnOneCluster(ctx, group, joined)
			allErrors = errors.Join(allErrors, first.addNameToError(err))
		}
		if len(groupReports) == 0 {
			reports[firstIndex] = &Report{Name: first.Name, Traffic: first.Traffic, Storm: &StormResult{Fault: first.Fault}}
			reports[firstIndex].addInvalidReason("the storm did not begin: %v", err)
		}
		for groupIndex, report := range groupReports {
			reports[indexes[groupIndex]] = report
		}
	}
	return reports, allErrors
}

// canShareCluster reports whether the two storms differ only in what can change while a cluster runs.
func (o StormOptions) canShareCluster(other StormOptions) bool {
	needsOwnCluster := func(storm StormOptions) bool {
		return storm.needsPeerProxies() || storm.FollowerStopDuration > 0 || storm.Traffic.MaxViewAge > 0 || len(storm.Cluster.ClientNames) > 0
	}
	return !needsOwnCluster(o) && !needsOwnCluster(other) && reflect.DeepEqual(o.Cluster, other.Cluster) && o.LearnerCount == other.LearnerCount &&
		clearReplaceableFields(o.Traffic) == clearReplaceableFields(other.Traffic)
}

// clearReplaceableFields clears the parameters of the controllers and the mix of the writes.
func clearReplaceableFields(t workload.Traffic) workload.Traffic {
	t.HeartbeatFraction, t.ControllerCount, t.ArrivalSpread, t.MinRangeFraction, t.SmallRangeCount = 0, 0, 0, 0, 0
	t.PageSize, t.PaginatedFraction, t.SlowControllerFraction, t.UsesStockControllers, t.ControllersPerProcess = 0, 0, 0, false, 0
	return t
}

// measureRooflines adds the roofline server's time to the bound of each report. Storms that
// differ only in what that server ignores, such as a fault, share one measurement.
func measureRooflines(ctx context.Context, storms []StormOptions, reports []*Report) error {
	// The roofline server keeps no history from which a checkpoint could resume.
	storms = slices.DeleteFunc(slices.Clone(storms), func(storm StormOptions) bool { return storm.Traffic.MaxViewAge > 0 })
	reports = slices.DeleteFunc(slices.Clone(reports), func(report *Report) bool { return report.Traffic.MaxViewAge > 0 })
	var rooflines []StormOptions
	rooflineIndexes := make([]int, len(storms))
	for index, storm := range storms {
		roofline := storm.newRooflineOptions()
		rooflineIndexes[index] = slices.IndexFunc(rooflines, func(earlier StormOptions) bool {
			return earlier.Traffic == roofline.Traffic && earlier.canShareCluster(roofline)
		})
		if rooflineIndexes[index] < 0 {
			rooflineIndexes[index], rooflines = len(rooflines), append(rooflines, roofline)
		}
	}
	rooflineReports, err := runStorms(ctx, rooflines, nil)
	for index, report := range reports {
		roofline := rooflineReports[rooflineIndexes[index]]
		if len(roofline.Phases) > 0 && (roofline.Storm.ListsSeconds == nil || len(roofline.WrongAnswers) > 0) {
			err = errors.Join(err, fmt.Errorf("%s: %s", roofline.Name, strings.Join(slices.Concat(roofline.InvalidReasons, roofline.WrongAnswers), "; ")))
			continue
		}
		report.Bound.addRooflineTerm(roofline)
		report.RooflinePhase = roofline.GetStormPhase()
	}
	return err
}
