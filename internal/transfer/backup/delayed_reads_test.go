package backup_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/emptypb"

	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/transfer/backup"
)

// methodProxy forwards the calls of the command to the member.
type methodProxy struct {
	member *grpc.ClientConn
	// blockedMethods maps a full name to a channel for whose closure its calls wait.
	blockedMethods sync.Map
	// calledMethods has the full name of each call that has arrived as a key.
	calledMethods sync.Map
}

func (f *fixture) startProxy() *methodProxy {
	member, err := grpc.NewClient(strings.TrimPrefix(f.member.ClientURL, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(f.t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	proxy := &methodProxy{member: member}
	server := grpc.NewServer(grpc.UnknownServiceHandler(proxy.forwardCall))
	go func() { _ = server.Serve(listener) }() // It returns at Stop.
	f.t.Cleanup(func() {
		server.Stop()
		require.NoError(f.t, member.Close())
	})
	f.options.Cluster.Endpoints = []string{"http://" + listener.Addr().String()}
	return proxy
}

func (p *methodProxy) blockMethod(fullName string) (unblockMethod func()) {
	unblocked := make(chan struct{})
	p.blockedMethods.Store(fullName, unblocked)
	return func() { close(unblocked) }
}

func (p *methodProxy) forwardCall(_ any, downstream grpc.ServerStream) error {
	ctx := downstream.Context()
	method, _ := grpc.MethodFromServerStream(downstream)
	p.calledMethods.Store(method, true)
	if unblocked, isBlocked := p.blockedMethods.Load(method); isBlocked {
		select {
		case <-unblocked.(chan struct{}):
		case <-ctx.Done():
		}
	}
	headers, _ := metadata.FromIncomingContext(ctx)
	upstream, err := p.member.NewStream(metadata.NewOutgoingContext(ctx, headers), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return err
	}
	// An empty message keeps every field as an unknown one.
	go func() {
		for request := (&emptypb.Empty{}); downstream.RecvMsg(request) == nil && upstream.SendMsg(request) == nil; {
		}
		_ = upstream.CloseSend() // It always returns nil.
	}()
	if headers, err = upstream.Header(); err == nil {
		err = downstream.SetHeader(headers)
	}
	for response := (&emptypb.Empty{}); err == nil; {
		if err = upstream.RecvMsg(response); err == nil {
			err = downstream.SendMsg(response)
		}
	}
	if downstream.SetTrailer(upstream.Trailer()); errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// storeTwoSegments returns once the head has followed a time mark from after the call.
func (f *fixture) storeTwoSegments() {
	for range 2 {
		revision := f.putKey("marker", "")
		f.waitUntil(func() bool { return f.getMetric("levee_backup_revision") >= float64(revision) })
	}
}

func (f *fixture) requireAgeIncludes(writeTime time.Time) {
	require.Less(f.t, time.Since(writeTime).Seconds(), f.getMetric("levee_backup_age_seconds"), "the age excludes a write that the archive lacks")
}

func TestKeyIsArchivedOnlyWithItsLease(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("isRestarted=", isRestarted), func(t *testing.T) {
			t.Parallel()
			const ttlSeconds = 86400
			f := newFixture(t)
			proxy := f.startProxy()
			stopRecording := f.startRecording()
			unblockTTLs := proxy.blockMethod(pb.Lease_LeaseTimeToLive_FullMethodName)
			grant, err := f.client.Grant(t.Context(), ttlSeconds)
			require.NoError(t, err)
			revision := f.putKey("leased", "", clientv3.WithLease(grant.ID))
			writeTime := time.Now()
			if f.storeTwoSegments(); isRestarted {
				stopRecording()
				f.startRecorder()
				f.storeTwoSegments()
			}
			f.requireAgeIncludes(writeTime)

			unblockTTLs()
			f.waitUntilArchived()
			for _, point := range []backup.Point{{Revision: revision}, {}} {
				lease, err := restorePoint(t, f.options.Store, point).NewClient().TimeToLive(t.Context(), grant.ID)
				require.NoError(t, err)
				require.EqualValues(t, ttlSeconds, lease.GrantedTTL, point)
			}
		})
	}
}

func TestUpdatesOfLeasedKeysAreArchivedWithoutReadsOfTheLease(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	proxy := f.startProxy()
	grant, err := f.client.Grant(t.Context(), 3600)
	require.NoError(t, err)
	putKeys := func() {
		f.putKey("first", "", clientv3.WithLease(grant.ID))
		f.putKey("second", "", clientv3.WithLease(grant.ID))
	}
	putKeys()
	f.startRecording()
	defer proxy.blockMethod(pb.Lease_LeaseTimeToLive_FullMethodName)()
	putKeys()
	f.waitUntilArchived()
}

func TestAgeIncludesUnreadLeasesUsersAndTenants(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	proxy := f.startProxy()
	f.startRecording()
	for _, method := range []string{pb.Lease_LeaseLeases_FullMethodName, pb.Auth_AuthStatus_FullMethodName, tenant.ListMethodName} {
		unblockMethod := proxy.blockMethod(method)
		blockTime := time.Now()
		for range 3 {
			f.storeTwoSegments()
		}
		f.requireAgeIncludes(blockTime)
		unblockMethod()
		f.waitUntilArchived()
	}
}

func TestOutageEndsOnceTheSettingsAreReadAgain(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{20 * time.Millisecond, time.Hour} {
		t.Run(interval.String(), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			proxy := f.startProxy()
			f.startRecording()()
			time.Sleep(3 * time.Second)
			f.options.Interval = interval
			unblockTenants := proxy.blockMethod(tenant.ListMethodName)
			startTime := time.Now()
			stopRecording := f.startRecorder()
			f.waitForPolls()
			unreadTime := time.Now()
			f.waitForPolls()
			unblockTenants()
			f.waitUntil(func() bool { return time.Since(startTime).Seconds() > f.getMetric("levee_backup_age_seconds") })
			laterTime := time.Now()
			f.waitForPolls()
			stopRecording()

			f.requireExtractError(backup.Point{Time: unreadTime}, "did not reach the cluster")
			f.extractRevision(backup.Point{Time: laterTime})
			intervals, err := f.verifyArchive()
			require.NoError(t, err)
			require.WithinRange(t, intervals[0].Outages[len(intervals[0].Outages)-1].EndTime, unreadTime, laterTime)
		})
	}
}
