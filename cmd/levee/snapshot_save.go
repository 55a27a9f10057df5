package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	etcdsnapshot "go.etcd.io/etcd/client/v3/snapshot"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot"
)

// keepaliveInterval makes a backup fail whose member has stopped responding.
const keepaliveInterval = 30 * time.Second

// catchUpTimeout is the time in which etcd answers a linearizable read, with its default flags.
const catchUpTimeout = 7 * time.Second

// staleStartTimeout is the wait for the start of a stale backup while another endpoint remains. A member does not limit that wait.
const staleStartTimeout = 75 * time.Second

func newSnapshotSaveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "save FILE",
		Short: "Take a backup from one member, and verify it",
		Long: "Take a backup from one member, and verify it.\n\n" +
			"The backup has every write that was acknowledged before the command started. The command fails if the\n" +
			"member cannot confirm that with a majority, unless --allow-stale is given.\n\n" +
			"The endpoints are tried in order, until one gives a valid backup. A standby, or the source of a cutover,\nis used only if no other cluster answers.\n" +
			"If FILE is -, the backup is verified in $TMPDIR, and then written to standard output.",
		Example: `  levee snapshot save backup.db --endpoints http://192.0.2.1:2379,http://192.0.2.2:2379

  # The majority is lost, or the member waits after a reboot
  levee snapshot save backup.db --endpoints http://192.0.2.1:2379 --allow-stale`,
		Args: cobra.ExactArgs(1),
	}
	connection, flags := addConnectionFlags(command), command.Flags()
	// This is off by default, because a scheduled backup would otherwise succeed with old data. See journal/revision-bump.md.
	allowsStale := flags.Bool("allow-stale", false, "Accept the data of a member without a majority, which may lack acknowledged writes")
	format := addOutputFormatFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		cluster, err := connection.resolveCluster()
		if err != nil {
			return err
		}
		ctx := command.Context()
		urls, err := selectSnapshotEndpoints(ctx, cluster, *allowsStale, command.ErrOrStderr())
		if err != nil {
			return err
		}
		if *allowsStale {
			ctx = metadata.AppendToOutgoingContext(ctx, api.AllowStaleBackupKey, "true")
		}
		client := clientv3.Config{
			Endpoints: urls, TLS: cluster.TLS, DialKeepAliveTime: keepaliveInterval, DialKeepAliveTimeout: keepaliveInterval,
			DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(disableWaitForReady, stopRetriesAfterRefusal), snapshot.LimitDownloadStalls(snapshot.DownloadStallTimeout)},
		}
		if arguments[0] == "-" {
			return writeBackupToOutput(ctx, client, connection.credentialFlags, command, *format)
		}
		status, err := saveFirstValidBackup(ctx, client, connection.credentialFlags, staleStartTimeout, arguments[0], command.ErrOrStderr())
		if err != nil {
			return err
		}
		return printSnapshotStatus(command.OutOrStdout(), status, *format)
	}
	return command
}

// saveFirstValidBackup tries each of client.Endpoints, and prints the progress and the failures to log.
// If ctx accepts a stale backup, each endpoint but the last has startTimeout to begin it.
func saveFirstValidBackup(
	ctx context.Context, client clientv3.Config, credentials credentialFlags, startTimeout time.Duration, path string, log io.Writer,
) (status snapshot.Status, err error) {
	urls, dialOptions := client.Endpoints, client.DialOptions
	for index, url := range urls {
		if err != nil {
			_, _ = fmt.Fprintf(log, "Trying the next endpoint after an error: %v\n", err)
		}
		client.Endpoints, client.DialOptions = []string{url}, dialOptions
		if acceptsStaleBackup(ctx) && index < len(urls)-1 {
			client.DialOptions = append(slices.Clone(dialOptions), snapshot.LimitDownloadStart(startTimeout))
		}
		endpoint, inspectionErr := inspectEndpoint(ctx, client, credentials)
		if inspectionErr != nil {
			return status, inspectionErr
		} else if endpoint.isStandby() {
			_, _ = fmt.Fprintln(log, endpoint.describeStandby())
		}
		if status, err = saveVerifiedBackup(endpoint.addAuthorization(ctx), client, path, newProgressPrinter(log)); err == nil {
			return status, nil
		}
		if err = fmt.Errorf("save a backup of %s to %s: %w", endpoint.url, path, errors.Join(endpoint.loginErr, err)); ctx.Err() != nil {
			break
		}
	}
	return status, err
}

// writeBackupToOutput writes nothing to command's output before the backup is verified.
func writeBackupToOutput(ctx context.Context, client clientv3.Config, credentials credentialFlags, command *cobra.Command, format outputFormat) error {
	directory, err := os.MkdirTemp("", "levee-backup-")
	if err != nil {
		return err
	}
	path := filepath.Join(directory, "backup.db")
	status, err := saveFirstValidBackup(ctx, client, credentials, staleStartTimeout, path, command.ErrOrStderr())
	if err != nil {
		return errors.Join(err, os.RemoveAll(directory))
	}
	file, err := os.Open(path)
	// A reader that blocks makes the operator kill the command.
	if err = errors.Join(err, os.RemoveAll(directory)); err == nil {
		_, err = io.Copy(command.OutOrStdout(), file)
	}
	if err := cmp.Or(err, file.Close()); err != nil {
		return fmt.Errorf("write the backup to standard output: %w", err)
	}
	return printSnapshotStatus(command.ErrOrStderr(), status, format)
}

// disableWaitForReady makes a failed connection an error that names the cause. clientv3 would wait forever.
func disableWaitForReady(
	ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, openStream grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	return openStream(ctx, description, connection, method, append(options, grpc.WaitForReady(false))...)
}

func acceptsStaleBackup(ctx context.Context) bool {
	outgoing, _ := metadata.FromOutgoingContext(ctx)
	return len(outgoing.Get(api.AllowStaleBackupKey)) > 0
}

// waitForLatestWrites returns the revision of a linearizable read on the only member of config, or zero if ctx accepts a stale backup.
func waitForLatestWrites(ctx context.Context, config clientv3.Config) (mvcc.Revision, error) {
	if acceptsStaleBackup(ctx) {
		return 0, nil
	}
	config.Logger, config.MaxUnaryRetries = zap.NewNop(), 1
	client, err := clientv3.New(config)
	if err != nil {
		return 0, err
	}
	defer func() { _ = client.Close() }() // It returns only the cancellation of its own context.
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), catchUpTimeout)
	defer cancel()
	response, err := pb.NewKVClient(client.ActiveConnection()).Range(ctx, &pb.RangeRequest{Key: []byte{0}, CountOnly: true})
	return mvcc.Revision(response.GetHeader().GetRevision()), err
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
	// A Levee member waits for the latest writes itself, and an etcd member does not.
	latestRevision, catchUpErr := waitForLatestWrites(ctx, client)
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
	// A load balancer can send the download to another member.
	if catchUpErr == nil && status.Revision < latestRevision {
		catchUpErr = fmt.Errorf("the snapshot has revision %d, and the cluster had revision %d before", status.Revision, latestRevision)
	}
	if err == nil && status.Format == snapshot.FormatEtcd && catchUpErr != nil {
		err = fmt.Errorf("this member cannot confirm that it has the latest writes; take the snapshot from another, or use --allow-stale: %w", catchUpErr)
	}
	if err == nil {
		err = os.Rename(unverifiedPath, path)
	}
	if err != nil {
		return status, err
	}
	return status, diskio.SyncDirectory(vfs.Default, filepath.Dir(path))
}
