package member

import (
	"net/http"

	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/server/rpc"
)

// Routes lists everything that a client can call.
type Routes struct {
	// GRPCMethods has full names, and HTTPPatterns the patterns of an http.ServeMux.
	GRPCMethods, HTTPPatterns []string
	// Handlers serves GRPCMethods inside the process.
	Handlers []api.Method
}

// GetRoutes returns the routes of all client listeners.
func (m *Member) GetRoutes() Routes { return m.routes }

func (m *Member) recordMethods(methods []rpc.Method) []rpc.Method {
	for _, method := range methods {
		m.routes.GRPCMethods = append(m.routes.GRPCMethods, method.FullName)
	}
	return methods
}

// router is an http.ServeMux that records its patterns.
type router struct {
	mux    *http.ServeMux
	routes *Routes
}

func (m *Member) newRouter() router { return router{mux: http.NewServeMux(), routes: &m.routes} }

func (r router) Handle(pattern string, handler http.Handler) {
	r.routes.HTTPPatterns = append(r.routes.HTTPPatterns, pattern)
	r.mux.Handle(pattern, handler)
}

func (r router) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	r.mux.ServeHTTP(writer, request)
}
