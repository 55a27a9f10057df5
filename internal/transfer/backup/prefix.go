package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot"
)

const (
	// A transaction stays below the default --max-txn-ops, and exceeds maxTxnBytes only if it has one key.
	maxTxnOperationCount = 64
	maxTxnBytes          = 256 << 10
	// pageKeyCount limits the keys of one read of the cluster, each of which can have a large value.
	pageKeyCount   = 64
	requestTimeout = 30 * time.Second
)

// PrefixOptions configures RestorePrefix.
type PrefixOptions struct {
	Client *clientv3.Client
	// BackupPath is a Levee backup. A Revision of zero selects its last.
	BackupPath string
	Revision   mvcc.Revision
	Prefix     string
	// KeepsNewKeys keeps the keys that the backup lacks. IsDryRun only counts.
	KeepsNewKeys, IsDryRun bool
	ReportProgress         snapshot.ProgressFunc
}

// PrefixResult counts the keys of a prefix by what RestorePrefix did with them.
type PrefixResult struct {
	Revision                               mvcc.Revision
	WrittenCount, DeletedCount, EqualCount int64
}

// RestorePrefix makes a prefix in a running cluster equal to that in a backup, by new writes in several transactions.
// It verifies the whole backup before the first one. After a failure, it can be repeated.
func RestorePrefix(ctx context.Context, options PrefixOptions) (PrefixResult, error) {
	if options.Prefix == "" {
		return PrefixResult{}, errors.New("--prefix must not be empty")
	}
	rangeEnd := clientv3.GetPrefixRangeEnd(options.Prefix)
	r := &prefixRestorer{PrefixOptions: options, rangeEnd: rangeEnd, nextKey: []byte(options.Prefix), grantedIDs: map[mvcc.LeaseID]bool{mvcc.NoLease: true}}
	err := snapshot.ReadContents(ctx, options.BackupPath, options.Revision, options.ReportProgress, func(contents snapshot.Contents) (err error) {
		r.result.Revision = contents.Revision
		if r.leaseTTLSeconds, err = contents.ReadLeaseTTLs(); err != nil {
			return err
		}
		if err := r.restoreKeys(ctx, contents); err != nil && r.hasWritten {
			return fmt.Errorf("%w; a part of the prefix may be restored, so run the command again", err)
		} else if err != nil {
			return err
		}
		return nil
	})
	return r.result, err
}

// prefixRestorer merges the keys of the backup with those of the cluster.
type prefixRestorer struct {
	PrefixOptions
	rangeEnd string
	result   PrefixResult
	// page is the cluster's unvisited keys before nextKey. nextKey is nil after the last page.
	page    []*mvccpb.KeyValue
	nextKey []byte

	leaseTTLSeconds map[mvcc.LeaseID]int64
	grantedIDs      map[mvcc.LeaseID]bool
	operations      []clientv3.Op
	operationBytes  int
	hasWritten      bool
	// allowsGrowth is false in the first pass, which skips the Puts that need more space, and sets hasSkippedPut.
	allowsGrowth, hasSkippedPut bool
}

// restoreKeys frees space before it takes any, so a quota that allows the result also allows every step.
func (r *prefixRestorer) restoreKeys(ctx context.Context, contents snapshot.Contents) error {
	if err := r.mergeKeys(ctx, contents); err != nil || !r.hasSkippedPut || r.IsDryRun {
		return err
	}
	result := r.result
	r.nextKey, r.allowsGrowth = []byte(r.Prefix), true
	err := r.mergeKeys(ctx, contents)
	r.result = result
	return err
}

