package member

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"

	"levee.example/levee/internal/api"
	"levee.example/levee/internal/member/config"
	"levee.example/levee/internal/rpc"
)

const (
	// maxHTTPConnectionCount bounds the memory of a listener that serves only HTTP.
	maxHTTPConnectionCount = 128
	// maxScrapeCount bounds the memory of concurrent /metrics responses.
	maxScrapeCount = 8
)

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

	clientHandler := m.newHTTPHandler(services, settings.EnablePprof)
	for _, group := range []struct {
		urls    config.URLList
		handler http.Handler
	}{{settings.ListenMetricsURLs, m.newHTTPHandler(services, false)}, {settings.ListenClientHTTPURLs, clientHandler}} {
		for _, address := range group.urls {
			if err := m.serveHTTP(address, getTLS(address), group.handler); err != nil {
				return err
			}
		}
	}
	if len(settings.ListenClientHTTPURLs) > 0 {
		clientHandler = http.NotFoundHandler()
	}

	server := rpc.NewServer(rpc.Options{
		Plan: m.plan, MaxMessageBytes: settings.GetMaxMessageBytes(), HTTPHandler: clientHandler, GRPCReady: services.Started(),
		KeepaliveMinTime: settings.KeepaliveMinTime, KeepaliveInterval: settings.KeepaliveInterval, KeepaliveTimeout: settings.KeepaliveTimeout,
		RecordsLatency: settings.MetricsLevel == "extensive", Logger: m.logger, Registerer: m.registry,
	}, services.GetMethods())
	m.onStop(func() {
		services.Stop()
		ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
		defer cancel()
		server.Stop(ctx)
	})
	for _, address := range settings.ListenClientURLs {
		listener, err := m.openListener(address)
		if err != nil {
			return err
		}
		server.Serve(listener, getTLS(address))
	}
	return nil
}

func (m *Member) serveHTTP(address url.URL, tlsConfig *tls.Config, handler http.Handler) error {
	socket, err := m.openListener(address)
	if err != nil {
		return err
	}
	listener := netutil.LimitListener(socket, maxHTTPConnectionCount)
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	server := rpc.NewHTTPServer(handler, m.logger)
	m.startTask(func(ctx context.Context) {
		defer context.AfterFunc(ctx, func() { _ = server.Close() })()
		if err := server.Serve(listener); ctx.Err() == nil && !errors.Is(err, net.ErrClosed) {
			m.fail(fmt.Errorf("serve %s: %w", &address, err))
		}
	})
	return nil
}
