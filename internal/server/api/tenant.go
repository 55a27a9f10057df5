package api

import (
	"cmp"
	"context"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/resource/fairqueue"
)

// attachTenant returns the context of caller with its tenant: the user of permit or, while Auth is disabled, its certificate name.
func (s *Server) attachTenant(caller Caller, permit auth.Permit) context.Context {
	if s.Tenants == nil {
		return caller.Context()
	}
	return fairqueue.AttachTenant(caller.Context(), s.Tenants.GetTenant(cmp.Or(permit.Name, caller.GetCertificateName())))
}
