package rpc

import "levee.example/levee/internal/resource/fairqueue"

// SetTenant makes the bulk socket writes of the stream's connection wait as those of tenant. The connection's latest call decides.
func (s *Stream) SetTenant(tenant fairqueue.Tenant) {
	if s.connection.getTenant() != tenant {
		s.connection.tenant.Store(new(tenant))
	}
}

func (c *connection) getTenant() fairqueue.Tenant {
	if tenant := c.tenant.Load(); tenant != nil {
		return *tenant
	}
	return fairqueue.Tenant{}
}
