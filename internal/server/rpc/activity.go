package rpc

import (
	"strings"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/activity"
)

// startCall records the start of a call. The first call supplies the connection's user agent.
func (c *connection) startCall(call *activity.Call, method *servedMethod, getMetadata func(key string) []string) {
	if c.client.Load() == nil {
		c.client.Store(activity.NewClient(c.RemoteAddr(), c.getCertificateName(), strings.Join(getMetadata("user-agent"), " ")))
	}
	method.metrics.started.Inc()
	call.Start(c.client.Load(), method.FullName)
}

// endCall records the end of a call, and returns its status.
func (c *connection) endCall(call *activity.Call, method *servedMethod, err error) error {
	outcome := activity.Closed
	if method.GetOutcome != nil {
		outcome = method.GetOutcome(err)
	}
	// The log gets the cause, which etcd's fixed messages omit.
	duration := c.server.monitor.EndCall(call, outcome, err)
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
	var clientIDs []budget.ClientID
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
		clientIDs = append(clientIDs[:0], c.clientID)
		for _, call := range c.httpCalls {
			if calls = append(calls, &call.call); call.clientID != c.clientID {
				clientIDs = append(clientIDs, call.clientID)
			}
		}
		c.mutex.Unlock()
		var heldBytes int64
		for _, clientID := range clientIDs {
			heldBytes += s.options.Plan.GetClientBytes(clientID)
		}
		visit(client, heldBytes, calls)
	}
}
