package follow

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"levee.example/levee/internal/base/wait"
)

// This file proves that etcd has not gone back since the target's last comparison with it. A restore or an old copy of a disk
// needs new processes, and a member that keeps running answers no linearizable read from a history without its committed entries.
// One such member can lack the entries that the target has copied, so the proof needs a majority of the voters. The Raft term is no
// such proof, because a cluster that has gone back uses its terms again.

const (
	// maxMetricsBytes limits what is read of a member's metrics.
	maxMetricsBytes = 16 << 20
	// slowMemberTimeout is how long readEndpointProcesses waits for the other members after the first answer.
	slowMemberTimeout = time.Second
	// processCheckCount allows for elections and lost connections before a refusal.
	processCheckCount = 3
)

// readEtcdProcesses has an element for each voter: its result of readEndpointProcesses, or "". It returns nil for Levee, and if no process answers.
func (s *source) readEtcdProcesses(ctx context.Context) (voterProcesses []string) {
	if s.isLevee {
		return nil
	}
	allMembers, members, err := s.connectToAllMembers(ctx)
	if err != nil {
		return nil
	}
	defer allMembers.close()
	processes := allMembers.readEndpointProcesses(ctx)
	for _, member := range members {
		if member.IsLearner || len(processes) == 0 {
			continue
		}
		voterProcess := ""
		for _, process := range processes {
			if strings.Contains(process, fmt.Sprintf(`server_id="%x"`, member.ID)) {
				voterProcess = process
			}
		}
		voterProcesses = append(voterProcesses, voterProcess)
	}
	return voterProcesses
}

// hasMajorityKeptRunning compares two results of readEtcdProcesses. It requires a majority of both, because the voters can have changed.
func hasMajorityKeptRunning(recorded, current []string) bool {
	runningCount := 0
	for _, process := range current {
		if process != "" && slices.Contains(recorded, process) {
			runningCount++
		}
	}
	return runningCount > max(len(recorded), len(current))/2
}

// readEndpointProcesses returns the member ID and the start time of each process that answers a linearizable read at an endpoint.
func (s *source) readEndpointProcesses(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	processes, tlsConfig := make([]string, len(s.clients)), s.getCurrentTLS()
	var readers sync.WaitGroup
	for index, client := range s.clients {
		readers.Go(func() {
			process, err := readHTTP(ctx, s.Endpoints[index], "/metrics", tlsConfig, parseEtcdProcess)
			for _, needsToken := range []bool{false, s.User != ""} {
				if err == nil && s.runAttempt(ctx, client.ActiveConnection(), needsToken, s.checkMemberHistory) == nil && process != "" {
					processes[index] = process
					time.AfterFunc(slowMemberTimeout, cancel)
					return
				}
			}
		})
	}
	readers.Wait()
	return slices.DeleteFunc(processes, func(process string) bool { return process == "" })
}

// parseEtcdProcess returns "" unless the metrics in response have both values.
func parseEtcdProcess(response *http.Response) (string, error) {
	var values []string
	lines := bufio.NewScanner(io.LimitReader(response.Body, maxMetricsBytes))
	for lines.Scan() {
		if line := lines.Text(); strings.HasPrefix(line, "etcd_server_id{") || strings.HasPrefix(line, "process_start_time_seconds ") {
			values = append(values, line)
		}
	}
	if len(values) != 2 {
		return "", lines.Err()
	}
	return strings.Join(values, " "), lines.Err()
}

// getProcessesPath returns the file that has a line for each voter of the etcd whose history the target has.
func (m *migration) getProcessesPath() string {
	return filepath.Join(m.workDirectory, fmt.Sprintf("levee-migrate-%016x-processes", m.targetClusterID))
}

// recordEtcdProcesses requires a target that is known to continue the history that the source had after the read of c.etcdProcesses.
// A lost or torn file causes only a refusal.
func (c *copier) recordEtcdProcesses() error {
	if len(c.etcdProcesses) == 0 {
		return nil
	}
	if err := os.WriteFile(c.getProcessesPath(), []byte(strings.Join(c.etcdProcesses, "\n")), 0o600); err != nil {
		return fmt.Errorf("--work-dir: %w", err)
	}
	return nil
}

func (m *migration) removeEtcdProcesses() {
	_ = os.Remove(m.getProcessesPath()) // A promoted target never reads it.
}

// checkEtcdKeptRunning returns nil if the snapshot that was downloaded before the call has the target's history, or the operator has said so.
// Otherwise it returns the error with which a reload refuses to replace a key that it cannot compare.
func (c *copier) checkEtcdKeptRunning(ctx context.Context) error {
	if !c.needsHistoryCheck() || c.source.isLevee || c.assumedRevision == c.lastRevision {
		return nil
	}
	recorded, err := os.ReadFile(c.getProcessesPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("--work-dir: %w", err)
	}
	var current []string
	for range processCheckCount {
		if _, err := c.source.readRevision(ctx); err != nil {
			return err
		}
		current = c.source.readEtcdProcesses(ctx)
		if hasMajorityKeptRunning(strings.Split(string(recorded), "\n"), current) {
			return nil
		} else if err := wait.SleepFor(ctx, slowMemberTimeout); err != nil {
			return err
		}
	}
	cause := "at least half of its voters have restarted since the last comparison, or do not answer at --source-endpoints or their advertised URLs"
	switch {
	case len(current) == 0:
		cause = "no member reports its start time in /metrics at --source-endpoints"
	case len(recorded) == 0:
		cause = "--work-dir has no record of its processes"
	}
	return fmt.Errorf("etcd has compacted the target's revision, and may have gone back before that, because %s; a reload would then delete the only copy of the writes that etcd has lost. "+
		"The target keeps its data. If etcd was not restored, and no member started from an old copy of its disk, repeat this command with --assume-source-had-revision=%d", cause, c.lastRevision)
}
