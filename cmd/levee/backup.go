package main

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/transfer/backup"
	"levee.example/levee/internal/transfer/backup/objectstore"
)

const (
	minBackupInterval = 10 * time.Millisecond
	maxBackupInterval = time.Hour
)

// archiveFlags holds the flags that name an archive.
type archiveFlags struct{ location, s3Endpoint string }

func addArchiveFlags(command *cobra.Command) *archiveFlags {
	a, flags := &archiveFlags{}, command.Flags()
	flags.StringVar(&a.location, "archive", "", "Directory, or s3://BUCKET/PREFIX, that holds the snapshots and changes")
	flags.StringVar(&a.s3Endpoint, "s3-endpoint", "", "URL of the bucket's server (default: $AWS_ENDPOINT_URL_S3, $AWS_ENDPOINT_URL, or https://s3.amazonaws.com)")
	return a
}

// getConfiguredEndpoint returns "" for the default.
func (a *archiveFlags) getConfiguredEndpoint() string {
	return cmp.Or(a.s3Endpoint, os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
}

func (a *archiveFlags) resolveEndpoint() string {
	return strings.TrimSpace(cmp.Or(a.getConfiguredEndpoint(), "https://s3.amazonaws.com"))
}

// getWorkDirectoryName is the same for a later command of this archive, which deletes what a kill leaves there.
func (a *archiveFlags) getWorkDirectoryName() string {
	archiveHash := sha256.Sum256([]byte(a.getConfiguredEndpoint() + " " + a.location))
	return fmt.Sprintf("levee-backup-%x", archiveHash[:8])
}

// openStoreForWriting also refuses a near miss of a location, where the archive would never be found.
func (a *archiveFlags) openStoreForWriting() (objectstore.Store, error) {
	if err := objectstore.CheckLocation(a.location, a.s3Endpoint != ""); err != nil {
		return nil, fmt.Errorf("--archive %q: %w", a.location, err)
	}
	return a.openStore()
}

func (a *archiveFlags) openStore() (objectstore.Store, error) {
	store, err := objectstore.Open(a.location, a.resolveEndpoint())
	if err != nil {
		return nil, fmt.Errorf("--archive %q: %w", a.location, err)
	}
	return store, nil
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup",
		Short: "Keep a cluster's snapshots and changes in a directory or an S3 bucket, to restore any revision or time",
		Long: "Keep a cluster's snapshots and changes in a directory or an S3 bucket, to restore any revision or time.\n\n" +
			"The command runs until it is stopped. Run again, it continues where the archive ends.\n" +
			"A bucket's credentials come from $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY, or from ~/.aws/credentials.",
		Example: `  levee backup --archive /mnt/backup/levee --endpoints levee-1:2379,levee-2:2379,levee-3:2379
  levee backup verify --archive /mnt/backup/levee
  levee backup extract backup.db --archive /mnt/backup/levee --time 2027-01-09T14:30:00Z`,
		Args: cobra.NoArgs,

		PersistentPreRun: cancelOnHangup,
	}
	var options backup.RecordOptions
	connection, archive, memoryBudget, flags := addConnectionFlags(command), addArchiveFlags(command), addMemoryBudgetFlag(command), command.Flags()
	flags.DurationVar(&options.Interval, "interval", 2*time.Second, "Time between two uploads of changes")
	flags.DurationVar(&options.SnapshotInterval, "snapshot-interval", time.Hour, "Time between two snapshots")
	flags.DurationVar(&options.Retention, "retention", 72*time.Hour, "How far back the archive can restore")
	workDirectory := flags.String("work-dir", ".", "Directory for a snapshot and the changes until they are uploaded")
	metricsAddress := flags.String("listen-metrics", "", "HOST:PORT that serves /metrics (default: none)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().NFlag() == 0 {
			return command.Help()
		}
		var storeErr, clusterErr error
		options.Store, storeErr = archive.openStoreForWriting()
		options.Cluster, clusterErr = connection.resolveCluster()
		if err := errors.Join(storeErr, clusterErr, validateBackupTimes(options)); err != nil {
			return err
		}
		options.WorkDirectory, options.Output = filepath.Join(*workDirectory, archive.getWorkDirectoryName()), command.ErrOrStderr()
		if *metricsAddress != "" {
			registry, stopServer, err := serveMetrics(*metricsAddress)
			if err != nil {
				return fmt.Errorf("--listen-metrics: %w", err)
			}
			defer stopServer()
			options.Metrics = registry
		}
		_, err := runWithinBudget(command.Context(), *memoryBudget, func(*budget.Plan) (any, error) { return nil, backup.Record(command.Context(), options) })
		return err
	}
	command.AddCommand(newBackupVerifyCommand(), newBackupExtractCommand())
	return command
}

func validateBackupTimes(options backup.RecordOptions) (err error) {
	if options.Interval < minBackupInterval || options.Interval > maxBackupInterval {
		err = fmt.Errorf("--interval (%s) must be between %s and %s", options.Interval, minBackupInterval, maxBackupInterval)
	}
	if options.SnapshotInterval < options.Interval {
		err = errors.Join(err, fmt.Errorf("--snapshot-interval (%s) must be at least --interval (%s)", options.SnapshotInterval, options.Interval))
	}
	if options.Retention <= 0 {
		err = errors.Join(err, fmt.Errorf("--retention (%s) must be positive", options.Retention))
	}
	return err
}

func serveMetrics(address string) (_ *prometheus.Registry, stopServer func(), _ error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, nil, err
	}
	registry, routes := prometheus.NewRegistry(), http.NewServeMux()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	server := &http.Server{Handler: routes, ReadTimeout: time.Minute, WriteTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // It returns at Close.
	return registry, func() { _ = server.Close() }, nil
}
