package scan

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/storage/mvcc"
)

func TestListsThatBypassTheCacheReportTheirRevision(t *testing.T) {
	for name, configure := range map[string]func(*pb.RangeRequest){
		"keys only":  func(request *pb.RangeRequest) { request.KeysOnly = true },
		"descending": func(request *pb.RangeRequest) { request.SortOrder = pb.RangeRequest_DESCEND },
		"filtered":   func(request *pb.RangeRequest) { request.MinModRevision = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newListFixture(t, fixtureOptions{})
			revision, _ := f.Store.GetRevisions()
			getListedRevision := func() mvcc.Revision {
				listed, _ := f.scanner.GetOldestListedRevision()
				return listed
			}
			request := newListRequest()
			configure(request)

			if !request.KeysOnly {
				var revisionAtLastRead mvcc.Revision
				f.beforeReadValues = func() error {
					revisionAtLastRead = getListedRevision()
					return nil
				}
				_, err := f.readAndVerify(f.newStream(), request, true)
				require.NoError(t, err)
				require.Equal(t, revision, revisionAtLastRead)
				require.Zero(t, getListedRevision())
			}

			request.Revision, request.Limit = int64(revision), listKeyCount-1
			page, err := f.readAndVerify(f.newStream(), request, false)
			require.NoError(t, err)
			require.Equal(t, revision, getListedRevision())
			if lastKey := page.Kvs[len(page.Kvs)-1].Key; request.SortOrder == pb.RangeRequest_DESCEND {
				request.RangeEnd = lastKey
			} else {
				request.Key = mvcc.GetSuccessorKey(lastKey)
			}
			_, err = f.readAndVerify(f.newStream(), request, false)
			require.NoError(t, err)
			require.Zero(t, getListedRevision())
		})
	}
}
