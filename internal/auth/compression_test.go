package auth_test

import (
	"encoding/binary"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/minio/minlz"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"levee.example/levee/client/compression/masked"
)

// blockRecorder is a grpc.Decompressor that keeps the whole content of each block, including the parts that a message skips.
type blockRecorder struct{ strings.Builder }

func (*blockRecorder) Type() string { return masked.Name }

func (r *blockRecorder) Do(reader io.Reader) ([]byte, error) {
	const literalType, blockType = 0, 1
	message, err := io.ReadAll(reader)
	readInteger := func() uint64 {
		value, sizeBytes := binary.Uvarint(message)
		message = message[sizeBytes:]
		return value
	}
	for readInteger(); len(message) > 0 && err == nil; {
		switch operation := readInteger(); operation & 3 {
		case blockType:
			var block []byte
			block, err = minlz.Decode(nil, message[:operation>>2])
			r.Write(block)
			fallthrough
		case literalType:
			message = message[operation>>2:]
		default:
			readInteger()
		}
	}
	return nil, err
}

func TestSharedCompressedBlocksCarryNoForbiddenKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for _, prefix := range []string{"/a.secret/", "/a/", "/a0secret/"} {
		for batchIndex := range 8 {
			var puts []clientv3.Op
			for index := range 101 {
				puts = append(puts, clientv3.OpPut(fmt.Sprint(prefix, batchIndex, index), strings.Repeat("value", 400)))
			}
			c.requireSuccess(c.root.Txn(c.ctx).Then(puts...).Commit())
		}
	}
	listBlocks := func(user, prefix string) string {
		var blocks blockRecorder
		connection := c.dialMember(c.members[0], grpc.WithDecompressor(&blocks)) //nolint:staticcheck // The replacement changes every client of the process.
		ctx := metadata.AppendToOutgoingContext(c.authenticateUser(c.members[0], user), "grpc-accept-encoding", masked.Name)
		stream, err := pb.NewKVClient(connection).RangeStream(ctx, &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix))})
		for err == nil {
			_, err = stream.Recv()
		}
		require.ErrorIs(t, err, io.EOF)
		return blocks.String()
	}
	require.Positive(t, strings.Count(listBlocks("root", "/")+listBlocks("root", "/"), "secret"))
	received := listBlocks("alice", "/a/")
	require.Positive(t, strings.Count(received, "/a/"))
	require.Zero(t, strings.Count(received, "secret"))
}
