// Package verifytest starts recorded clusters of real member processes in tests.
package verifytest

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/verify"
	"levee.example/levee/internal/bench/verify/check"
	"levee.example/levee/internal/bench/verify/history"
	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/tools/localcluster/binarytest"
)

const (
	// BudgetBytes is the smallest budget that a member accepts.
	BudgetBytes = 128 << 20
	// Timeout limits every wait. It is far above what a loaded machine needs.
	Timeout = 2 * time.Minute
	// maxParallelClusterCount bounds the load of the member processes.
	maxParallelClusterCount = 8
)

// RunTests builds the levee binary once, runs the tests and returns the exit code.
func RunTests(m *testing.M) int {
	// This changes the default only: m.Run parses the command line afterwards.
	if err := flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), maxParallelClusterCount))); err != nil {
		panic(err)
	}
	directory, err := os.MkdirTemp("", "levee-test-binary-")
	if err == nil {
		defer func() { _ = os.RemoveAll(directory) }()
		path, buildErr := binarytest.BuildUnlessProvided(context.Background(), directory)
		err = errors.Join(buildErr, os.Setenv(binarytest.PathVariable, path))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return m.Run()
}

// GetServerCommand returns the command that starts a member. TestMain must call RunTests.
func GetServerCommand(t *testing.T) []string {
	t.Helper()
	// go test caches a result until a directory that the test opened changes. It
	// does not know that the test depends on the server's sources.
	_, thisFile, _, _ := runtime.Caller(0)
	for _, directory := range []string{"internal", "cmd"} {
		_ = filepath.WalkDir(filepath.Join(thisFile, "../../../../..", directory), func(string, fs.DirEntry, error) error { return nil })
	}
	return []string{os.Getenv(binarytest.PathVariable), "serve"}
}

// Cluster is a testbed with a session that records the calls to it.
type Cluster struct {
	*testbed.Testbed
	Session *verify.Session
	t       *testing.T
}

// StartTestbed fills in the options that are zero, and starts a cluster that
// lasts until the end of the test. A failed test keeps the cluster's directory.
func StartTestbed(t *testing.T, options testbed.Options) *testbed.Testbed {
	t.Helper()
	if options.Command == nil {
		options.Command = GetServerCommand(t)
	}
	options.MemberCount, options.MemoryBudgetBytes = cmp.Or(options.MemberCount, 3), cmp.Or(options.MemoryBudgetBytes, BudgetBytes)
	var err error
	options.Directory, err = os.MkdirTemp("", "levee-test-") //nolint:usetesting // t.TempDir is also deleted after a failure.
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the members' logs and data are in %s", options.Directory)
		} else {
			require.NoError(t, os.RemoveAll(options.Directory))
		}
	})
	started, err := testbed.Start(NewContext(t), options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, started.Close()) })
	return started
}

// StartCluster starts a testbed and a session.
func StartCluster(t *testing.T, options testbed.Options) *Cluster {
	t.Helper()
	return RecordCluster(t, StartTestbed(t, options))
}

// RecordCluster starts a session on a running testbed.
func RecordCluster(t *testing.T, started *testbed.Testbed) *Cluster {
	t.Helper()
	session, err := verify.StartSession(t.Context(), verify.SessionOptions{GetEndpoints: started.GetEndpoints, RecoveryTimeout: Timeout})
	require.NoError(t, err)
	t.Cleanup(session.Close)
	return &Cluster{Testbed: started, Session: session, t: t}
}

// NewContext returns a context that ends after Timeout or with the test.
func NewContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// CheckPromises ends the session's round and checks it. All faults and calls must have ended.
func (c *Cluster) CheckPromises(ctx context.Context) (*history.History, check.Result) {
	c.Session.ReadFinalState(ctx)
	c.Session.RecordIncidents(c.TakeIncidents())
	return c.Session.CheckRound()
}

// RequirePromises fails the test if CheckPromises finds a violation.
func (c *Cluster) RequirePromises() check.Counts {
	c.t.Helper()
	recorded, result := c.CheckPromises(c.t.Context())
	if len(result.Violations) > 0 {
		require.NoError(c.t, recorded.Save(filepath.Join(c.GetDataDirectory(), verify.HistoryFileName)))
		for _, violation := range result.Violations {
			c.t.Error(violation)
		}
		c.t.FailNow()
	}
	return result.Counts
}
