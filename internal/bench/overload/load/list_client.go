package load

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

const (
	messageHeaderBytes = 5
	// Field numbers of etcd's RangeResponse.
	headerField    = 1
	keyValuesField = 2
	moreField      = 3
	countField     = 4
)

// listMethod is an RPC that returns a range.
type listMethod struct {
	name string
	// path holds the field numbers that lead from a response message to its RangeResponse.
	path []protowire.Number
}

var (
	rangeMethod  = listMethod{name: pb.KV_Range_FullMethodName}
	streamMethod = listMethod{pb.KV_RangeStream_FullMethodName, []protowire.Number{1}}
	txnMethod    = listMethod{pb.KV_Txn_FullMethodName, []protowire.Number{3, 1}}
)

func encodeMessage(message proto.Message) []byte {
	encoded, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, messageHeaderBytes), message)
	if err != nil {
		panic(fmt.Sprintf("marshal %T: %v", message, err)) // etcd's requests have no field that can be invalid.
	}
	binary.BigEndian.PutUint32(encoded[1:], uint32(len(encoded)-messageHeaderBytes))
	return encoded
}

// callList makes one gRPC call on a new connection, and passes the response's
// bytes to consume as they arrive. grpc-go would hold each whole message in memory.
func callList(ctx context.Context, endpoint string, method listMethod, request *pb.RangeRequest, consume func(io.Reader) error) error {
	var message proto.Message = request
	if method.name == txnMethod.name {
		message = &pb.TxnRequest{Success: []*pb.RequestOp{newRangeOperation(request)}}
	}
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: windowBytes}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	connection, err := transport.NewClientConn(ctx, "http", getAddress(endpoint))
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close() }()
	call, err := http.NewRequestWithContext(ctx, http.MethodPost, endpoint+method.name, bytes.NewReader(encodeMessage(message)))
	if err != nil {
		return err
	}
	call.Header.Set("Content-Type", "application/grpc")
	response, err := connection.RoundTrip(call)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if err := consume(response.Body); err != nil {
		return err
	}
	status := response.Trailer
	if len(status) == 0 {
		status = response.Header
	}
	if code := status.Get("Grpc-Status"); code != "0" {
		return fmt.Errorf("gRPC status %q: %s", code, status.Get("Grpc-Message"))
	}
	return nil
}

// listParser decodes the responses of a list with one key-value in memory at a time.
type listParser struct {
	addKeyValue func(*mvccpb.KeyValue) error

	header  pb.ResponseHeader
	hasMore bool
	count   int64
}

func (p *listParser) parseMessages(reader *messageReader, method listMethod) error {
	return reader.readMessages(func(sizeBytes uint64) error {
		return reader.readPath(sizeBytes, method.path, func(sizeBytes uint64) error { return p.parseRange(reader, sizeBytes) })
	})
}

// parseRange reads one RangeResponse.
func (p *listParser) parseRange(reader *messageReader, sizeBytes uint64) error {
	var keyValue mvccpb.KeyValue
	return reader.readFields(sizeBytes, func(number protowire.Number, value uint64) error {
		switch number {
		case headerField:
			return reader.decodeField(value, &p.header)
		case keyValuesField:
			if err := reader.decodeField(value, &keyValue); err != nil {
				return err
			}
			return p.addKeyValue(&keyValue)
		case moreField:
			p.hasMore = value != 0
		case countField:
			p.count = int64(value)
		}
		return nil
	})
}
