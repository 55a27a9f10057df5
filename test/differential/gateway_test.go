package differential

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// TestGatewayGivesSameResponsesAsEtcd repeats the seeded comparison with Levee's calls, watches and renewals in JSON.
func TestGatewayGivesSameResponsesAsEtcd(t *testing.T) {
	t.Parallel()
	binaries := prepareBinaries(t)
	for seed := *firstSeed; seed < *firstSeed+(*seedCount+1)/2; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			_, err := compareServers(t, binaries, seed, serverOptions{memberCount: 1, dialOptions: newGatewayDialOptions(t)})
			require.NoError(t, err)
		})
	}
}

// gatewayScript has a path and a body in each line. The keys YQ==, Yg== and eg== are a, b and z, and bC83 and ZS83 are l/7 and e/7.
const gatewayScript = `lease/grant {"ID": 7, "TTL": "3600"}
lease/grant {"ID": 7, "TTL": 3600}
kv/put {"key": "YQ==", "value": "_-8", "lease": "7"}
kv/put {"key": "Yg==", "value": "MQ==", "prevKv": true, "unknown": [{}]}
kv/put {"key": "Yg==", "value": "Mg==", "prev_kv": true} ignored
kv/range {"key": "YQ=="}
kv/range {"key": "YQ==", "range_end": "eg==", "limit": 1, "sort_order": "DESCEND", "sort_target": 0}
kv/range {"key": "YQ==", "revision": 1e6}
kv/txn {"compare": [{"key": "YQ==", "target": "VERSION", "result": "GREATER", "version": "0"}], "success": [{"request_range": {"key": "YQ=="}}, {"request_txn": {"success": [{"requestPut": {"key": "Yg=="}}]}}]}
watch {"create_request": {"key": "YQ=="}}
watch {"create_request": {"key": "Yg==", "watch_id": 5, "filters": ["NOPUT"]}}
lease/keepalive {"ID": 7}
lease/keepalive {"ID": 8}
lease/timetolive {"ID": 7, "keys": true}
kv/lease/timetolive {"ID": 8}
lease/leases
kv/lease/leases {}
kv/deleterange {"key": "Yg==", "prev_kv": true}
lock/lock {"name": "bA==", "lease": 7}
lock/unlock {"key": "bC83"}
lock/lock {"name": "bA==", "lease": 8}
lock/unlock {}
election/leader {"name": "ZQ=="}
election/campaign {"name": "ZQ==", "lease": 7, "value": "MQ=="}
election/proclaim {"leader": {"name": "ZQ==", "key": "ZS83", "rev": LEADER_REVISION, "lease": 7}, "value": "Mg=="}
election/proclaim {"leader": {"name": "ZQ==", "key": "ZS83", "rev": 1, "lease": 7}}
election/proclaim {}
election/leader {"name": "ZQ=="}
election/observe {"name": "ZQ=="}
election/resign {"leader": {"name": "ZQ==", "key": "ZS83", "rev": 1, "lease": 7}}
election/resign {"leader": {"name": "ZQ==", "key": "ZS83", "rev": LEADER_REVISION, "lease": 7}}
election/resign {}
lease/revoke {"ID": 7}
kv/lease/revoke {"ID": 7}
kv/put {"key": "YQ==", "value": "MQ=="}
kv/compaction {"revision": 2, "physical": true}
cluster/member/list {}
cluster/member/add {"peerURLs": ["PEER_URL"], "isLearner": true}
cluster/member/remove {"ID": 1}
cluster/member/update {"ID": 1, "peerURLs": ["PEER_URL"]}
cluster/member/promote {"ID": 1}
maintenance/alarm {"action": "GET"}
maintenance/status {}
maintenance/defragment {}
maintenance/hash {}
maintenance/hashkv {}
maintenance/snapshot {}
maintenance/transfer-leadership {"targetID": 1}
auth/status {}
auth/user/add {"name": "bob", "password": "secret"}
auth/role/add {"name": "writer"}
auth/role/grant {"name": "writer", "perm": {"permType": "WRITE", "key": "YQ==", "range_end": "eg=="}}
auth/user/grant {"user": "bob", "role": "writer"}
auth/user/get {"name": "bob"}
auth/role/get {"role": "writer"}
auth/user/list {}
auth/role/list {}
auth/user/changepw {"name": "bob", "password": "other"}
auth/authenticate {"name": "bob", "password": "secret"}
auth/authenticate {"name": "bob", "password": "other"}
auth/role/revoke {"role": "writer", "key": "YQ==", "range_end": "eg=="}
auth/user/revoke {"name": "bob", "role": "writer"}
auth/role/delete {"role": "writer"}
auth/user/delete {"name": "bob"}
auth/enable {}
auth/disable {}`

const gatewayAuthScript = `auth/user/add {"name": "root", "password": "secret"}
auth/user/grant {"user": "root", "role": "root"}
auth/user/add {"name": "alice", "password": "secret"}
auth/role/add {"name": "team"}
auth/role/grant {"name": "team", "perm": {"permType": "READWRITE", "key": "YQ=="}}
auth/user/grant {"user": "alice", "role": "team"}
auth/enable {}`