func (r *prefixRestorer) mergeKeys(ctx context.Context, contents snapshot.Contents) error {
	err := contents.VisitKeys(ctx, mvcc.NewKeyRange([]byte(r.Prefix), []byte(r.rangeEnd)), func(keyValues []*mvccpb.KeyValue) error {
		for _, expected := range keyValues {
			if err := r.restoreKey(ctx, expected); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	// A mistyped prefix or revision must not delete everything below it.
	if r.result.WrittenCount+r.result.EqualCount == 0 {
		return fmt.Errorf("the backup has no key with prefix %q at revision %d", r.Prefix, contents.Revision)
	}
	if _, err := r.advanceTo(ctx, nil); err != nil {
		return err
	}
	return r.commitOperations(ctx)
}

func (r *prefixRestorer) restoreKey(ctx context.Context, expected *mvccpb.KeyValue) error {
	actual, err := r.advanceTo(ctx, expected.Key)
	if err != nil {
		return err
	} else if actual != nil && actual.Lease == expected.Lease && bytes.Equal(actual.Value, expected.Value) {
		r.result.EqualCount++
		return nil
	}
	if r.result.WrittenCount++; !r.allowsGrowth && (actual == nil || len(actual.Value) < len(expected.Value)) {
		r.hasSkippedPut = true
		return nil
	}
	return r.addOperation(ctx, clientv3.OpPut(string(expected.Key), string(expected.Value), clientv3.WithLease(clientv3.LeaseID(expected.Lease))), mvcc.LeaseID(expected.Lease))
}

// advanceTo deletes the cluster's unvisited keys before key, and returns key if it exists there. A nil key is the end of the prefix.
func (r *prefixRestorer) advanceTo(ctx context.Context, key []byte) (*mvccpb.KeyValue, error) {
	for {
		if len(r.page) == 0 && r.nextKey != nil {
			if err := r.readPage(ctx); err != nil {
				return nil, err
			}
		}
		if len(r.page) == 0 || key != nil && bytes.Compare(r.page[0].Key, key) > 0 {
			return nil, nil
		}
		actual := r.page[0]
		if r.page = r.page[1:]; bytes.Equal(actual.Key, key) {
			return actual, nil
		} else if r.KeepsNewKeys {
			continue
		}
		r.result.DeletedCount++
		if err := r.addOperation(ctx, clientv3.OpDelete(string(actual.Key)), mvcc.NoLease); err != nil {
			return nil, err
		}
	}
}

// readPage never returns a key that r has written, because those are below nextKey.
func (r *prefixRestorer) readPage(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := r.Client.Get(ctx, string(r.nextKey), clientv3.WithRange(r.rangeEnd), clientv3.WithLimit(pageKeyCount))
	if err != nil {
		return fmt.Errorf("read the cluster's keys from %q: %w", r.nextKey, err)
	}
	if r.page, r.nextKey = response.Kvs, nil; response.More {
		r.nextKey = mvcc.GetSuccessorKey(r.page[len(r.page)-1].Key)
	}
	return nil
}

func (r *prefixRestorer) addOperation(ctx context.Context, operation clientv3.Op, lease mvcc.LeaseID) error {
	if r.IsDryRun {
		return nil
	}
	sizeBytes := len(operation.KeyBytes()) + len(operation.ValueBytes())
	if len(r.operations) == maxTxnOperationCount || r.operationBytes+sizeBytes > maxTxnBytes {
		if err := r.commitOperations(ctx); err != nil {
			return err
		}
	}
	r.operations, r.operationBytes = append(r.operations, operation), r.operationBytes+sizeBytes
	return r.grantLease(ctx, lease)
}

// grantLease creates the lease id unless it exists, so that its keys expire again.
func (r *prefixRestorer) grantLease(ctx context.Context, id mvcc.LeaseID) error {
	if r.grantedIDs[id] {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	r.grantedIDs[id] = true
	request := &pb.LeaseGrantRequest{ID: int64(id), TTL: cmp.Or(r.leaseTTLSeconds[id], snapshot.UnknownLeaseTTLSeconds)}
	if _, err := clientv3.RetryLeaseClient(r.Client).LeaseGrant(ctx, request); err != nil && !errors.Is(err, rpctypes.ErrGRPCLeaseExist) {
		return fmt.Errorf("grant lease %x: %w", id, err)
	}
	return nil
}

func (r *prefixRestorer) commitOperations(ctx context.Context) error {
	if len(r.operations) == 0 {
		return nil
	}
	r.hasWritten = true
	if err := r.commitInParts(ctx, r.operations); err != nil {
		return err
	}
	// A lease can expire before its next key.
	r.operations, r.operationBytes, r.grantedIDs = nil, 0, map[mvcc.LeaseID]bool{mvcc.NoLease: true}
	return nil
}

// commitInParts halves a transaction that exceeds the cluster's --max-txn-ops or --max-request-bytes.
func (r *prefixRestorer) commitInParts(ctx context.Context, operations []clientv3.Op) error {
	requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	// A transaction around the largest Put exceeds --max-request-bytes.
	request := operations[0]
	if len(operations) > 1 {
		request = clientv3.OpTxn(nil, operations, nil)
	}
	_, err := r.Client.Do(requestContext, request)
	isTooLarge := errors.Is(err, rpctypes.ErrTooManyOps) || errors.Is(err, rpctypes.ErrRequestTooLarge)
	if middle := len(operations) / 2; isTooLarge && middle > 0 {
		if err := r.commitInParts(ctx, operations[:middle]); err != nil {
			return err
		}
		return r.commitInParts(ctx, operations[middle:])
	} else if err != nil {
		return fmt.Errorf("write %d keys from %q on: %w", len(operations), operations[0].KeyBytes(), err)
	}
	return nil
}
