package backup_test

import (
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/backup"
	"levee.example/levee/internal/write/changes"
)

// textDetector sets isFound at a write that contains text.
type textDetector struct {
	io.Writer
	text    string
	isFound atomic.Bool
}

func (d *textDetector) Write(line []byte) (int, error) {
	if strings.Contains(string(line), d.text) {
		d.isFound.Store(true)
	}
	return d.Writer.Write(line)
}

// startStandby returns a standby of f.member that has revision 1.
func (f *fixture) startStandby() *membertest.Member {
	standby := membertest.StartCluster(f.t, 1)[0]
	response, err := f.client.Put(f.t.Context(), "key", "")
	require.NoError(f.t, err)
	connection := standby.NewClient().ActiveConnection()
	for _, request := range []changes.Request{
		{Header: changes.Header{Action: changes.StartSession, SourceClusterID: response.Header.ClusterId}},
		{Header: changes.Header{Action: changes.AppendBatch, Session: 1}, Batch: changes.Batch(nil).Append(changes.Change{Kind: changes.EndSnapshot, Revision: 1})},
	} {
		// A new cluster refuses a session until it has format version 4.
		require.Eventually(f.t, func() bool {
			return connection.Invoke(f.t.Context(), changes.FullMethodName, wrapperspb.Bytes(request.AppendTo(nil)), &wrapperspb.BytesValue{}) == nil
		}, waitTimeout, 10*time.Millisecond)
	}
	return standby
}

func TestCommandWaitsForItsSourceAlthoughAStandbyAnswers(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	standby := f.startStandby()
	output := &textDetector{Writer: t.Output(), text: "is its standby"}
	f.options.Output, f.options.Cluster.Endpoints = output, []string{f.member.ClientURL, standby.ClientURL}
	f.startRecording()

	f.member.Stop()
	f.waitUntil(output.isFound.Load)
	f.member.Start()
	f.member.WaitUntilReady()
	f.client = f.member.NewClient()
	revision := f.putKey("later", "")
	f.waitUntilArchived()
	require.Equal(t, revision, f.extractRevision(backup.Point{}))
}

func TestCommandThatStartsOnAStandbyMovesToTheSourceWhenThatReturns(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.options.Cluster.Endpoints = []string{f.member.ClientURL, f.startStandby().ClientURL}
	f.member.Stop()
	f.startRecordingWithoutWaiting()

	f.member.Start()
	f.member.WaitUntilReady()
	f.client = f.member.NewClient()
	revision := f.putKey("later", "")
	f.waitUntilArchived()
	require.Equal(t, revision, f.extractRevision(backup.Point{}))
}
