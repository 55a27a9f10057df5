package sites

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const keyCount = 100_000

// writeHistory holds what the acknowledged Puts imply for later answers.
type writeHistory struct {
	mutex sync.Mutex
	// expectedRevision is the first revision plus the number of acknowledged Puts.
	expectedRevision int64
	// lastKey was written at lastRevision, which is the highest acknowledged one.
	lastKey      string
	lastRevision int64
}

func (h *writeHistory) recordPut(key string, revision int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.expectedRevision++
	if revision > h.lastRevision {
		h.lastKey, h.lastRevision = key, revision
	}
}

func (h *writeHistory) getLastPut() (key string, revision int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.lastKey, h.lastRevision
}

// startHistory writes the first key.
func (s *session) startHistory(ctx context.Context) error {
	err := s.sendCheckedRequest(ctx, operationPut, s.clients[leaderIndex])
	s.writes.expectedRevision = s.writes.lastRevision
	return err
}

// sendCheckedRequest writes a random value, or reads the last acknowledged write and checks that the answer is not stale.
func (s *session) sendCheckedRequest(ctx context.Context, kind operationKind, client *clientv3.Client) error {
	if kind == operationGet {
		key, revision := s.writes.getLastPut()
		response, err := client.Get(ctx, key)
		if err == nil && (len(response.Kvs) != 1 || response.Kvs[0].ModRevision < revision) {
			return fmt.Errorf("a Get of %q at revision %d misses the acknowledged Put of revision %d", key, response.Header.Revision, revision)
		}
		return err
	}
	// The key numbers are log-uniform, so a few keys are far busier than the rest.
	key, value := fmt.Sprintf("/sites/%06d", int(math.Pow(keyCount, rand.Float64()))), make([]byte, s.ValueSizeBytes)
	_, _ = cryptorand.Read(value) // It never returns an error.
	response, err := client.Put(ctx, key, string(value))
	if err == nil {
		s.writes.recordPut(key, response.Header.Revision)
	}
	return err
}

// checkCluster requires that every member has applied each acknowledged Put once, and that the leader is unchanged. No request may be running.
func (s *session) checkCluster(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for memberIndex, client := range s.clients {
		response, err := client.Get(ctx, s.writes.lastKey)
		if err != nil {
			return err
		}
		if response.Header.Revision != s.writes.expectedRevision {
			return fmt.Errorf("member %d is at revision %d, expected %d", memberIndex, response.Header.Revision, s.writes.expectedRevision)
		}
	}
	leader, err := s.cluster.FindLeader(ctx)
	if err == nil && leader.Index != leaderIndex {
		return fmt.Errorf("member %d is the leader, expected member %d", leader.Index, leaderIndex)
	}
	return err
}
