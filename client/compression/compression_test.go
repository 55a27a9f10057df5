package compression

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/experimental"

	"levee.example/levee/internal/server/member/membertest"
)

const keyCount, valueBytes = 3000, 3000

func formatKey(index int) string { return fmt.Sprintf("/fleet/%06d", index) }

func newCompressibleValue(index, generation int) string {
	return strings.Repeat(fmt.Sprintf("%06d:%02d ", index, generation), valueBytes/10)
}

// putValues writes the values that are not empty, and returns the last revision.
func putValues(t *testing.T, writer clientv3.KV, values []string) (revision int64) {
	var operations []clientv3.Op
	for index, value := range values {
		if value != "" {
			operations = append(operations, clientv3.OpPut(formatKey(index), value))
		}
	}
	for batch := range slices.Chunk(operations, 20) {
		response, err := writer.Txn(t.Context()).Then(batch...).Commit()
		require.NoError(t, err)
		revision = response.Header.Revision
	}
	return revision
}

type countingConnection struct {
	net.Conn
	receivedBytes *atomic.Int64
}

func (c countingConnection) Read(buffer []byte) (int, error) {
	sizeBytes, err := c.Conn.Read(buffer)
	c.receivedBytes.Add(int64(sizeBytes))
	return sizeBytes, err
}

// A read returns the keys with indexes in [firstIndex, endIndex) at revision.
type read func(t *testing.T, client *clientv3.Client, firstIndex, endIndex int, revision int64) []*mvccpb.KeyValue

func readStream(t *testing.T, client *clientv3.Client, firstIndex, endIndex int, revision int64) []*mvccpb.KeyValue {
	chunks, err := client.GetStream(t.Context(), formatKey(firstIndex), clientv3.WithRange(formatKey(endIndex)), clientv3.WithRev(revision))
	require.NoError(t, err)
	response, err := clientv3.GetStreamToGetResponse(chunks)
	require.NoError(t, err)
	return response.Kvs
}

func readPages(t *testing.T, client *clientv3.Client, firstIndex, endIndex int, revision int64) (keyValues []*mvccpb.KeyValue) {
	for hasMore := true; hasMore; {
		page, err := client.Get(t.Context(), formatKey(firstIndex+len(keyValues)), clientv3.WithRange(formatKey(endIndex)), clientv3.WithRev(revision), clientv3.WithLimit(1000))
		require.NoError(t, err)
		keyValues, hasMore = append(keyValues, page.Kvs...), page.More
	}
	return keyValues
}

// readEvents requires that each key was written once through revision.
func readEvents(t *testing.T, client *clientv3.Client, firstIndex, endIndex int, _ int64) (keyValues []*mvccpb.KeyValue) {
	for responses := client.Watch(t.Context(), formatKey(firstIndex), clientv3.WithRange(formatKey(endIndex)), clientv3.WithRev(1)); len(keyValues) < endIndex-firstIndex; {
		response := <-responses
		require.NotEmpty(t, response.Events, response.Err())
		for _, event := range response.Events {
			keyValues = append(keyValues, event.Kv)
		}
	}
	return keyValues[:endIndex-firstIndex]
}

// measureRead verifies a read on a new client, and returns its received bytes as a fraction of its values.
func measureRead(t *testing.T, member *membertest.Member, readKeys read, expected []string, revision int64, options ...grpc.CallOption) float64 {
	// Neither end of the range is that of a block.
	const firstIndex, endIndex = 7, keyCount - 7
	var receivedBytes atomic.Int64
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{member.ClientURL}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{
		grpc.WithDefaultCallOptions(options...),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return countingConnection{connection, &receivedBytes}, err
		}),
	}})
	require.NoError(t, err)
	defer func() { _ = client.Close() }()
	keyValues := readKeys(t, client, firstIndex, endIndex, revision)
	require.Equal(t, endIndex-firstIndex, len(keyValues))
	for offset, keyValue := range keyValues {
		require.Equal(t, formatKey(firstIndex+offset), string(keyValue.Key))
		require.True(t, expected[firstIndex+offset] == string(keyValue.Value), "value of key %s at revision %d", keyValue.Key, revision)
	}
	return float64(receivedBytes.Load()) / float64(len(keyValues)*valueBytes)
}

func TestImportCompressesListsAtSeveralRevisions(t *testing.T) {
	t.Parallel()
	member := membertest.StartCluster(t, 1)[0]
	oldValues, updates := make([]string, keyCount), make([]string, keyCount)
	for index := range oldValues {
		oldValues[index] = newCompressibleValue(index, 0)
	}
	newValues := slices.Clone(oldValues)
	for index := 0; index < keyCount; index += 13 {
		updates[index], newValues[index] = newCompressibleValue(index, 1), newCompressibleValue(index, 1)
	}
	oldRevision, newRevision := putValues(t, member.NewClient(), oldValues), putValues(t, member.NewClient(), updates)
	for name, readKeys := range map[string]read{"stream": readStream, "pages": readPages} {
		for revision, expected := range map[int64][]string{oldRevision: oldValues, newRevision: newValues} {
			t.Run(fmt.Sprintf("%s at revision %d", name, revision), func(t *testing.T) {
				t.Parallel()
				require.Less(t, measureRead(t, member, readKeys, expected, revision), 0.3)
			})
		}
	}
	// On a fast path the member may choose either form for such a client.
	t.Run("gzip", func(t *testing.T) {
		for _, readKeys := range []read{readStream, readPages, readEvents} {
			require.Less(t, measureRead(t, member, readKeys, oldValues, oldRevision, grpc.UseCompressor(gzip.Name), experimental.AcceptCompressors(gzip.Name)), 1.15)
		}
	})
}

func TestIncompressibleValuesDoNotGrow(t *testing.T) {
	t.Parallel()
	member := membertest.StartCluster(t, 1)[0]
	values, noise := make([]string, keyCount), rand.NewChaCha8([32]byte{})
	for index := range values {
		value, err := io.ReadAll(io.LimitReader(noise, valueBytes))
		require.NoError(t, err)
		values[index] = string(value)
	}
	revision := putValues(t, member.NewClient(), values)
	for _, readKeys := range []read{readStream, readPages, readEvents} {
		require.Less(t, measureRead(t, member, readKeys, values, revision), 1.15)
	}
}
