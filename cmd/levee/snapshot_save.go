package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	etcdsnapshot "go.etcd.io/etcd/client/v3/snapshot"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/transfer/snapshot"
)

// keepaliveInterval makes a backup fail whose member has stopped responding.
const keepaliveInterval = 30 * time.Second

func newSnapshotSaveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "save FILE",
		Short: "Take a backup from one member, and verify it",
		Long: "Take a backup from one member, and verify it.\n\n" +
			"The backup has every write that was acknowledged before the command started. The command fails if the\n" +
			"member cannot confirm that with a majority, unless --allow-stale is given.",
		Example: `  levee snapshot save backup.db --endpoints http://192.0.2.1:2379

  # The majority is lost, or the member waits after a reboot
  levee snapshot save backup.db --endpoints http://192.0.2.1:2379 --allow-stale`,
		Args: cobra.ExactArgs(1),
	}
	connection, flags := addConnectionFlags(command), command.Flags()
	// This is off by default, because a scheduled backup would otherwise succeed with old data. See journal/revision-bump.md.
	allowsStale := flags.Bool("allow-stale", false, "Accept the data of a member without a majority, which may lack acknowledged writes")
	format := addOutputFormatFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		urls, tlsConfig, err := connection.resolveEndpoints()
		if err != nil {
			return err
		}
		if len(urls) != 1 {
			return fmt.Errorf("--endpoints names %d members, expected exactly one", len(urls))
		}
		authorization, err := connection.getAuthorization()
		if err != nil {
			return err
		}
		ctx := command.Context()
		if authorization != "" {
			ctx = metadata.AppendToOutgoingContext(ctx, "authorization", authorization)
		}
		if *allowsStale {
			ctx = metadata.AppendToOutgoingContext(ctx, api.AllowStaleBackupKey, "true")
		}
		client := clientv3.Config{
			Endpoints: urls, TLS: tlsConfig, DialKeepAliveTime: keepaliveInterval, DialKeepAliveTimeout: keepaliveInterval,
			DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(disableWaitForReady)},
		}
		status, err := saveVerifiedBackup(ctx, client, arguments[0], newProgressPrinter(command.ErrOrStderr()))
		if err != nil {
			return fmt.Errorf("save a backup of %s to %s: %w", urls[0], arguments[0], err)
		}
		return printSnapshotStatus(command.OutOrStdout(), status, *format)
	}
	return command
}

// disableWaitForReady makes a failed connection an error that names the cause. clientv3 would wait forever.
func disableWaitForReady(
	ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, openStream grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	return openStream(ctx, description, connection, method, append(options, grpc.WaitForReady(false))...)
}

// saveVerifiedBackup replaces the file at path only with a complete, verified and durable backup.
func saveVerifiedBackup(ctx context.Context, client clientv3.Config, path string, reportProgress snapshot.ProgressFunc) (_ snapshot.Status, err error) {
	// Several commands can save to one path at a time.
	temporaryDirectory, err := os.MkdirTemp(filepath.Dir(path), filepath.Base(path)+".unverified-")
	if err != nil {
		return snapshot.Status{}, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(temporaryDirectory)) }()
	unverifiedPath := filepath.Join(temporaryDirectory, "backup")
	if _, err := etcdsnapshot.SaveWithVersion(ctx, zap.NewNop(), client, unverifiedPath); err != nil {
		return snapshot.Status{}, err
	}
	// The verification must read what the disk has stored.
	file, err := vfs.Default.Open(unverifiedPath)
	if err != nil {
		return snapshot.Status{}, err
	}
	diskio.DropPageCache(file, 0, 0)
	diskio.CloseReadOnlyFile(file)
	status, err := snapshot.GetStatus(ctx, unverifiedPath, reportProgress)
	if err == nil {
		err = os.Rename(unverifiedPath, path)
	}
	if err != nil {
		return status, err
	}
	return status, diskio.SyncDirectory(vfs.Default, filepath.Dir(path))
}
