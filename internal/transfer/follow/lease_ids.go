package follow

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/storage/mvcc"
)

// leaseListFragmentBytes is the size of the part of a LeaseLeasesResponse that is decoded at a time.
const leaseListFragmentBytes = 64 << 10

// leaseIDResponse is a LeaseLeasesResponse with 8 bytes for each lease instead of 72.
type leaseIDResponse struct {
	header *pb.ResponseHeader
	ids    []mvcc.LeaseID
}

// GetHeader lets checkUnaryResponse compare the cluster ID.
func (r *leaseIDResponse) GetHeader() *pb.ResponseHeader { return r.header }

// decodeMessage relies on each sequence of a message's fields being a message.
func (r *leaseIDResponse) decodeMessage(encoded []byte) error {
	*r = leaseIDResponse{}
	var fragment pb.LeaseLeasesResponse
	for len(encoded) > 0 {
		sizeBytes := 0
		for sizeBytes < min(len(encoded), leaseListFragmentBytes) {
			_, _, fieldBytes := protowire.ConsumeField(encoded[sizeBytes:])
			if fieldBytes < 0 {
				return protowire.ParseError(fieldBytes)
			}
			sizeBytes += fieldBytes
		}
		if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(encoded[:sizeBytes], &fragment); err != nil {
			return err
		}
		for _, lease := range fragment.Leases {
			r.ids = append(r.ids, mvcc.LeaseID(lease.ID))
		}
		r.header, fragment.Leases, encoded = fragment.Header, fragment.Leases[:0], encoded[sizeBytes:]
	}
	return nil
}

// leaseIDCodec receives each message into a *leaseIDResponse.
type leaseIDCodec struct{ encoding.CodecV2 }

// Name is empty, so that the request has the default content type.
func (leaseIDCodec) Name() string { return "" }

func (leaseIDCodec) Unmarshal(data mem.BufferSlice, message any) error {
	return message.(*leaseIDResponse).decodeMessage(data.Materialize())
}

// listLeaseIDs is listLeases without the decoded response.
func (c *connection) listLeaseIDs(ctx context.Context) ([]mvcc.LeaseID, error) {
	return callUnary(ctx, c, func(ctx context.Context, member *grpc.ClientConn) ([]mvcc.LeaseID, error) {
		if _, err := readHeader(ctx, member, 0); err != nil {
			return nil, err
		}
		response, codec := &leaseIDResponse{}, leaseIDCodec{encoding.GetCodecV2(protocodec.Name)}
		err := member.Invoke(ctx, pb.Lease_LeaseLeases_FullMethodName, &pb.LeaseLeasesRequest{}, response, grpc.StaticMethod(), grpc.ForceCodecV2(codec))
		if err != nil {
			return nil, err
		}
		return response.ids, nil
	})
}
