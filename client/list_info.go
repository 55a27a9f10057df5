package client

import (
	"context"
	"errors"
	"fmt"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// listInfoKey is the metadata with which a RangeStream requests a listInfo, and in which Levee sends it.
const listInfoKey = "levee-list-info"

// infoOnlyKey is the metadata with which a RangeStream requests nothing but a listInfo, and so is exempt from its tenant's request rate.
const infoOnlyKey = "levee-info-only"

// listInfo is what Levee states before the first chunk of a list. etcd states the position only in the last.
type listInfo struct {
	position Position
	// otherListCount is the number of other RangeStream calls on the member.
	otherListCount int
	// historyID changes if a sole voter may have started from a copy of its disk. It is zero before Levee 0.4.0.
	historyID uint64
}

// checkHistoryID accepts an ID of zero, which is unknown.
func checkHistoryID(previous, current uint64) error {
	if previous != 0 && current != 0 && previous != current {
		return fmt.Errorf("%w: the history ID changed from %x to %x", ErrFullListRequired, previous, current)
	}
	return nil
}

// openRangeStream waits for the response's metadata. The listInfo is nil if the server sends none.
func (c *Client) openRangeStream(ctx context.Context, connection *grpc.ClientConn, request *pb.RangeRequest) (grpc.ClientStream, *listInfo, error) {
	stream, err := pb.NewKVClient(connection).RangeStream(metadata.AppendToOutgoingContext(ctx, listInfoKey, "1"), request, c.getCallOptions()...)
	if err != nil {
		return nil, nil, err
	}
	header, err := stream.Header()
	if err != nil {
		return nil, nil, err
	}
	if header == nil {
		// The call has ended, and only RecvMsg returns its status.
		if err = stream.RecvMsg(new(rawMessage)); err == nil || errors.Is(err, io.EOF) {
			err = fmt.Errorf("%w: a list has no chunk", ErrInvalidResponse)
		}
		return nil, nil, err
	}
	values := header[listInfoKey]
	if len(values) == 0 {
		return stream, nil, nil
	}
	var info listInfo
	const requiredFieldCount = 3
	if fieldCount, err := fmt.Sscanf(values[len(values)-1], "cluster_id=%d revision=%d other_lists=%d history_id=%d",
		&info.position.ClusterID, &info.position.Revision, &info.otherListCount, &info.historyID); fieldCount < requiredFieldCount {
		return nil, nil, fmt.Errorf("%w: metadata %s is %q: %w", ErrInvalidResponse, listInfoKey, values, err)
	}
	return stream, &info, nil
}

// fetchListInfo makes a linearizable read of key. It returns errors.ErrUnsupported if the server is not Levee.
func (c *Client) fetchListInfo(ctx context.Context, connection *grpc.ClientConn, key string) (*listInfo, error) {
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, infoOnlyKey, "1"))
	defer cancel()
	_, info, err := c.openRangeStream(ctx, connection, &pb.RangeRequest{Key: []byte(key), CountOnly: true})
	if err == nil && info == nil || status.Code(err) == codes.Unimplemented {
		return nil, errors.ErrUnsupported
	}
	return info, err
}
