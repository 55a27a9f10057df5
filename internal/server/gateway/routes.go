// Package gateway serves etcd's API as JSON over HTTP. Each request becomes an api.Stream
// of the handler that also serves gRPC, so authorization, admission and the memory ledger are the same.
package gateway

import (
	"net/http"
	"strings"

	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/server/election/v3electionpb"
	"levee.example/levee/internal/server/election/v3lockpb"
)

// Options holds the limits of the gateway.
type Options struct {
	Plan *budget.Plan
	// MaxMessageBytes is the size of the largest request in protobuf encoding.
	MaxMessageBytes int
	// NewSpillBuffer returns the space for an event message that does not fit in memory.
	NewSpillBuffer func() SpillBuffer
}

// route is the http.Handler of one method.
type route struct {
	Options
	method       api.Method
	responseType protoreflect.MessageType
}

// RegisterRoutes adds to mux the paths that etcd's service definitions declare.
func RegisterRoutes(mux interface{ Handle(string, http.Handler) }, methods []api.Method, options Options) {
	methodsByName := api.IndexMethods(methods)
	prefixes, paths := []string{"/v3/", "/v3beta/"}, map[string]bool{}
	for _, descriptor := range listMethodDescriptors() {
		handler := newErrorHandler(status.Errorf(codes.Unimplemented, "unknown method %s for service %s", descriptor.Name(), descriptor.Parent().FullName()))
		if method, exists := methodsByName["/"+string(descriptor.Parent().FullName())+"/"+string(descriptor.Name())]; exists {
			handler = &route{Options: options, method: method, responseType: getResponseType(descriptor)}
		}
		rule := proto.GetExtension(descriptor.Options(), annotations.E_Http).(*annotations.HttpRule)
		for _, binding := range append([]*annotations.HttpRule{rule}, rule.AdditionalBindings...) {
			for _, prefix := range prefixes {
				path := prefix + strings.TrimPrefix(binding.GetPost(), "/v3/")
				paths[path] = true
				mux.Handle("POST "+path, handler)
			}
		}
	}
	for _, prefix := range prefixes {
		mux.Handle(prefix, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if paths[request.URL.Path] {
				rejectRequest(writer, status.Error(codes.Unimplemented, http.StatusText(http.StatusMethodNotAllowed)), false)
			} else {
				rejectRequest(writer, status.Error(codes.NotFound, http.StatusText(http.StatusNotFound)), false)
			}
		}))
	}
}

// listMethodDescriptors returns etcd's methods that have an HTTP path.
func listMethodDescriptors() (descriptors []protoreflect.MethodDescriptor) {
	for _, message := range []proto.Message{&pb.RangeRequest{}, &v3lockpb.LockRequest{}, &v3electionpb.LeaderRequest{}} {
		services := message.ProtoReflect().Descriptor().ParentFile().Services()
		for serviceIndex := range services.Len() {
			methods := services.Get(serviceIndex).Methods()
			for index := range methods.Len() {
				if method := methods.Get(index); proto.HasExtension(method.Options(), annotations.E_Http) {
					descriptors = append(descriptors, method)
				}
			}
		}
	}
	return descriptors
}

func getResponseType(method protoreflect.MethodDescriptor) protoreflect.MessageType {
	// The package that declares a method has registered its types.
	responseType, _ := protoregistry.GlobalTypes.FindMessageByName(method.Output().FullName())
	return responseType
}

func newErrorHandler(err error) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { rejectRequest(writer, err, false) })
}
