package follow_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/follow"
	"levee.example/levee/internal/write/changes"
)

func restartMember(m *membertest.Member) {
	m.Stop()
	m.Start()
}

// startWriter writes new keys to the source until stop, which returns the revision of each acknowledged one.
func (p *clusterPair) startWriter() (stop func() map[string]int64) {
	ctx, cancel := context.WithCancel(p.t.Context())
	revisions := map[string]int64{}
	var writer sync.WaitGroup
	writer.Go(func() {
		for index := 0; wait.SleepFor(ctx, 10*time.Millisecond) == nil; index++ {
			key := fmt.Sprint("written/", index)
			if response, err := pb.NewKVClient(p.sourceClient.ActiveConnection()).Put(ctx, &pb.PutRequest{Key: []byte(key)}); err == nil {
				revisions[key] = response.Header.Revision
			}
		}
	})
	return func() map[string]int64 {
		cancel()
		writer.Wait()
		return revisions
	}
}

// The cutover is paused at each step while the fault occurs. It is then repeated, beside a writer that knows only the source.
func TestCutoverLosesNoWriteAfterAFaultAtEachStep(t *testing.T) {
	t.Parallel()
	for faultName, injectFault := range map[string]func(p *clusterPair, cancelCutover func()){
		"signal":         func(_ *clusterPair, cancelCutover func()) { cancelCutover() },
		"source restart": func(p *clusterPair, _ func()) { restartMember(p.source) },
		"target restart": func(p *clusterPair, _ func()) { restartMember(p.target) },
		"abort": func(p *clusterPair, _ func()) {
			require.NoError(p.t, follow.AbortCutover(p.t.Context(), p.options.Options))
		},
		"new follower": func(p *clusterPair, _ func()) { p.followUntil("following the source|waiting, because") },
	} {
		for _, step := range []string{"fencing the source", "copying the last changes", "stopping the source", "promoting the target"} {
			t.Run(faultName+" while "+step, func(t *testing.T) {
				t.Parallel()
				p := startClusterPair(t)
				p.options.StopSource = func(context.Context) error { return nil }
				putKey(t, p.sourceClient, "written/first")
				stopWriter := p.startWriter()
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				_, err := follow.CutOver(ctx, p.getOptionsWithHook(step, func() { injectFault(p, cancel) }))
				t.Log(err)
				if err != nil {
					require.NotEqual(t, changes.Promoted, p.readTargetStatus().Phase)
					require.NoError(t, getError(follow.CutOver(t.Context(), p.options)))
				}
				require.NotEmpty(t, listAlarms(t, p.sourceClient))

				expected, actual := stopWriter(), map[string]int64{}
				response, err := p.targetClient.Get(t.Context(), "written/", clientv3.WithPrefix())
				require.NoError(t, err)
				for _, keyValue := range response.Kvs {
					actual[string(keyValue.Key)] = keyValue.ModRevision
				}
				require.Subset(t, actual, expected)
			})
		}
	}
}