// serverSpecificFields have values that depend on the server, or on time. Only their types are compared.
const serverSpecificFields = `cluster_id member_id raft_term token peerURLs clientURLs leader raftIndex raftTerm raftAppliedIndex
	dbSize dbSizeInUse dbSizeQuota hash blob`

type httpCall struct {
	method, path, body string
	header             map[string]string
}

// httpResult is the comparable part of an HTTP response. Body is its first line.
type httpResult struct {
	StatusCode int
	Header     map[string]string
	Body       map[string]any
}

// gatewayServer is a server with the token that its calls carry.
type gatewayServer struct{ address, peerURL, token, issuedToken, leaderRevision string }

func (s *gatewayServer) sendCall(t *testing.T, call httpCall) httpResult {
	ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
	defer cancel()
	if s.token != "" {
		call.header = map[string]string{"Authorization": s.token}
	}
	body := strings.NewReplacer("PEER_URL", s.peerURL, "LEADER_REVISION", cmp.Or(s.leaderRevision, "1")).Replace(call.body)
	response, err := sendHTTPRequest(ctx, cmp.Or(call.method, http.MethodPost), s.address+call.path, call.header, strings.NewReader(body))
	require.NoError(t, err, call.path)
	defer func() { _ = response.Body.Close() }()
	result := httpResult{StatusCode: response.StatusCode, Header: map[string]string{}}
	for name := range strings.FieldsSeq("Content-Type WWW-Authenticate Access-Control-Allow-Origin Access-Control-Allow-Methods Access-Control-Allow-Headers") {
		result.Header[name] = response.Header.Get(name)
	}
	line, err := bufio.NewReader(response.Body).ReadBytes('\n')
	require.ErrorIs(t, cmp.Or(err, io.EOF), io.EOF)
	if result.Header["Content-Type"] == "application/json" {
		require.NoError(t, json.Unmarshal(line, &result.Body), "%s", line)
		s.issuedToken, _ = result.Body["token"].(string)
		if leader, isCampaign := result.Body["leader"].(map[string]any); isCampaign {
			s.leaderRevision = leader["rev"].(string)
		}
		normalizeJSON(result.Body)
		removeAddedFields(call.path, result.Body)
	}
	return result
}

// removeAddedFields removes the fields that Levee fills in, and etcd leaves empty or incomplete.
func removeAddedFields(path string, body map[string]any) {
	if result, hasResult := body["result"].(map[string]any); hasResult && path == "/v3/maintenance/snapshot" {
		delete(result, "header")
		delete(result, "remaining_bytes")
	} else if path == "/v3/cluster/member/list" || path == "/v3/maintenance/defragment" {
		delete(body, "header")
	}
}

func normalizeJSON(value any) {
	switch typed := value.(type) {
	case []any:
		for _, element := range typed {
			normalizeJSON(element)
		}
	case map[string]any:
		for name, field := range typed {
			if slices.Contains(strings.Fields(serverSpecificFields), name) || name == "ID" && typed["peerURLs"] != nil || name == "TTL" && typed["grantedTTL"] != nil {
				typed[name] = fmt.Sprintf("%T", field)
			}
			normalizeJSON(field)
		}
	}
}

type gatewayComparison struct {
	t           *testing.T
	etcd, levee gatewayServer
}

func startGatewayComparison(t *testing.T, arguments ...string) *gatewayComparison {
	binaries := prepareBinaries(t)
	startGateway := func(binary, argument string) gatewayServer {
		connection := startServer(t, binary, serverOptions{memberCount: 1, arguments: append([]string{argument}, arguments...)}).connection
		list, err := pb.NewClusterClient(connection).MemberList(t.Context(), &pb.MemberListRequest{})
		require.NoError(t, err)
		return gatewayServer{address: connection.Target(), peerURL: list.Members[0].PeerURLs[0]}
	}
	return &gatewayComparison{t: t, etcd: startGateway(binaries.etcd, "--unsafe-no-fsync"), levee: startGateway(binaries.levee, "--witness-directory="+t.TempDir())}
}

func (c *gatewayComparison) compareCall(call httpCall) (statusCode int) {
	expected, actual := c.etcd.sendCall(c.t, call), c.levee.sendCall(c.t, call)
	if (strings.HasPrefix(call.path, "/v3/lock/") || strings.HasPrefix(call.path, "/v3/election/")) && expected.StatusCode == http.StatusInternalServerError {
		// These services of etcd replace every code by Unknown.
		assert.Equal(c.t, expected.Body["message"], actual.Body["message"], "%v with token %q", call, c.etcd.token)
		return expected.StatusCode
	} else if call.path == "/v3/election/observe" && expected.Body == nil {
		// etcd ends a denied Observe without an error.
		assert.Regexp(c.t, "user name is empty|invalid auth token|permission denied", actual.Body["error"])
		return expected.StatusCode
	}
	assert.Equal(c.t, expected, actual, "%.200s with token %q", fmt.Sprint(call), c.etcd.token)
	return expected.StatusCode
}

