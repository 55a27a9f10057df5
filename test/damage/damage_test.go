// Package damage checks on member processes that one bad disk reaches no other member, backup or answer.
package damage

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/storage/integrity/damagetest"
	"levee.example/levee/internal/tools/localcluster"
	"levee.example/levee/internal/transfer/snapshot"
)

var seedCount = flag.Int("seeds", 1, "number of seeds; 8 consecutive ones apply each kind of damage to each kind of file, running and stopped")

const requestTimeout = 5 * time.Second

func TestMain(m *testing.M) { os.Exit(verifytest.RunTests(m)) }

func TestDamageStaysOnItsMember(t *testing.T) {
	targets := append(slices.Clone(damagetest.GenerationTargets), damagetest.Target{Name: "identity", Pattern: "identity", Kinds: damagetest.AllKinds})
	for seed := range *seedCount {
		for index, target := range targets {
			kind, isRunning := target.Kinds[(seed+index)/2%len(target.Kinds)], (seed+index)%2 == 1
			t.Run(fmt.Sprintf("%s,%s,isRunning=%t,seed=%d", target.Name, kind, isRunning, seed), func(t *testing.T) {
				t.Parallel()
				runScenario(t, isRunning, func(directory string) {
					damagetest.DamageFile(t, rand.New(rand.NewPCG(xxhash.Sum64String(t.Name()), 0)), directory, target.Pattern, kind)
				})
			})
		}
	}
}

// scenario holds the acknowledged keys and values at each revision.
type scenario struct {
	t              *testing.T
	ctx            context.Context
	expectedStates map[int64]map[string]string
}

func runScenario(t *testing.T, isRunning bool, damage func(directory string)) {
	s := &scenario{t: t, ctx: verifytest.NewContext(t), expectedStates: map[int64]map[string]string{}}
	directory, command := t.TempDir(), verifytest.GetServerCommand(t)
	cluster, err := localcluster.Start(s.ctx, localcluster.Options{
		Command: command, MemberCount: 3, DataDirectory: directory,
		ExtraArguments: []string{"--memory-budget=256MiB", "--log-segment-size=64KiB", "--log-retention-limit=64KiB", "--witness-directory=" + filepath.Join(directory, "witness")},
	})
	require.NoError(t, err)
	members := cluster.GetMembers()
	defer func() {
		for _, member := range members {
			if t.Failed() {
				t.Logf("log of %s:\n%s", member.Name, member.ReadLogTail())
			}
		}
		require.NoError(t, cluster.Close())
	}()
	damaged, lagging := members[0], members[2]
	require.NoError(t, lagging.Stop(s.ctx))
	s.waitUntil("the first member leads", func(ctx context.Context) error { return cluster.MoveLeader(ctx, damaged) })
	s.writeHistory(members[:2])

	if !isRunning {
		require.NoError(t, damaged.Stop(s.ctx))
	}
	damage(damaged.DataDirectory)
	if !isRunning {
		require.NoError(t, damaged.Start())
		// A member that has noticed the damage waits for the lagging one, and cannot lead.
		_ = s.runWithTimeout(func(ctx context.Context) error {
			return errors.Join(damaged.WaitUntilReady(ctx), cluster.MoveLeader(ctx, damaged))
		})
	}
	backupPath := filepath.Join(directory, "backup.db")
	output, saveError := exec.CommandContext(s.ctx, command[0], "snapshot", "save", backupPath, "--endpoints", damaged.ClientURL).CombinedOutput()
	t.Logf("snapshot save: %s", output)

	require.NoError(t, lagging.Start())
	for _, member := range slices.Backward(members) {
		s.waitUntil(member.Name+" serves the history", func(ctx context.Context) error {
			if !damaged.IsRunning() {
				require.NoError(t, damaged.Start())
			}
			return s.compareHistory(ctx, member.ClientURL)
		})
	}
	laggingLog, err := os.ReadFile(lagging.LogPath)
	require.NoError(t, err)
	require.Contains(t, string(laggingLog), "installed a snapshot")
	for _, member := range members[1:] {
		quarantinedPaths, err := filepath.Glob(filepath.Join(member.DataDirectory, "corrupt-*"))
		require.NoError(t, err)
		require.Empty(t, quarantinedPaths)
	}
	if saveError != nil {
		require.NoFileExists(t, backupPath)
		return
	}
	restored := membertest.StartRestoredCluster(t, 1, snapshot.RestoreOptions{SnapshotPath: backupPath, Member: consensus.RestoreOptions{KeepsRevisions: true}})[0]
	require.NoError(t, s.compareHistory(s.ctx, restored.ClientURL))
}

func (s *scenario) runWithTimeout(run func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(s.ctx, requestTimeout)
	defer cancel()
	return run(ctx)
}

func (s *scenario) waitUntil(description string, check func(context.Context) error) {
	for err := s.runWithTimeout(check); err != nil; err = s.runWithTimeout(check) {
		require.NoError(s.t, s.ctx.Err(), "wait until %s: %v", description, err)
		time.Sleep(50 * time.Millisecond)
	}
}

func (s *scenario) newClient(url string) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{url}, Logger: zap.NewNop()})
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = client.Close() })
	return client
}

// writeHistory leaves values that only runs hold and others that only the log holds. Afterwards no log of members starts at the first entry.
func (s *scenario) writeHistory(members []*localcluster.Member) {
	client, random, state := s.newClient(members[0].ClientURL), rand.NewChaCha8([32]byte{}), map[string]string{}
	putKeys := func(prefix string) (revision int64) {
		var puts []clientv3.Op
		for number := range 100 {
			key, value := fmt.Sprintf("%s/%03d", prefix, number), make([]byte, 700)
			_, _ = random.Read(value) // It never fails.
			puts, state[key] = append(puts, clientv3.OpPut(key, string(value))), string(value)
		}
		s.waitUntil("a transaction commits", func(ctx context.Context) error {
			response, err := client.Txn(ctx).Then(puts...).Commit()
			if err == nil {
				revision = response.Header.Revision
			}
			return err
		})
		return revision
	}
	flushStores := func() {
		for _, member := range members {
			_, err := client.Defragment(s.ctx, member.ClientURL)
			require.NoError(s.t, err)
		}
	}
	putKeys("a")
	putKeys("b")
	putKeys("c")
	flushStores()
	for range 3 {
		revision := putKeys("d")
		s.expectedStates[revision] = maps.Clone(state)
	}
	flushStores()
	for _, member := range members {
		s.waitUntil("the second segment is deleted", func(context.Context) error {
			if _, err := os.Stat(filepath.Join(member.DataDirectory, "generation-1", "log", "0000000002.log")); !errors.Is(err, os.ErrNotExist) {
				return cmp.Or(err, os.ErrExist)
			}
			return nil
		})
	}
}

// compareHistory returns the error of a read. A wrong answer fails the test.
func (s *scenario) compareHistory(ctx context.Context, url string) error {
	client := s.newClient(url)
	for revision, expected := range s.expectedStates {
		response, err := client.Get(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(revision))
		if err != nil {
			return err
		}
		actual := map[string]string{}
		for _, keyValue := range response.Kvs {
			actual[string(keyValue.Key)] = string(keyValue.Value)
		}
		require.True(s.t, maps.Equal(expected, actual), "%s has answered wrongly at revision %d", url, revision)
	}
	return nil
}
