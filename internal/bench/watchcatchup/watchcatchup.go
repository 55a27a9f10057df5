// Package watchcatchup measures how fast one member serves watches that start at an old revision. It verifies every event and every listed key.
package watchcatchup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"levee.example/levee/internal/bench/workload"
	"levee.example/levee/internal/tools/localcluster"
)

// At scale 1, the member holds a quarter of the storm `fleet`, and five minutes of that quarter's writes.
const (
	objectCount       = 2_500_000
	historyEventCount = 3_750_000
	windowBytes       = 1 << 20
)

// Options configures Run.
type Options struct {
	// Command is the server's executable and its leading arguments.
	Command          []string
	MemoryLimitBytes int64
	Seed             uint64
	// Scale multiplies the numbers of objects and of events.
	Scale float64
	// RowNames is a subset of ListRowNames.
	RowNames []string
	// RowTimeout ends a row whose watches are not current yet.
	RowTimeout time.Duration
	// RestartsMember restarts the member between the writes and the first row.
	RestartsMember bool
	// OnLoad and OnResult receive the cost of the history's writes, and the result of each row.
	OnLoad   func(LoadResult)
	OnResult func(Result)
}

// session is one member with its history.
type session struct {
	options  Options
	member   *localcluster.Member
	traffic  workload.Traffic
	keyspace workload.Keyspace
	// journal has every acknowledged change in revision order. The history begins after loadRevision.
	journal      []change
	loadRevision int64
}

// Run starts a member in a temporary directory, writes the objects and the history, and measures the rows.
func Run(ctx context.Context, options Options) (err error) {
	var selected []row
	for _, name := range options.RowNames {
		index := slices.Index(ListRowNames(), name)
		if index < 0 {
			return fmt.Errorf("unknown row %q, expected one of %q", name, ListRowNames())
		}
		selected = append(selected, listRows()[index])
	}
	s := &session{options: options, traffic: workload.NewDefaultTraffic(options.Seed)}
	s.traffic.ObjectCount, s.traffic.ObjectPrefixCount, s.traffic.HeartbeatFraction = workload.ScaleCount(objectCount, options.Scale), 10, 0.9
	if err := s.traffic.Validate(); err != nil {
		return fmt.Errorf("scale %g: %w", options.Scale, err)
	}
	s.keyspace = s.traffic.GetKeyspace()
	cluster, err := localcluster.Start(ctx, localcluster.Options{Command: options.Command, MemberCount: 1, MemoryLimitBytes: options.MemoryLimitBytes})
	if err != nil {
		return err
	}
	s.member = cluster.GetMembers()[0]
	defer func() { err = errors.Join(err, s.member.GetExitError(), cluster.Close()) }()
	if err := s.writeData(ctx); err != nil {
		return fmt.Errorf("write the data: %w", err)
	}
	if options.RestartsMember {
		if err := errors.Join(s.member.Stop(ctx), s.member.Start(), s.member.WaitUntilReady(ctx)); err != nil {
			return fmt.Errorf("restart the member: %w", err)
		}
	}
	for _, r := range selected {
		result, err := s.measureRow(ctx, r)
		if err != nil {
			return fmt.Errorf("row %s: %w", r.name, err)
		}
		options.OnResult(result)
	}
	return nil
}

// dialMember returns a connection that the caller closes.
func (s *session) dialMember() (*grpc.ClientConn, error) {
	return grpc.NewClient(s.member.ClientURL[len("http://"):], grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithInitialWindowSize(windowBytes), grpc.WithInitialConnWindowSize(windowBytes), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<31-1)))
}

// evictPageCache writes and then drops the cached pages of the member's files, as the lists of a storm would.
func (s *session) evictPageCache() error {
	return filepath.WalkDir(s.member.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var file *os.File
			if file, err = os.Open(path); err == nil {
				err = errors.Join(file.Sync(), dropCleanPages(file), file.Close())
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // The member deletes files during the walk.
		}
		return err
	})
}
