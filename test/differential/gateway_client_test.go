package differential

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"

	"github.com/stretchr/testify/assert"
	"google.golang.org/genproto/googleapis/api/annotations"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	// These register their services for getGatewayPaths.
	_ "levee.example/levee/internal/server/election/v3electionpb"
	_ "levee.example/levee/internal/server/election/v3lockpb"
)

// getGatewayPaths returns the HTTP paths of each method that has any.
func getGatewayPaths() map[string][]string {
	paths := map[string][]string{}
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		services := file.Services()
		for serviceIndex := range services.Len() {
			for index := range services.Get(serviceIndex).Methods().Len() {
				method := services.Get(serviceIndex).Methods().Get(index)
				name := fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name())
				if rule := proto.GetExtension(method.Options(), annotations.E_Http).(*annotations.HttpRule); rule != nil {
					for _, binding := range append([]*annotations.HttpRule{rule}, rule.AdditionalBindings...) {
						paths[name] = append(paths[name], binding.GetPost())
					}
				}
			}
		}
		return true
	})
	return paths
}

// newGatewayDialOptions make a gRPC client send its calls through the JSON gateway, wherever that has a path.
func newGatewayDialOptions(t assert.TestingT) []grpc.DialOption {
	paths := getGatewayPaths()
	return []grpc.DialOption{
		grpc.WithUnaryInterceptor(func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			// JSON cannot express the unknown or malformed fields of a generated request.
			encoded, decoded := []byte(protojson.Format(request.(proto.Message))), proto.Clone(request.(proto.Message))
			if protojson.Unmarshal(encoded, decoded) != nil || !proto.Equal(decoded, request.(proto.Message)) {
				return invoke(ctx, method, request, reply, connection, options...)
			}
			response, err := sendHTTPRequest(ctx, http.MethodPost, connection.Target()+paths[method][0], nil, bytes.NewReader(encoded))
			if err != nil {
				return err
			}
			defer func() { _ = response.Body.Close() }()
			body, err := io.ReadAll(response.Body)
			if err != nil {
				return err
			} else if response.StatusCode != http.StatusOK {
				return decodeGatewayError(t, body)
			}
			return decodeCanonicalJSON(t, body, reply.(proto.Message))
		}),
		grpc.WithStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			if paths[method] == nil {
				return open(ctx, description, connection, method, options...)
			}
			body, requests := io.Pipe()
			context.AfterFunc(ctx, func() { _ = requests.Close() })
			stream := &gatewayStream{t: t, requests: requests, getResponses: sync.OnceValues(func() (*json.Decoder, error) {
				response, err := sendHTTPRequest(ctx, http.MethodPost, connection.Target()+paths[method][0], nil, body)
				if err != nil {
					return nil, err
				}
				context.AfterFunc(ctx, func() { _ = response.Body.Close() })
				return json.NewDecoder(response.Body), nil
			})}
			go func() { _, _ = stream.getResponses() }() // RecvMsg gets the result.
			return stream, nil
		}),
	}
}

func sendHTTPRequest(ctx context.Context, method, hostAndPath string, header map[string]string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+hostAndPath, body)
	if err != nil {
		return nil, err
	}
	for name, value := range header {
		request.Header.Set(name, value)
	}
	request.Host = header["Host"]
	return http.DefaultClient.Do(request)
}

// decodeCanonicalJSON also asserts that encoded is what etcd's options of protojson produce for message.
func decodeCanonicalJSON(t assert.TestingT, encoded []byte, message proto.Message) error {
	if err := protojson.Unmarshal(encoded, message); err != nil {
		return err
	}
	assert.JSONEq(t, protojson.MarshalOptions{UseProtoNames: true}.Format(message), string(encoded))
	return nil
}

func decodeGatewayError(t assert.TestingT, encoded []byte) error {
	var failure statuspb.Status
	if err := decodeCanonicalJSON(t, encoded, &failure); err != nil {
		return err
	}
	return status.ErrorProto(&failure)
}

// gatewayStream implements only SendMsg and RecvMsg.
type gatewayStream struct {
	grpc.ClientStream
	t            assert.TestingT
	requests     io.Writer
	getResponses func() (*json.Decoder, error)
}

func (s *gatewayStream) SendMsg(message any) error {
	_, err := fmt.Fprintln(s.requests, protojson.Format(message.(proto.Message)))
	return err
}

func (s *gatewayStream) RecvMsg(message any) error {
	responses, err := s.getResponses()
	if err != nil {
		return err
	}
	var response struct{ Result, Error json.RawMessage }
	if err := responses.Decode(&response); err != nil {
		return err
	} else if response.Error != nil {
		return decodeGatewayError(s.t, response.Error)
	}
	return decodeCanonicalJSON(s.t, response.Result, message.(proto.Message))
}
