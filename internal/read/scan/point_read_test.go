package scan

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestSingleKeyWaitsForNoShortRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, fixtureOptions{})
		f.putKeys(rand.New(rand.NewPCG(1, 1)), 0, 10, 100)
		released := make(chan struct{})
		f.beforeReadValues = func() error { <-released; return nil }
		var calls sync.WaitGroup
		var finishedCount atomic.Int64
		startRead := func(request *pb.RangeRequest) {
			calls.Go(func() {
				_, err := f.readAndVerify(f.newStream(), request, false)
				assert.NoError(t, err)
				finishedCount.Add(1)
			})
			synctest.Wait()
		}
		for range 20 {
			startRead(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
		}
		startRead(&pb.RangeRequest{Key: []byte("absent"), CountOnly: true})
		assert.EqualValues(t, 1, finishedCount.Load())
		close(released)
		calls.Wait()
	})
}
