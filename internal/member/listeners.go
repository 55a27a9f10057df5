package member

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"levee.example/levee/internal/activity"
	"levee.example/levee/internal/admission"
	"levee.example/levee/internal/api"
	"levee.example/levee/internal/member/config"
	"levee.example/levee/internal/rpc"
)

// maxScrapeCount bounds the memory of concurrent /metrics responses.
const maxScrapeCount = 8

func (m *Member) openListener(address url.URL) (*net.TCPListener, error) {
	listener, err := net.Listen("tcp", address.Host)
	if err != nil {
		return nil, fmt.Errorf("listen on %s: %w", &address, err)
	}
	m.onStop(func() { _ = listener.Close() }) // Its server has usually closed it.
	m.logger.Info("listening", "url", address.String())
	return listener.(*net.TCPListener), nil
}

// newHTTPHandler serves the metrics and the probes, and optionally profiles.
func (m *Member) newHTTPHandler(services *api.Server, servesProfiles bool) http.Handler {
	mux := http.NewServeMux()
	services.RegisterProbes(mux)
	mux.Handle("GET /metrics", promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapeCount}))
	if servesProfiles {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	return mux
}

func (m *Member) startListeners(services *api.Server) error {
	settings := m.settings
	clientTLS, err := config.NewServerTLS(settings.ClientTLS, "http/1.1", "h2")
	if err != nil {
		return err
	}
	getTLS := func(address url.URL) *tls.Config {
		if address.Scheme == "https" {
			return clientTLS
		}
		return nil
	}

	server := rpc.NewServer(rpc.Options{
		Plan: m.plan, MaxMessageBytes: settings.GetMaxMessageBytes(), StallTimeout: settings.ListStallTimeout, GRPCReady: services.Started(),
		KeepaliveMinTime: settings.KeepaliveMinTime, KeepaliveInterval: settings.KeepaliveInterval, KeepaliveTimeout: settings.KeepaliveTimeout,
		OnTLSError: m.newHandshakeReporter("client"), SlowThreshold: settings.SlowRequestThreshold,
		RecordsLatency: settings.MetricsLevel == "extensive", Logger: m.logger, Registerer: m.registry,
		IsLinkLimiting: func() bool { return m.scheduler.IsLimiting(admission.Link) },
	}, services.GetMethods())
	m.onStop(func() {
		services.Stop()
		ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
		defer cancel()
		server.Stop(ctx)
	})
	httpHandler := m.newHTTPHandler(services, settings.EnablePprof)
	// Reports contain keys, so they are served only where reads are.
	clientHandler := http.NewServeMux()
	clientHandler.Handle("POST "+activity.Path, services.NewTopHandler(server))
	if len(settings.ListenClientHTTPURLs) == 0 {
		clientHandler.Handle("/", httpHandler)
	}
	for _, group := range []struct {
		urls     config.URLList
		endpoint rpc.Endpoint
	}{
		{settings.ListenMetricsURLs, rpc.Endpoint{HTTPHandler: m.newHTTPHandler(services, false)}},
		{settings.ListenClientHTTPURLs, rpc.Endpoint{HTTPHandler: httpHandler}},
		{settings.ListenClientURLs, rpc.Endpoint{HTTPHandler: clientHandler, ServesGRPC: true}},
	} {
		for _, address := range group.urls {
			listener, err := m.openListener(address)
			if err != nil {
				return err
			}
			group.endpoint.TLSConfig = getTLS(address)
			server.Serve(listener, group.endpoint)
		}
	}
	return nil
}
