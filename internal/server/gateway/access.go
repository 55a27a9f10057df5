package gateway

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"levee.example/levee/internal/server/rpc"
)

// AccessPolicy is the protection against requests from web pages. A list that contains "*" allows everything.
type AccessPolicy struct {
	// AllowedOrigins may send POST and DELETE requests, and get the headers of cross-origin resource sharing (CORS).
	AllowedOrigins []string
	// AllowedHosts restricts the Host header of requests without TLS, which prevents DNS rebinding. An empty list allows all.
	AllowedHosts []string
}

func isAllowed(allowedNames []string, name string) bool {
	return slices.ContainsFunc(allowedNames, func(allowed string) bool { return allowed == "*" || strings.EqualFold(allowed, name) })
}

// WrapHandler applies p to the requests of an rpc.Endpoint, and answers preflight requests.
func (p AccessPolicy) WrapHandler(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if host := (&url.URL{Host: request.Host}).Hostname(); !rpc.UsesTLS(request) && len(p.AllowedHosts) > 0 && !isAllowed(p.AllowedHosts, host) {
			http.Error(writer, fmt.Sprintf("levee: the host %q is not in --host-whitelist; add it, or use TLS", host), http.StatusMisdirectedRequest)
			return
		}
		// A browser sends a simple POST without a preflight request, but always with its Origin. After DNS rebinding, so it does a DELETE.
		origin := request.Header.Get("Origin")
		isSafeMethod := slices.Contains([]string{http.MethodGet, http.MethodHead, http.MethodOptions}, request.Method)
		if !isSafeMethod && origin != "" && !isAllowed(p.AllowedOrigins, origin) {
			http.Error(writer, fmt.Sprintf("levee: the origin %q is not in --cors", origin), http.StatusForbidden)
			return
		}
		p.addCORSHeaders(writer.Header(), origin)
		if request.Method != http.MethodOptions {
			handler.ServeHTTP(writer, request)
		}
	})
}

func (p AccessPolicy) addCORSHeaders(header http.Header, origin string) {
	if isAllowed(p.AllowedOrigins, "*") {
		origin = "*"
	} else if !isAllowed(p.AllowedOrigins, origin) {
		return
	}
	header.Set("Access-Control-Allow-Origin", origin)
	header.Set("Access-Control-Allow-Methods", "POST, GET, OPTIONS, PUT, DELETE")
	header.Set("Access-Control-Allow-Headers", "accept, content-type, authorization")
}
