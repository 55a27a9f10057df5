package main

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"levee.example/levee/internal/server/member/membertest"
)

func TestTopNamesAClientAndItsPrefixes(t *testing.T) {
	authority, member, metricsURL := membertest.NewAuthority(t), membertest.New(t, "a"), membertest.New(t, "unused").ClientURL
	member.RequireTLS(authority.Issue("member"))
	readLog := member.CaptureLog()
	membertest.StartMembers([]*membertest.Member{member}, "--listen-metrics-urls", metricsURL, "--warning-unary-request-duration=1ns")
	files := authority.Issue("controller")
	tlsConfig, err := files.ClientConfig()
	require.NoError(t, err)
	connection, err := grpc.NewClient(strings.TrimPrefix(member.ClientURL, "https://"), grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)),
		grpc.WithUserAgent("lister\u202e"), grpc.WithStaticStreamWindowSize(64<<10), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()

	// The client reads neither its watch nor its list.
	watch, err := pb.NewWatchClient(connection).Watch(t.Context())
	require.NoError(t, err)
	key, rangeEnd := []byte("/registry/\x1b\xff/"), []byte("/registry/\x1b\xff0")
	require.NoError(t, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key, RangeEnd: rangeEnd, StartRevision: 1}}}))
	writer := member.NewClient()
	for index := range 40 {
		_, err := writer.Put(t.Context(), fmt.Sprintf("%s%02d", key, index), strings.Repeat("v", 256<<10))
		require.NoError(t, err)
	}
	_, err = pb.NewKVClient(connection).RangeStream(t.Context(), &pb.RangeRequest{Key: key, RangeEnd: rangeEnd})
	require.NoError(t, err)

	arguments := []string{"top", "--interval=50ms", "--endpoints", member.ClientURL, "--cacert", files.TrustedCAFile}
	_, err = runCommand(t, arguments...)
	require.ErrorContains(t, err, "no member answered", "without a certificate")
	arguments = append(arguments, "--cert", files.CertFile, "--key", files.KeyFile)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		output, err := runCommand(t, arguments...)
		require.NoError(collector, err)
		const clientPattern = `127.0.0.1:\d+ +controller +lister\\u202e grpc-go/\S+ +/registry/\\x1b\\xff/ `
		require.Regexp(collector, clientPattern+`.*iB +[1-9]\d*\n`, output, "memory and watch lag")
		require.Regexp(collector, `LIST \(1 RUNNING\).*\n.*`+clientPattern+`to .*iB\n`, output)
	}, time.Minute, time.Millisecond)

	output, err := runCommand(t, append(arguments, "--stored", "-w", "json")...)
	require.NoError(t, err)
	require.Contains(t, output, fmt.Sprintf(`"stored":[{"prefix":"/registry/\\x1b\\xff/","keys":40,"bytes":%d}]`, 40*(len(key)+2+256<<10)))
	output, err = runCommand(t, "top", "--endpoints", metricsURL)
	require.Error(t, err)
	require.Contains(t, output, "is not served")
	_, err = runCommand(t, append(arguments, "--sort=size")...)
	require.ErrorContains(t, err, `--sort="size" must be one of`)
	require.Regexp(t, `slow request.*method=/etcdserverpb.KV/\w+ remote_address=127.0.0.1:\d+ certificate_name=member`, readLog())
}

func TestTopAcceptsTheCertificateOfRoot(t *testing.T) {
	member, files := membertest.New(t, "a"), membertest.NewAuthority(t).Issue("root")
	member.RequireTLS(files)
	membertest.StartMembers([]*membertest.Member{member}, "--peer-cert-allowed-cn=root", "--bcrypt-cost=4")
	client := member.NewClient()
	_, addErr := client.UserAdd(t.Context(), "root", "password")
	_, grantErr := client.UserGrantRole(t.Context(), "root", "root")
	_, enableErr := client.AuthEnable(t.Context())
	require.NoError(t, errors.Join(addErr, grantErr, enableErr))
	_, err := runCommand(t, "top", "--stored", "--endpoints", member.ClientURL, "--cacert", files.TrustedCAFile, "--cert", files.CertFile, "--key", files.KeyFile)
	require.NoError(t, err)
}