func (c *gatewayComparison) compareScript(script string) (statusCodes []int) {
	for line := range strings.SplitSeq(script, "\n") {
		path, body, _ := strings.Cut(line, " ")
		statusCodes = append(statusCodes, c.compareCall(httpCall{path: "/v3/" + path, body: body}))
	}
	return statusCodes
}

func TestEveryGatewayRouteMatchesEtcd(t *testing.T) {
	t.Parallel()
	for _, paths := range getGatewayPaths() {
		for _, path := range paths {
			// Levee has no Downgrade.
			require.Contains(t, append(strings.Fields(gatewayScript), "maintenance/downgrade"), strings.TrimPrefix(path, "/v3/"))
		}
	}
	c := startGatewayComparison(t, "--cors=*", "--bcrypt-cost=4")
	c.compareScript(gatewayScript)
	require.Equal(t, []int{http.StatusOK}, slices.Compact(c.compareScript(gatewayAuthScript)))
	require.Contains(t, c.compareScript(gatewayScript), http.StatusBadRequest)
	c.etcd.token, c.levee.token = "unknown.1", "unknown.1"
	require.Contains(t, c.compareScript(gatewayScript), http.StatusUnauthorized)
	for _, user := range []string{"alice", "root"} {
		c.etcd.token, c.levee.token = "", ""
		require.Equal(t, []int{http.StatusOK}, c.compareScript(fmt.Sprintf(`auth/authenticate {"name": %q, "password": "secret"}`, user)))
		c.etcd.token, c.levee.token = c.etcd.issuedToken, c.levee.issuedToken
		require.Equal(t, user == "alice", slices.Contains(c.compareScript(gatewayScript), http.StatusForbidden))
	}
}

func TestGatewayRefusesWebPagesByDefault(t *testing.T) {
	t.Parallel()
	connection := startServer(t, prepareBinaries(t).levee, serverOptions{memberCount: 1, arguments: []string{"--witness-directory=" + t.TempDir()}}).connection
	server := gatewayServer{address: connection.Target()}
	call := httpCall{path: "/v3/kv/put", body: `{"key": "YQ=="}`, header: map[string]string{"Origin": "http://other.example"}}
	require.Equal(t, http.StatusForbidden, server.sendCall(t, call).StatusCode)
	response, err := pb.NewKVClient(connection).Range(t.Context(), &pb.RangeRequest{Key: []byte("a")})
	require.NoError(t, err)
	require.Zero(t, response.Count)
	call.header = nil
	require.Equal(t, http.StatusOK, server.sendCall(t, call).StatusCode)
}

func TestGatewayRejectsSameRequestsAsEtcd(t *testing.T) {
	t.Parallel()
	c := startGatewayComparison(t, "--cors=http://allowed.example:8080", "--host-whitelist=127.0.0.1,allowed.example")
	const path, request = "/v3/kv/put", `{"key": "YQ=="}`
	for _, call := range []httpCall{
		{path: "/v3beta/kv/put", body: request},
		{path: "/v3/unknown"},
		{path: path},
		{path: path, method: http.MethodGet},
		{path: path, method: http.MethodOptions, header: map[string]string{"Origin": "http://allowed.example:8080"}},
		{path: path, body: request, header: map[string]string{"Origin": "http://allowed.example:8080"}},
		{path: path, method: http.MethodOptions, header: map[string]string{"Origin": "http://other.example"}},
		{path: path, body: request, header: map[string]string{"Host": "allowed.example:2379"}},
		{path: path, body: request, header: map[string]string{"Host": "other.example"}},
		{path: "/health", method: http.MethodGet, header: map[string]string{"Host": "other.example"}},
		{path: path, body: request, header: map[string]string{"Grpc-Timeout": "1H", "Grpc-Metadata-Hasleader": "true"}},
		{path: path, body: request, header: map[string]string{"Grpc-Timeout": "soon"}},
		{path: path, body: `{"key": "YQ==", "value": "` + strings.Repeat("AAAA", 600_000) + `"}`},
		{path: path, body: `{"key": "YQ==", "value": "` + strings.Repeat("AAAA", 750_000) + `"}`},
	} {
		c.compareCall(call)
	}
	for _, body := range []string{`{`, `[]`, `null`, `{"key": 1}`, `{"key": "!"}`, `{"key": "YQ==",}`, `{"key": "YQ==", "key": "YQ=="}`, `{"lease": "x"}`, `{"a": [}]`} {
		// The JSON libraries word their errors differently.
		expected, actual := c.etcd.sendCall(t, httpCall{path: path, body: body}), c.levee.sendCall(t, httpCall{path: path, body: body})
		require.NotEmpty(t, actual.Body["message"], body)
		actual.Body["message"] = expected.Body["message"]
		assert.Equal(t, expected, actual, body)
	}
}
