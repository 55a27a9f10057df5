package compare

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

var gatewayPaths = map[string]string{
	pb.KV_Range_FullMethodName: "/v3/kv/range", pb.KV_Put_FullMethodName: "/v3/kv/put", pb.KV_Txn_FullMethodName: "/v3/kv/txn",
}

// gatewayConnection is a grpc.ClientConnInterface that sends JSON over HTTP/1.1, to all members in turn.
type gatewayConnection struct {
	client       *http.Client
	endpoints    []string
	requestCount atomic.Uint64
}

func (c *gatewayConnection) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	body, err := protojson.Marshal(request.(proto.Message))
	if err != nil {
		return err
	}
	url := c.endpoints[c.requestCount.Add(1)%uint64(len(c.endpoints))] + gatewayPaths[method]
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	httpResponse, err := c.client.Do(httpRequest)
	if err != nil {
		return err
	}
	body, err = io.ReadAll(httpResponse.Body)
	if err := errors.Join(err, httpResponse.Body.Close()); err != nil {
		return err
	}
	if httpResponse.StatusCode != http.StatusOK {
		return fmt.Errorf("POST %s: %s: %s", url, httpResponse.Status, body)
	}
	return protojson.Unmarshal(body, response.(proto.Message))
}

func (*gatewayConnection) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, errors.ErrUnsupported
}

// addGateway returns a row that sends the same key requests to the JSON gateway, and verifies them alike.
func (r operationRow) addGateway() operationRow {
	measure := r.measure
	r.measure = func(ctx context.Context, s *session) (Measurement, error) {
		transport := &http.Transport{MaxIdleConnsPerHost: s.ClientCount, MaxConnsPerHost: s.ClientCount}
		defer transport.CloseIdleConnections()
		gateway := pb.NewKVClient(&gatewayConnection{client: &http.Client{Transport: transport}, endpoints: s.config.Endpoints})
		for _, client := range s.connections {
			defer func(original clientv3.KV) { client.KV = original }(client.KV)
			client.KV = clientv3.NewKVFromKVClient(gateway, client)
		}
		return measure(ctx, s)
	}
	return r
}
