package member

import (
	"context"
	"fmt"
	"sync"

	"levee.example/levee/internal/replication/consensus"
)

// leaderService is the first byte of a leader call. The values are part of the peer format, in which 4 is retired.
type leaderService byte

const (
	leaseService      leaderService = 1
	listReportService leaderService = 2
	hashReportService leaderService = 3
	tokenService      leaderService = 5
	backlogService    leaderService = 6
	listLoadService   leaderService = 7
)

// leaderCallRouter lets several services share the node's one handler of leader calls.
type leaderCallRouter struct {
	node *consensus.Node
	// handlers maps a leaderService to its consensus.LeaderCallHandler.
	handlers sync.Map
}

func newLeaderCallRouter(node *consensus.Node) *leaderCallRouter {
	router := &leaderCallRouter{node: node}
	node.HandleLeaderCalls(router.routeCall)
	return router
}

func (r *leaderCallRouter) routeCall(ctx context.Context, request []byte) ([]byte, error) {
	if len(request) != 0 {
		if handler, isRegistered := r.handlers.Load(leaderService(request[0])); isRegistered {
			return handler.(consensus.LeaderCallHandler)(ctx, request[1:])
		}
	}
	return nil, fmt.Errorf("leader call for unknown service %x", request[:min(len(request), 1)])
}

// getServiceNode returns the node as one service sees it.
func (r *leaderCallRouter) getServiceNode(service leaderService) serviceNode {
	return serviceNode{Node: r.node, router: r, service: service}
}

type serviceNode struct {
	*consensus.Node
	router  *leaderCallRouter
	service leaderService
}

func (n serviceNode) HandleLeaderCalls(handler consensus.LeaderCallHandler) {
	n.router.handlers.Store(n.service, handler)
}

func (n serviceNode) CallLeader(ctx context.Context, request []byte) ([]byte, error) {
	return n.Node.CallLeader(ctx, append([]byte{byte(n.service)}, request...))
}
