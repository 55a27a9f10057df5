package follow_test

import (
	"context"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/transfer/follow"
)

func TestKeptSnapshotFinishesAReloadAfterForceNewCluster(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	putKey(t, p.sourceClient, "first")
	p.followUntil("following the source")
	putKey(t, p.sourceClient, "second")
	last := putKey(t, p.sourceClient, "third")
	p.compactSource(last)
	p.followUntil("loading the snapshot")
	p.beginTargetSnapshot()
	p.source.Stop()
	p.target.Stop()
	p.target.Arguments = append(p.target.Arguments, "--force-new-cluster")
	p.target.Start()

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var output strings.Builder
	options := p.options.Options
	options.Output = outputHook{Writer: &output, text: "rename it", run: cancel}
	require.Error(t, getError(follow.Follow(ctx, options)))
	paths := regexp.MustCompile(`(\S+) is the snapshot .* rename it to (\S+),`).FindStringSubmatch(output.String())
	require.NotNil(t, paths, output.String())
	require.NoError(t, os.Rename(paths[1], paths[2]))
	p.followUntil("can be promoted")
	revision, err := follow.ForcePromotion(t.Context(), p.options.Target, t.Output(), nil)
	require.NoError(t, err)
	require.EqualValues(t, last, revision)
}
