package auth_test

import (
	"bufio"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tenant"
)

// gatewayRequest is valid for every method, because unknown fields are ignored. Its key is /secret.
const gatewayRequest = `{"key": "L3NlY3JldA==", "compare": [{"key": "L3NlY3JldA=="}], "create_request": {"key": "L3NlY3JldA=="},
	"leader": {"key": "L3NlY3JldA=="}, "name": "root", "password": "` + testPassword + `"}`

var (
	publicGatewayPaths      = []string{"auth/authenticate", "auth/status"}
	gatewayPathsOfEveryUser = []string{
		"lease/grant", "lease/revoke", "lease/keepalive", "lease/timetolive", "lease/leases", "kv/lease/revoke", "kv/lease/timetolive", "kv/lease/leases",
		"cluster/member/list", "maintenance/status", "maintenance/alarm",
	}
)

func isGatewayPattern(pattern string) bool { return strings.HasPrefix(pattern, "POST /v3") }

// postGatewayRequest returns the first line of the response to gatewayRequest.
func (c *cluster) postGatewayRequest(path, user string) string {
	request, err := http.NewRequestWithContext(c.ctx, http.MethodPost, c.members[0].ClientURL+path, strings.NewReader(gatewayRequest))
	require.NoError(c.t, err)
	if user != "" {
		request.SetBasicAuth(user, testPassword)
	}
	response, err := (&http.Transport{TLSClientConfig: c.members[0].ClientTLS, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(c.t, err)
	line, _ := bufio.NewReader(response.Body).ReadString('\n') // A unary response has no newline.
	require.NoError(c.t, response.Body.Close())
	return line
}

func (c *cluster) requireGuardedGatewayRoute(path string) {
	switch _, name, _ := strings.Cut(path[1:], "/"); {
	case name == "maintenance/downgrade":
		require.Contains(c.t, c.postGatewayRequest(path, ""), "unknown method Downgrade")
	case slices.Contains(publicGatewayPaths, name):
		require.Contains(c.t, c.postGatewayRequest(path, ""), `"header"`, path)
	default:
		require.Contains(c.t, c.postGatewayRequest(path, ""), rpctypes.ErrUserEmpty.Error(), path)
		if !slices.Contains(gatewayPathsOfEveryUser, name) {
			require.Contains(c.t, c.postGatewayRequest(path, "alice"), rpctypes.ErrPermissionDenied.Error(), path)
		}
	}
}

func TestCertificateNamesNoUserInTheGateway(t *testing.T) {
	t.Parallel()
	member := membertest.New(t, "a")
	member.RequireTLS(membertest.NewAuthority(t).Issue("root"))
	membertest.StartMembers([]*membertest.Member{member}, "--client-cert-auth", "--peer-cert-allowed-cn=root", "--bcrypt-cost=4")
	c := addUsers(t, []*membertest.Member{member})
	c.requireSuccess(c.root.AuthEnable(c.ctx))
	for _, pattern := range member.GetRoutes().HTTPPatterns {
		if isGatewayPattern(pattern) {
			c.requireGuardedGatewayRoute(strings.TrimPrefix(pattern, "POST "))
		}
	}
	require.Contains(t, c.postGatewayRequest("/v3/kv/range", "root"), `"header"`)
}

func TestCertificateNamesATenantAndTheAuditedCallerInTheGateway(t *testing.T) {
	t.Parallel()
	member, ctx := membertest.New(t, "a"), newContext(t)
	member.RequireTLS(membertest.NewAuthority(t).Issue("ci"))
	readLog := member.CaptureLog()
	membertest.StartMembers([]*membertest.Member{member}, "--log-level=info")
	change, err := tenant.EncodeChange(tenant.Change{Name: "ci", MaxLeaseCount: new(uint32(1))})
	require.NoError(t, err)
	require.NoError(t, member.NewClient().ActiveConnection().Invoke(ctx, tenant.ChangeMethodName, wrapperspb.String(string(change)), new(wrapperspb.StringValue)))
	for _, expectedCode := range []int{http.StatusOK, http.StatusTooManyRequests} {
		statusCode, body := sendHTTPRequest(ctx, member, "POST /v3/lease/grant", `{"TTL": 600}`, nil)
		require.Equal(t, expectedCode, statusCode, body)
	}
	sendHTTPRequest(ctx, member, "POST /v3/kv/deleterange", `{"key": "YQ==", "range_end": "Yg=="}`, nil)
	require.Regexp(t, "request=DeleteRangeRequest .* certificate_name=ci ", readLog())
}
