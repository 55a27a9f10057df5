package api

import (
	"errors"
	"net/http"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/auth/authenticate"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/rpc"
)

// IntermediaryMetadataKey marks a call whose certificate names no user.
const IntermediaryMetadataKey = authenticate.IntermediaryMetadataKey

// httpCaller is the Caller of an HTTP request. Its headers are the metadata.
type httpCaller struct{ *http.Request }

func (c httpCaller) GetClientID() budget.ClientID { return rpc.GetClientID(c.Request) }
func (c httpCaller) GetCertificateName() string   { return rpc.GetCertificateName(c.Request) }

func (c httpCaller) GetMetadata(key string) []string {
	if key == IntermediaryMetadataKey && !rpc.IsDirect(c.Request) {
		return []string{"*/*"}
	}
	return c.Header.Values(key)
}

// RequireRoot restricts handler to users with the root role, while Auth is enabled.
func (s *Server) RequireRoot(handler http.HandlerFunc) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		session := &session{server: s, caller: httpCaller{request}}
		permit, err := session.authorizeHTTPRequest(request)
		if err != nil {
			writeDenial(writer, err)
		} else {
			session.wasAdmitted.Store(true)
			guarded := &guardedWriter{ResponseWriter: writer, session: session, request: request, permit: permit}
			handler.ServeHTTP(guarded, request)
			err = guarded.handlerErr
		}
		session.auditRequest(request, err)
	})
}

func (s *session) authorizeHTTPRequest(request *http.Request) (auth.Permit, error) {
	if request.URL.Path == LostMembersPath {
		return s.authorizeDeclaration(request)
	}
	return s.authorizeRequest(request)
}

func writeDenial(writer http.ResponseWriter, err error) {
	switch denial, isDenial := status.FromError(err); {
	case !isDenial || denial.Code() == codes.Unavailable:
		http.Error(writer, denial.Message(), http.StatusServiceUnavailable)
	case denial.Code() == codes.PermissionDenied:
		http.Error(writer, denial.Message(), http.StatusForbidden)
	case denial.Code() == codes.NotFound:
		http.Error(writer, denial.Message(), http.StatusBadRequest)
	case denial.Code() == codes.Aborted:
		http.Error(writer, denial.Message(), http.StatusConflict)
	default:
		writer.Header().Set("WWW-Authenticate", `Basic realm="levee"`)
		http.Error(writer, denial.Message(), http.StatusUnauthorized)
	}
}

// guardedWriter is guardedStream for an HTTP response. A report or a profile covers the time after its request was authorized.
type guardedWriter struct {
	http.ResponseWriter
	session *session
	request *http.Request
	permit  auth.Permit
	// statusCode is 0 until the header is written.
	statusCode int
	// denial is set once the caller has lost its access. handlerErr has the message of a response with an error status.
	denial, handlerErr error
}

// Unwrap is for http.ResponseController.
func (w *guardedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *guardedWriter) checkPermit() error {
	if state := w.session.server.Executor.GetAuthState(); w.denial == nil && state.IsRevoked(w.permit) {
		w.permit, w.denial = w.session.authorizeIn(state, func(principal auth.Principal) error { return principal.Authorize(w.request) })
	}
	return w.denial
}

func (w *guardedWriter) WriteHeader(statusCode int) {
	if w.statusCode != 0 {
		return
	}
	if w.statusCode = statusCode; w.checkPermit() != nil {
		writeDenial(w.ResponseWriter, w.denial)
	} else {
		w.ResponseWriter.WriteHeader(statusCode)
	}
}

func (w *guardedWriter) Write(data []byte) (int, error) {
	if w.WriteHeader(http.StatusOK); w.statusCode >= http.StatusBadRequest {
		w.handlerErr = errors.New(strings.TrimSpace(string(data)))
	}
	if err := w.checkPermit(); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(data)
}
