package follow_test

import (
	"context"
	"io"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/follow"
	"levee.example/levee/internal/write/changes"
)

// clusterPair is a source and a target with one member each.
type clusterPair struct {
	t                          *testing.T
	source, target             *membertest.Member
	sourceClient, targetClient *clientv3.Client
	options                    follow.CutoverOptions
}

// startClusterPair gives flags to both clusters.
func startClusterPair(t *testing.T, flags ...string) *clusterPair {
	return newClusterPair(t, membertest.StartCluster(t, 1, flags...)[0], membertest.StartCluster(t, 1, flags...)[0])
}

func newClusterPair(t *testing.T, source, target *membertest.Member) *clusterPair {
	return &clusterPair{t: t, source: source, target: target, sourceClient: source.NewClient(), targetClient: target.NewClient(), options: newOptions(t, source, target)}
}

// outputHook calls run at each line that matches the regular expression text. The command waits for it.
type outputHook struct {
	io.Writer
	text string
	run  func()
}

func (h outputHook) Write(line []byte) (int, error) {
	if regexp.MustCompile(h.text).Match(line) {
		h.run()
	}
	return h.Writer.Write(line)
}

func (p *clusterPair) getOptionsWithHook(text string, run func()) follow.CutoverOptions {
	options := p.options
	options.Output = outputHook{Writer: options.Output, text: text, run: sync.OnceFunc(run)}
	return options
}

// followUntil runs Follow, and cancels it at the first line that matches text.
func (p *clusterPair) followUntil(text string) {
	ctx, cancel := context.WithCancel(p.t.Context())
	defer cancel()
	_, err := follow.Follow(ctx, p.getOptionsWithHook(text, cancel).Options)
	require.ErrorIs(p.t, err, context.Canceled)
}

func (p *clusterPair) readTargetStatus() changes.Status {
	status, err := sendRequest(p.t, p.targetClient, changes.Request{})
	require.NoError(p.t, err)
	return status
}

func (p *clusterPair) promoteTarget() (output string) {
	var builder strings.Builder
	_, err := follow.ForcePromotion(p.t.Context(), p.options.Target, &builder, nil)
	require.NoError(p.t, err)
	return builder.String()
}

func (p *clusterPair) compactSource(revision int64) {
	_, err := p.sourceClient.Compact(p.t.Context(), revision)
	require.NoError(p.t, err)
}

func listAlarms(t *testing.T, client *clientv3.Client) []*pb.AlarmMember {
	response, err := client.AlarmList(t.Context())
	require.NoError(t, err)
	return response.Alarms
}

func disarmAlarms(t *testing.T, client *clientv3.Client) {
	_, err := client.AlarmDisarm(t.Context(), &clientv3.AlarmMember{})
	require.NoError(t, err)
}

func (p *clusterPair) unfenceSource() {
	require.NoError(p.t, getError(follow.UnfenceCluster(p.t.Context(), p.options.Source, p.t.Output())))
}

// getError drops the response of a call.
func getError[Response any](_ Response, err error) error { return err }
