package main

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.uber.org/zap"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/follow"
)

func createCertificate(t *testing.T) transport.TLSInfo {
	files, err := transport.SelfCert(zap.NewNop(), t.TempDir(), []string{"127.0.0.1:0"}, 1, x509.ExtKeyUsageClientAuth)
	require.NoError(t, err)
	// The result of SelfCert would skip the verification.
	return transport.TLSInfo{CertFile: files.CertFile, KeyFile: files.KeyFile, TrustedCAFile: files.CertFile}
}

func TestAuthoritiesCanComeFromAPipe(t *testing.T) {
	t.Parallel()
	files, member := createCertificate(t), membertest.New(t, "member")
	member.RequireTLS(files)
	membertest.StartMembers([]*membertest.Member{member})
	authority, err := os.ReadFile(files.TrustedCAFile)
	require.NoError(t, err)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer func() { require.NoError(t, reader.Close()) }()
	_, err = writer.Write(authority)
	require.NoError(t, errors.Join(err, writer.Close()))
	_, err = runCommand(t, "migrate", "fence", "--endpoints", member.ClientURL, "--cert", files.CertFile, "--key", files.KeyFile, "--cacert", fmt.Sprintf("/dev/fd/%d", reader.Fd()))
	require.NoError(t, err)
}

func TestNewConnectionsTrustAReplacedAuthority(t *testing.T) {
	t.Parallel()
	memberFiles, clientFiles := createCertificate(t), createCertificate(t)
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
