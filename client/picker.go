package client

import (
	"sync"

	"google.golang.org/grpc/balancer"
	"google.golang.org/grpc/balancer/roundrobin"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/resolver"
)

const (
	// policyName is gRPC's round robin without the silent members. Only connections that name it use it.
	policyName = "levee_live_round_robin"
	// maxPickCount exceeds the number of members that can be silent while a cluster serves.
	maxPickCount = 16
)

func init() { balancer.Register(policyBuilder{}) }

type policyBuilder struct{}

func (policyBuilder) Name() string { return policyName }

func (policyBuilder) Build(connection balancer.ClientConn, options balancer.BuildOptions) balancer.Balancer {
	return balancer.Get(roundrobin.Name).Build(&policyConnection{ClientConn: connection}, options)
}

// policyConnection wraps the pickers of the round robin.
type policyConnection struct {
	balancer.ClientConn
	// addresses maps each balancer.SubConn to its address.
	addresses sync.Map
}

func (c *policyConnection) NewSubConn(addresses []resolver.Address, options balancer.NewSubConnOptions) (opened balancer.SubConn, err error) {
	listener := options.StateListener
	options.StateListener = func(state balancer.SubConnState) {
		if listener(state); state.ConnectivityState == connectivity.Shutdown {
			c.addresses.Delete(opened)
		}
	}
	if opened, err = c.ClientConn.NewSubConn(addresses, options); err == nil { //nolint:staticcheck // Only several addresses are deprecated.
		c.addresses.Store(opened, addresses[0].Addr)
	}
	return opened, err
}

func (c *policyConnection) UpdateState(state balancer.State) {
	state.Picker = livePicker{state.Picker, &c.addresses}
	c.ClientConn.UpdateState(state)
}

type livePicker struct {
	roundRobin balancer.Picker
	addresses  *sync.Map
}

// Pick takes a silent member only if it finds no other.
func (p livePicker) Pick(info balancer.PickInfo) (balancer.PickResult, error) {
	call, isRouted := info.Ctx.Value(routedCallKey{}).(*routedCall)
	for pickCount := 1; ; pickCount++ {
		result, err := p.roundRobin.Pick(info)
		address, hasAddress := p.addresses.Load(result.SubConn)
		if err != nil || !isRouted || !hasAddress {
			return result, err
		}
		if member := call.client.findMemberAt(address.(string)); member == nil || member.isUsable() || pickCount == maxPickCount {
			call.setMember(member)
			return result, nil
		}
	}
}
