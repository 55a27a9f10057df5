package rpc

import (
	"strings"

	"levee.example/levee/internal/server/activity"
)

// startCall runs on the connection's reader goroutine. The first call supplies the connection's user agent.
func (s *Stream) startCall() {
	c := s.connection
	if c.client.Load() == nil {
		c.client.Store(activity.NewClient(c.RemoteAddr(), c.getCertificateName(), strings.Join(s.metadata["user-agent"], " ")))
	}
	s.method.metrics.started.Inc()
	s.call.Start(c.client.Load(), s.method.FullName)
}

// endCall records the end of a call, and returns its status.
func (s *Stream) endCall(err error) error {
	method, outcome := s.method, activity.Closed
	if method.GetOutcome != nil {
		outcome = method.GetOutcome(err)
	}
	// The log gets the cause, which etcd's fixed messages omit.
	duration := s.connection.server.monitor.EndCall(&s.call, outcome, err)
	if err != nil && method.MapError != nil {
		err = method.MapError(err)
	}
	method.metrics.recordEnd(duration, err)
	return err
}

// GetClient identifies the stream's connection in reports.
func (s *Stream) GetClient() *activity.Client { return s.connection.client.Load() }

// GetMonitor returns the Monitor that receives the end of every call.
func (s *Server) GetMonitor() *activity.Monitor { return s.monitor }

// VisitClients implements activity.Source. calls is valid only during visit.
func (s *Server) VisitClients(visit func(client *activity.Client, heldBytes int64, calls []*activity.Call)) {
	var calls []*activity.Call
	for _, c := range s.getConnections() {
		client := c.client.Load()
		if client == nil {
			continue
		}
		calls = calls[:0]
		c.mutex.Lock()
		for _, stream := range c.streams {
			calls = append(calls, &stream.call)
		}
		c.mutex.Unlock()
		visit(client, s.options.Plan.GetClientBytes(c.clientID), calls)
	}
}
