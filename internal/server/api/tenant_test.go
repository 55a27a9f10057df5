package api

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/resource/fairqueue"
)

type tenantMap map[string]fairqueue.Tenant

func (m tenantMap) GetTenant(name string) fairqueue.Tenant { return m[name] }

type certifiedStream struct{ Stream }

func (certifiedStream) Context() context.Context   { return context.Background() }
func (certifiedStream) GetCertificateName() string { return "node" }

func TestTenantIsTheUserOrElseTheCertificateName(t *testing.T) {
	tenants := tenantMap{"node": {Name: "node", Weight: 2}, "scheduler": {Name: "scheduler", Priority: fairqueue.High}}
	server := &Server{Options: Options{Tenants: tenants}}
	for userName, expected := range map[string]fairqueue.Tenant{"": tenants["node"], "scheduler": tenants["scheduler"], "other": {}} {
		guarded := server.newGuardedStream(certifiedStream{})
		guarded.addPermit(auth.Permit{Name: userName})
		require.Equal(t, expected, fairqueue.GetTenant(guarded.Context()), "user %q", userName)
	}
}
