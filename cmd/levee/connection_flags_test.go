package main

import (
	"context"
	"crypto/x509"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.uber.org/zap"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/follow"
)

func TestNewConnectionsTrustAReplacedAuthority(t *testing.T) {
	t.Parallel()
	createCertificate := func() transport.TLSInfo {
		files, err := transport.SelfCert(zap.NewNop(), t.TempDir(), []string{"127.0.0.1:0"}, 1, x509.ExtKeyUsageClientAuth)
		require.NoError(t, err)
		// The result of SelfCert would skip the verification.
		return transport.TLSInfo{CertFile: files.CertFile, KeyFile: files.KeyFile, TrustedCAFile: files.CertFile}
	}
	memberFiles, clientFiles := createCertificate(), createCertificate()
	clientFiles.CertFile, clientFiles.KeyFile = memberFiles.CertFile, memberFiles.KeyFile
	member := membertest.New(t, "member")
	member.RequireTLS(memberFiles)
	membertest.StartMembers([]*membertest.Member{member})
	target, err := (&connectionFlags{endpoints: member.ClientURL, files: clientFiles}).resolveCluster()
	require.NoError(t, err)
	source, err := (&migrationFlags{sourceEndpoints: member.ClientURL, sourceFiles: clientFiles}).resolveSource()
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = follow.OpenReader(ctx, target, t.Output())
	require.Error(t, err, "the member's authority is not trusted yet")

	authority, err := os.ReadFile(memberFiles.TrustedCAFile)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(clientFiles.TrustedCAFile, authority, 0o600))
	for _, cluster := range []follow.Cluster{target, source} {
		reader, err := follow.OpenReader(t.Context(), cluster, t.Output())
		require.NoError(t, err)
		reader.Close()
	}
}
