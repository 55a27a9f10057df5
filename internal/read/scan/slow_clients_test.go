package scan

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
)

func TestSlowClientsDelayNoShortListAndNoLaterPage(t *testing.T) {
	t.Parallel()
	const (
		slowClientCount = 300
		// A slow client accepts one chunk in half of blockedTimeout.
		slowNanosecondsPerByte      = float64(blockedTimeout / 2 / maxChunkSizeBytes)
		shortKeyCount, longKeyCount = 8 << 20 / bytesPerKey, 20 << 20 / bytesPerKey
	)
	for name, test := range map[string]struct {
		keyCount               int
		areSlowListsInPages    bool
		pageKeyCount, revision int64
	}{
		"short list beside short lists": {keyCount: shortKeyCount},
		"first page beside short pages": {keyCount: shortKeyCount, areSlowListsInPages: true, pageKeyCount: 32},
		"later page beside long lists":  {keyCount: longKeyCount, pageKeyCount: 32, revision: 2},
		"later page beside long pages":  {keyCount: longKeyCount, areSlowListsInPages: true, pageKeyCount: 32, revision: 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSimulation(t, simulatedStorm{pageBytes: 6 << 20})
				var slowLists sync.WaitGroup
				defer slowLists.Wait()
				for index := range slowClientCount {
					slowLists.Go(func() {
						client := &simulatedClient{id: budget.ClientID(index + 1), cpu: s.clientCPU, idleNanosecondsPerByte: slowNanosecondsPerByte}
						_, err := s.listRange(client, 0, 0, test.keyCount, test.areSlowListsInPages)
						assert.NoError(t, err)
					})
				}
				time.Sleep(3 * time.Second)
				member, startTime := s.members[0], time.Now()
				request := &pb.RangeRequest{Key: encodeKey(0), RangeEnd: encodeKey(test.keyCount), Limit: test.pageKeyCount, Revision: test.revision}
				client := &simulatedClient{cpu: s.clientCPU, memberCPU: member.cpu}
				require.NoError(t, member.scanner.SendRange(client, request, func(mvcc.Revision) *pb.ResponseHeader { return &pb.ResponseHeader{} }))
				require.Less(t, time.Since(startTime), blockedTimeout/2)
			})
		})
	}
}
