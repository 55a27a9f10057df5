package follow

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/changes"
	"levee.example/levee/internal/transfer/snapshot/etcdfile"
)

const (
	// diskProbeTimeout limits the wait for the members of the target that are not in use.
	diskProbeTimeout = 2 * time.Second
	// diskMarginBytes is the free space that a member needs to accept Puts. It is smaller on a small file system. See docs/space.md.
	diskMarginBytes = 320 << 20
	// maxDiskBytesPerFileByte bounds the ratio of the sum of estimateDiskBytes to the size of a snapshot file.
	maxDiskBytesPerFileByte = 8
)

// estimateDiskBytes returns what an event takes in the log, the index and the reserve, if no key compresses. See docs/space.md.
func estimateDiskBytes(key []byte, lease mvcc.LeaseID, encodedValueBytes int) int64 {
	// The index rows of a version are about as large as those of its tombstone.
	indexBytes := mvcc.GetDeletionSizeBytes(key, lease)
	reserveBytes := indexBytes
	if lease == mvcc.NoLease {
		reserveBytes /= 8
	}
	return int64(len(key)+encodedValueBytes+quotaOverheadBytes) + indexBytes + reserveBytes
}

// checkReloadDisk returns an error unless deletionBytes and the events of file that the target lacks fit beside the target's data.
// The space of the replaced versions does not count, because a member frees it in the background, and can raise NOSPACE before.
func (c *copier) checkReloadDisk(ctx context.Context, file snapshotFile, deletionBytes int64) error {
	if c.status.Phase == changes.Loading {
		return nil // The target has no complete revision that a refusal would keep.
	}
	smallest, err := c.target.findSmallestDisk(ctx)
	if err != nil {
		return err
	}
	if info, err := os.Stat(file.path); err != nil || deletionBytes+maxDiskBytesPerFileByte*info.Size() <= smallest.availableBytes {
		return err
	}
	var encoded []byte
	neededBytes := deletionBytes
	err = file.VisitEvents(func(event etcdfile.Event) error {
		if event.Sequence.Revision > c.lastRevision {
			encoded = mvcc.EncodeValue(encoded[:0], event.KeyValue.Value)
			neededBytes += estimateDiskBytes(event.KeyValue.Key, mvcc.LeaseID(event.KeyValue.Lease), len(encoded))
		}
		return context.Cause(ctx)
	})
	if err == nil && neededBytes > smallest.availableBytes {
		err = fmt.Errorf("database space exceeded: the reload needs up to %s of disk space, and the member at %s has %s available; the target stays at revision %d: add disk space, or start again with a new target",
			humanize.IBytes(uint64(neededBytes)), smallest.endpoint, humanize.IBytes(uint64(smallest.availableBytes)), c.lastRevision)
	}
	return err
}

type memberDisk struct {
	endpoint       string
	availableBytes int64
}

// findSmallestDisk waits for one member, and skips the others unless they answer within diskProbeTimeout.
func (c *connection) findSmallestDisk(ctx context.Context) (memberDisk, error) {
	first, err := callUnary(ctx, c, c.readMemberDisk)
	if err != nil {
		return memberDisk{}, err
	}
	ctx, cancel := context.WithTimeout(c.addRoleMetadata(ctx), diskProbeTimeout)
	defer cancel()
	disks := slices.Repeat([]memberDisk{first}, len(c.clients))
	var probes sync.WaitGroup
	for index, client := range c.clients {
		probes.Go(func() {
			_ = c.runAttempt(ctx, client.ActiveConnection(), false, func(ctx context.Context, member *grpc.ClientConn) error {
				disk, err := c.readMemberDisk(ctx, member)
				if err == nil {
					disks[index] = disk
				}
				return err
			})
		})
	}
	probes.Wait()
	return slices.MinFunc(disks, func(a, b memberDisk) int { return cmp.Compare(a.availableBytes, b.availableBytes) }), nil
}

func (c *connection) readMemberDisk(ctx context.Context, member *grpc.ClientConn) (memberDisk, error) {
	// The response below has no cluster ID.
	if _, err := readHeader(ctx, member, 0); err != nil {
		return memberDisk{}, err
	}
	request, response := changes.Request{Header: changes.Header{Action: changes.ReadDiskSpace}}, &wrapperspb.Int64Value{}
	err := member.Invoke(ctx, changes.FullMethodName, wrapperspb.Bytes(request.AppendTo(nil)), response)
	if status.Code(err) == codes.InvalidArgument {
		var usage *pb.StatusResponse
		usage, err = pb.NewMaintenanceClient(member).Status(ctx, &pb.StatusRequest{})
		response.Value = estimateAvailableBytes(usage)
	}
	index := slices.IndexFunc(c.clients, func(client *clientv3.Client) bool { return client.ActiveConnection() == member })
	return memberDisk{endpoint: c.Endpoints[index], availableBytes: response.Value}, err
}

// estimateAvailableBytes replaces changes.ReadDiskSpace for a member of release 0.4.0.
func estimateAvailableBytes(usage *pb.StatusResponse) int64 {
	// A member with a quota reports one size, and nothing about its disk.
	if usage.GetDbSize() == usage.GetDbSizeInUse() {
		return math.MaxInt64
	}
	return max(usage.DbSizeQuota-usage.DbSize-min(diskMarginBytes, usage.DbSizeQuota/4), 0)
}
