package load

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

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
		message = &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: request}}}}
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
	reader *bufio.Reader
	// remainingBytes is what the current message still has.
	remainingBytes int
	field          []byte
	keyValue       mvccpb.KeyValue
	addKeyValue    func(*mvccpb.KeyValue)

	header pb.ResponseHeader
	count  int64
}

func (p *listParser) ReadByte() (byte, error) {
	p.remainingBytes--
	return p.reader.ReadByte()
}

func (p *listParser) parseMessages(body io.Reader, method listMethod) error {
	p.reader = bufio.NewReaderSize(body, 64<<10)
	for {
		var header [messageHeaderBytes]byte
		if _, err := io.ReadFull(p.reader, header[:]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		p.remainingBytes = int(binary.BigEndian.Uint32(header[1:]))
		if err := p.parseFields(method.path, 0); err != nil {
			return err
		}
	}
}

// parseFields reads until endBytes of the message remain.
func (p *listParser) parseFields(path []protowire.Number, endBytes int) error {
	for p.remainingBytes > endBytes {
		tag, tagErr := binary.ReadUvarint(p)
		value, valueErr := binary.ReadUvarint(p)
		err := errors.Join(tagErr, valueErr)
		switch number, wireType := protowire.DecodeTag(tag); {
		case err != nil:
		case wireType == protowire.VarintType:
			if len(path) == 0 && number == countField {
				p.count = int64(value)
			}
		case wireType != protowire.BytesType || value > uint64(p.remainingBytes-endBytes):
			err = fmt.Errorf("field %d has wire type %d and length %d, with %d bytes left", number, wireType, value, p.remainingBytes-endBytes)
		case len(path) > 0 && number == path[0]:
			err = p.parseFields(path[1:], p.remainingBytes-int(value))
		case len(path) == 0 && number == headerField:
			err = p.parseMessage(int(value), &p.header)
		case len(path) == 0 && number == keyValuesField:
			if err = p.parseMessage(int(value), &p.keyValue); err == nil {
				p.addKeyValue(&p.keyValue)
			}
		default:
			p.remainingBytes -= int(value)
			_, err = p.reader.Discard(int(value))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *listParser) parseMessage(sizeBytes int, message proto.Message) error {
	p.remainingBytes -= sizeBytes
	p.field = slices.Grow(p.field[:0], sizeBytes)[:sizeBytes]
	if _, err := io.ReadFull(p.reader, p.field); err != nil {
		return err
	}
	return proto.Unmarshal(p.field, message)
}
