package member

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http/pprof"
	"net/url"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/replication/peer"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/server/activity"
	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/server/election"
	"levee.example/levee/internal/server/gateway"
	"levee.example/levee/internal/server/member/config"
	"levee.example/levee/internal/server/rpc"
)

// maxScrapeCount bounds the memory of concurrent /metrics responses.
const maxScrapeCount = 8

func (m *Member) openListener(address url.URL) (rpc.Listener, error) {
	network, socketAddress := peer.GetSocketAddress(&address)
	if network == "unix" {
		removeStaleSocket(socketAddress)
	}
	listener, err := net.Listen(network, socketAddress)
	if err != nil {
		return nil, fmt.Errorf("listen on %s: %w", &address, err)
	}
	m.onStop(func() { _ = listener.Close() }) // Its server has usually closed it.
	m.logger.Info("listening", "url", address.String())
	return listener.(rpc.Listener), nil
}

// removeStaleSocket removes the socket file of a process that was killed. If that fails, so does the following Listen.
func removeStaleSocket(path string) {
	if info, err := os.Lstat(path); err != nil || info.Mode().Type() != os.ModeSocket {
		return
	}
	if connection, err := net.Dial("unix", path); err == nil {
		_ = connection.Close()
	} else if errors.Is(err, syscall.ECONNREFUSED) {
		_ = os.Remove(path)
	}
}

// serveURLs opens one listener for each socket, which may have both a plaintext and a TLS URL.
func (m *Member) serveURLs(server *rpc.Server, urls config.URLList, template rpc.Endpoint, tlsConfig *tls.Config) error {
	for remaining := slices.Clone(urls); len(remaining) > 0; {
		first, endpoint := remaining[0], template
		remaining = slices.DeleteFunc(remaining, func(other url.URL) bool {
			isSameSocket := strings.TrimSuffix(other.Scheme, "s") == strings.TrimSuffix(first.Scheme, "s") && other.Host+other.Path == first.Host+first.Path
			if isSameSocket && peer.UsesTLS(&other) {
				endpoint.TLSConfig = tlsConfig
			} else if isSameSocket {
				endpoint.AcceptsPlaintext = true
			}
			return isSameSocket
		})
		listener, err := m.openListener(first)
		if err != nil {
			return err
		}
		server.Serve(listener, endpoint)
	}
	return nil
}

// newHTTPHandler serves the metrics and the probes, and optionally profiles.
func (m *Member) newHTTPHandler(services *api.Server, servesProfiles bool) router {
	mux := m.newRouter()
	services.RegisterProbes(mux)
	mux.Handle("GET /metrics", promhttp.InstrumentMetricHandler(m.registry,
		promhttp.HandlerFor(prometheus.GathererFunc(m.gatherMetrics), promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapeCount})))
	if servesProfiles {
		mux.Handle("/debug/pprof/", services.RequireRoot(pprof.Index))
		mux.Handle("/debug/pprof/profile", services.RequireRoot(pprof.Profile))
		mux.Handle("/debug/pprof/trace", services.RequireRoot(pprof.Trace))
	}
	return mux
}

func (m *Member) startListeners(services *api.Server) error {
	settings := m.settings
	loadTrust := config.NewTrustLoader(settings.ClientTLS, m.plan.TotalBytes)
	clientTLS, err := config.NewServerTLS(settings.ClientTLS, loadTrust, "h2", "http/1.1")
	if err != nil {
		return err
	}
	methods := services.GetMethods()
	elections := election.NewService(methods)
	m.startTask(elections.RetryCleanups)
	methods = append(methods, elections.GetMethods()...)
	m.routes.Handlers = methods
	server := rpc.NewServer(rpc.Options{
		Plan: m.plan, MaxMessageBytes: settings.GetMaxMessageBytes(), StallTimeout: settings.ListStallTimeout, GRPCReady: services.Started(),
		KeepaliveMinTime: settings.KeepaliveMinTime, KeepaliveInterval: settings.KeepaliveInterval, KeepaliveTimeout: settings.KeepaliveTimeout,
		IsDiverting: func() bool { return services.Executor.CheckPrimary() != nil }, GetMemberCount: func() int { return services.Node.GetMemberCount() },
		OnTLSError: m.newHandshakeReporter("client"), SlowThreshold: settings.SlowRequestThreshold,
		MaxTxnOperationCount: settings.MaxTxnOperationCount, RecordsLatency: settings.MetricsLevel == "extensive", Logger: m.logger, Registerer: m.registry,
		IsLinkLimiting: func() bool { return m.scheduler.IsLimiting(admission.Link) }, RunBulkWrite: m.scheduler.RunSocketWrite,
	}, m.recordMethods(api.GetGRPCMethods(methods)))
	m.onStop(func() {
		services.Stop()
		ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
		defer cancel()
		server.Stop(ctx)
	})
	m.startRevocationCheck(settings.ClientTLS, loadTrust, server.CloseUntrustedConnections)
	m.startTask(func(ctx context.Context) { m.closeConnectionsAtDisputes(ctx, server) })
	httpHandler := m.newHTTPHandler(services, settings.EnablePprof)
	if settings.Gateway.IsEnabled {
		gateway.RegisterRoutes(httpHandler, methods, gateway.Options{
			Plan: m.plan, MaxMessageBytes: settings.GetMaxMessageBytes(), NewSpillBuffer: func() gateway.SpillBuffer { return services.WatchHub.NewSpillBuffer() },
		})
	}
	access := gateway.AccessPolicy{AllowedOrigins: settings.Gateway.AllowedOrigins, AllowedHosts: settings.Gateway.AllowedHosts}
	// Reports contain keys, so they are served only where reads are.
	clientHandler := m.newRouter()
	clientHandler.Handle("POST "+activity.Path, services.RequireRoot(services.NewTopHandler(server)))
	clientHandler.Handle("DELETE "+api.LostMembersPath, services.RequireRoot(services.HandleLostMembers))
	clientHandler.Handle("PUT "+api.MemoryBudgetPath, services.RequireRoot(api.NewMemoryBudgetHandler(settings.MemoryTarget)))
	if len(settings.ListenClientHTTPURLs) == 0 {
		clientHandler.Handle("/", httpHandler)
	}
	for _, group := range []struct {
		urls     config.URLList
		endpoint rpc.Endpoint
	}{
		{settings.ListenMetricsURLs, rpc.Endpoint{HTTPHandler: m.newHTTPHandler(services, false)}},
		{settings.ListenClientHTTPURLs, rpc.Endpoint{HTTPHandler: access.WrapHandler(httpHandler), ServesHTTPCalls: settings.Gateway.IsEnabled}},
		{settings.ListenClientURLs, rpc.Endpoint{HTTPHandler: access.WrapHandler(clientHandler), ServesGRPC: true}},
	} {
		if err := m.serveURLs(server, group.urls, group.endpoint, clientTLS); err != nil {
			return err
		}
	}
	m.startTask(func(ctx context.Context) {
		for m.node.WaitServing(ctx) != nil {
			if wait.SleepFor(ctx, settings.GetHeartbeatInterval()) != nil {
				return
			}
		}
		m.logger.Info("ready to serve client requests") // Tools wait for this line of etcd.
	})
	return nil
}
