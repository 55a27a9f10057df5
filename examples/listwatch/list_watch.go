package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const minBackoff, maxBackoff = 100 * time.Millisecond, 10 * time.Second

// errWatchClosed stands for an error that clientv3 has dropped, because it was not received within 250 ms.
var errWatchClosed = status.Error(codes.Unavailable, "the watch channel was closed")

type handlers struct {
	// onList replaces everything that the caller knows about the prefix.
	onList func([]*mvccpb.KeyValue)
	// onEvent gets each change after the latest list, once and in order.
	onEvent func(*clientv3.Event)
	onRetry func(error)
}

// listAndWatch follows prefix until ctx ends, or until an error that a retry cannot repair.
func listAndWatch(ctx context.Context, client *clientv3.Client, prefix string, handle handlers) error {
	// revision is the last one that the handlers have processed, or 0 if a list is needed.
	var revision int64
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		var err error
		previousRevision := revision
		if revision == 0 {
			revision, err = listPrefix(ctx, client, prefix, handle)
		}
		if err == nil {
			revision, err = watchPrefix(ctx, client, prefix, revision, handle)
		}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, rpctypes.ErrCompacted):
			revision = 0 // Compaction: the missed events are gone, so list again.
		case !isRetryable(err):
			return err
		case revision > previousRevision:
			// Eviction: resume after revision. The error's last_delivered_revision
			// can be higher, because clientv3 discards the events that it has queued.
			backoff = minBackoff
		}
		handle.onRetry(err)
		// Refusal: wait, with jitter so that the refused clients do not return together.
		select {
		case <-time.After(backoff/2 + rand.N(backoff/2)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// listPrefix returns the revision of the list. The chunks of a list that fails are not a result.
func listPrefix(ctx context.Context, client *clientv3.Client, prefix string, handle handlers) (int64, error) {
	chunks, err := client.GetStream(ctx, prefix, clientv3.WithPrefix())
	if err != nil {
		return 0, err
	}
	response, err := clientv3.GetStreamToGetResponse(chunks)
	if err != nil {
		return 0, err
	}
	handle.onList(response.Kvs)
	return response.Header.Revision, nil
}

// watchPrefix handles the events after revision, and returns the last revision that it has processed.
func watchPrefix(ctx context.Context, client *clientv3.Client, prefix string, revision int64, handle handlers) (int64, error) {
	// WithRequireLeader ends the watch on a member that is cut off from the others.
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	for response := range client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(revision+1), clientv3.WithProgressNotify()) {
		if err := response.Err(); err != nil {
			return revision, err
		}
		// A response has whole revisions, so no revision is left half processed.
		for _, event := range response.Events {
			handle.onEvent(event)
			revision = event.Kv.ModRevision
		}
		// Progress keeps the revision of an idle prefix ahead of compaction.
		if response.IsProgressNotify() {
			revision = max(revision, response.Header.Revision)
		}
	}
	return revision, errWatchClosed
}

// isRetryable reports whether err is an eviction, a refusal or the loss of a member.
func isRetryable(err error) bool {
	code := status.Code(err)
	if etcdError, ok := errors.AsType[rpctypes.EtcdError](err); ok {
		code = etcdError.Code()
	}
	return code == codes.ResourceExhausted || code == codes.Unavailable
}
