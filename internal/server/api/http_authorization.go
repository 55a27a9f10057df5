package api

import (
	"net/http"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/rpc"
)

// httpCaller is the Caller of an HTTP request. Its headers are the metadata.
type httpCaller struct{ *http.Request }

func (c httpCaller) GetClientID() budget.ClientID    { return rpc.GetClientID(c.Request) }
func (c httpCaller) GetMetadata(key string) []string { return c.Header.Values(key) }
func (c httpCaller) GetCertificateName() string      { return rpc.GetCertificateName(c.Request) }

// RequireRoot restricts handler to users with the root role, while Auth is enabled.
func (s *Server) RequireRoot(handler http.HandlerFunc) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		session := session{server: s, caller: httpCaller{request}}
		_, err := session.authorizeRequest(request)
		switch denial, isDenial := status.FromError(err); {
		case err == nil:
			handler.ServeHTTP(writer, request)
		case !isDenial:
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		case denial.Code() == codes.PermissionDenied:
			http.Error(writer, denial.Message(), http.StatusForbidden)
		default:
			writer.Header().Set("WWW-Authenticate", `Basic realm="levee"`)
			http.Error(writer, denial.Message(), http.StatusUnauthorized)
		}
	})
}
