package main

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/member/config"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/follow"
)

// migrationFlags holds the flags of a command that connects to a source and a target.
type migrationFlags struct {
	target                      *connectionFlags
	sourceEndpoints, sourceUser string
	sourceFiles                 transport.TLSInfo
	workDirectory               string
	memoryBudget                *config.ByteSize
	assumedRevision             int64
}

func addMigrationFlags(command *cobra.Command) *migrationFlags {
	m, flags := &migrationFlags{target: addConnectionFlags(command), memoryBudget: addMemoryBudgetFlag(command)}, command.Flags()
	flags.StringVar(&m.sourceEndpoints, "source-endpoints", "", "Client URLs of the etcd or Levee cluster to copy. --endpoints names the new Levee cluster")
	flags.StringVar(&m.sourceFiles.TrustedCAFile, "source-cacert", "", "As --cacert, for the source")
	flags.StringVar(&m.sourceFiles.CertFile, "source-cert", "", "As --cert, for the source")
	flags.StringVar(&m.sourceFiles.KeyFile, "source-key", "", "As --key, for the source")
	flags.StringVar(&m.sourceUser, "source-user", "", "NAME:PASSWORD of a user with the root role; also the default of --user (default: $LEVEE_SOURCE_USER, or --user)")
	flags.StringVar(&m.workDirectory, "work-dir", "", "Durable directory for the source's snapshot, and for the changes that arrive while it is loaded (default $XDG_STATE_HOME/levee/migrate or ~/.local/state/levee/migrate)")
	flags.Int64Var(&m.assumedRevision, "assume-source-had-revision", 0, "Reload a target at this revision although etcd has compacted it and cannot prove that it has not gone back. The refusal names the value")
	return m
}

// getTLSReloader returns nil if the authorities come from a pipe, which can be read only once.
func getTLSReloader(files transport.TLSInfo) func() (*tls.Config, error) {
	if info, err := os.Stat(files.TrustedCAFile); err == nil && !info.Mode().IsRegular() {
		return nil
	}
	return files.ClientConfig
}

func (c *connectionFlags) resolveCluster() (cluster follow.Cluster, err error) {
	cluster.ReloadTLS = getTLSReloader(c.resolveFiles())
	if cluster.Endpoints, cluster.TLS, err = c.resolveEndpoints(); err == nil {
		cluster.User, cluster.Password, err = c.resolveCredentials()
	}
	return cluster, err
}

func (m *migrationFlags) resolveSource() (source follow.Cluster, err error) {
	if m.sourceEndpoints == "" {
		return source, errors.New("--source-endpoints is required")
	}
	source.ReloadTLS = getTLSReloader(m.sourceFiles)
	if source.TLS, err = m.sourceFiles.ClientConfig(); err != nil {
		return source, fmt.Errorf("load --source-cacert, --source-cert and --source-key: %w", err)
	}
	if source.Endpoints, err = parseEndpoints(m.sourceEndpoints, m.sourceFiles.TrustedCAFile != "" || !m.sourceFiles.Empty()); err != nil {
		return source, fmt.Errorf("--source-endpoints: %w", err)
	}
	source.User, source.Password, _ = strings.Cut(cmp.Or(m.sourceUser, os.Getenv("LEVEE_SOURCE_USER")), ":")
	return source, nil
}

// resolveWorkDirectory has a default that does not depend on the current directory, because a later command needs the snapshot of an interrupted reload.
func (m *migrationFlags) resolveWorkDirectory() (string, error) {
	if m.workDirectory != "" {
		return m.workDirectory, nil
	}
	stateDirectory, err := consensus.GetDefaultStateDirectory()
	if err != nil {
		return "", fmt.Errorf("--work-dir is required, because the home directory is unknown: %w", err)
	}
	return filepath.Join(stateDirectory, "migrate"), nil
}

// runMigration calls run within the memory budget.
func runMigration[Result any](command *cobra.Command, flags *migrationFlags, run func(follow.Options) (Result, error)) (result Result, _ error) {
	source, sourceErr := flags.resolveSource()
	target, targetErr := flags.target.resolveCluster()
	workDirectory, directoryErr := flags.resolveWorkDirectory()
	if err := errors.Join(sourceErr, targetErr, directoryErr); err != nil {
		return result, err
	}
	// The target gets the source's users.
	if target.User == "" {
		target.User, target.Password = source.User, source.Password
	} else if source.User == "" {
		source.User, source.Password = target.User, target.Password
	}
	return runWithinBudget(command.Context(), *flags.memoryBudget, func(plan *budget.Plan) (Result, error) {
		return run(follow.Options{
			Source: source, Target: target, WorkDirectory: workDirectory, Plan: plan, Output: command.ErrOrStderr(), AssumedRevision: mvcc.Revision(flags.assumedRevision),
		})
	})
}
