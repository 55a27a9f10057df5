package config

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/spf13/pflag"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/write/autocompaction"
)

const (
	defaultDirectorySuffix        = ".levee"
	defaultProgressNotifyInterval = 10 * time.Minute
	defaultSlowRequestThreshold   = 300 * time.Millisecond
	// minimumElectionHeartbeats is etcd's lower bound on the election timeout, in heartbeat intervals.
	minimumElectionHeartbeats = 5
)

// Resolve completes a Config after its flags were parsed: it adds the
// environment and the configuration file, fills in the defaults, and reports
// every invalid setting. The notices are lines for the log.
func (c *Config) Resolve(flags *pflag.FlagSet, environment []string) (notices []string, err error) {
	if notices, err = applyEnvironment(flags, environment); err != nil {
		return nil, err
	}
	if c.ConfigFile != "" {
		fileConfig, fileFlags, fileNotices, err := loadFile(flags, c.ConfigFile)
		if err != nil {
			return nil, err
		}
		*c, flags, notices = *fileConfig, fileFlags, append(notices, fileNotices...)
	}
	c.HasSmallDiskReserve = slices.Contains(environment, "LEVEE_TEST_SMALL_DISK_RESERVE=1")
	flagNotices, errs := checkInapplicableFlags(flags)
	errs = append(errs, c.checkDefaultDirectory())
	c.applyDefaults()
	c.AutoCompaction, err = autocompaction.ParseRetention(c.AutoCompactionMode, c.AutoCompactionRetention)
	errs = append(errs, err, c.Auth.resolve(), c.Gateway.resolve())
	errs = slices.Concat(errs, c.validateChoices(), c.validateLimits(), c.validateURLs(), c.resolveTLS())
	return slices.Concat(notices, flagNotices, describePlaintextURLs("peer-", &c.PeerTLS, c.ListenPeerURLs)), errors.Join(errs...)
}

// Parse returns the resolved Config for command-line arguments alone.
func Parse(arguments ...string) (*Config, error) {
	flags := pflag.NewFlagSet("serve", pflag.ContinueOnError)
	config := Bind(flags)
	if err := flags.Parse(arguments); err != nil {
		return nil, err
	}
	_, err := config.Resolve(flags, nil)
	return config, err
}

// checkDefaultDirectory keeps a replaced etcd binary from serving an empty store next to etcd's data.
func (c *Config) checkDefaultDirectory() error {
	etcdDirectory := c.Name + ".etcd"
	_, etcdErr := os.Stat(filepath.Join(etcdDirectory, "member"))
	if _, leveeErr := os.Stat(c.Name + defaultDirectorySuffix); c.DataDirectory == "" && etcdErr == nil && leveeErr != nil {
		return fmt.Errorf("--data-dir is not set, and etcd's default directory %q has data: import it with `levee snapshot restore`, or set --data-dir to start empty", etcdDirectory)
	}
	return nil
}

func (c *Config) applyDefaults() {
	if c.DataDirectory == "" {
		c.DataDirectory = c.Name + defaultDirectorySuffix
	}
	if len(c.AdvertiseClientURLs) == 0 {
		c.AdvertiseClientURLs = c.ListenClientURLs
	}
	if len(c.AdvertisePeerURLs) == 0 {
		c.AdvertisePeerURLs = c.ListenPeerURLs
	}
	if len(c.InitialCluster) == 0 {
		c.InitialCluster = InitialCluster{c.Name: c.AdvertisePeerURLs.GetStrings()}
	}
	c.MemoryTarget = budget.NewTarget(int64(c.MemoryBudgetBytes), max(budget.GetMinimumBytes(int64(c.GetMaxMessageBytes())), c.getKeyBudgetBytes()))
	if c.MemoryBudgetBytes == 0 {
		c.MemoryBudgetBytes = ByteSize(budget.GetDefaultBytes())
	}
	if c.SlowRequestThreshold == 0 {
		c.SlowRequestThreshold = defaultSlowRequestThreshold
	}
	if c.ProgressNotifyInterval == 0 {
		c.ProgressNotifyInterval = defaultProgressNotifyInterval
	}
}

func (c *Config) validateChoices() (errs []error) {
	for _, choice := range []struct {
		flag, value string
		allowed     []string
	}{
		{"initial-cluster-state", c.InitialClusterState, []string{"new", "existing"}},
		{"metrics", c.MetricsLevel, []string{"basic", "extensive"}},
		{"log-format", c.LogFormat, []string{"json", "console"}},
	} {
		if !slices.Contains(choice.allowed, choice.value) {
			errs = append(errs, fmt.Errorf("--%s=%q must be one of %q", choice.flag, choice.value, choice.allowed))
		}
	}
	return errs
}

func (c *Config) validateLimits() (errs []error) {
	for _, limit := range []struct {
		flag       string
		isPositive bool
	}{
		{"heartbeat-interval", c.HeartbeatMilliseconds > 0},
		{"max-request-bytes", c.MaxRequestBytes > 0},
		{"max-key-bytes", c.MaxKeyBytes > 0},
		{"max-txn-ops", c.MaxTxnOperationCount > 0},
		{"max-learners", c.MaxLearnerCount > 0},
		{"watch-progress-notify-interval", c.ProgressNotifyInterval > 0},
		{"watch-stall-timeout", c.WatchStallTimeout > 0},
		{"watch-lag-timeout", c.WatchLagTimeout > 0},
		{"list-stall-timeout", c.ListStallTimeout > 0},
		{"data-comparison-interval", c.DataComparisonInterval > 0},
		{"value-copy-delay", c.ValueCopyDelay > 0},
	} {
		if !limit.isPositive {
			errs = append(errs, fmt.Errorf("--%s must be greater than 0", limit.flag))
		}
	}
	for _, setting := range []struct {
		flag     string
		duration time.Duration
	}{
		{"grpc-keepalive-min-time", c.KeepaliveMinTime},
		{"grpc-keepalive-interval", c.KeepaliveInterval},
		{"grpc-keepalive-timeout", c.KeepaliveTimeout},
		{"warning-unary-request-duration", c.SlowRequestThreshold},
	} {
		if setting.duration < 0 {
			errs = append(errs, fmt.Errorf("--%s=%v must not be negative", setting.flag, setting.duration))
		}
	}
	if c.ElectionMilliseconds < minimumElectionHeartbeats*c.HeartbeatMilliseconds {
		errs = append(errs, fmt.Errorf("--election-timeout=%d must be at least %d times --heartbeat-interval=%d",
			c.ElectionMilliseconds, minimumElectionHeartbeats, c.HeartbeatMilliseconds))
	}
	if _, err := c.NewPlan(); err != nil {
		errs = append(errs, fmt.Errorf("--memory-budget: %w", err))
	} else if neededBytes := c.getKeyBudgetBytes(); neededBytes > int64(c.MemoryBudgetBytes) {
		errs = append(errs, fmt.Errorf("--max-key-bytes=%d needs a --memory-budget of at least %d bytes", int64(c.MaxKeyBytes), neededBytes))
	}
	return errs
}

// getKeyBudgetBytes returns the smallest budget for the longest key.
func (c *Config) getKeyBudgetBytes() int64 {
	return int64(min(c.MaxKeyBytes, c.MaxRequestBytes)) * budget.BytesPerKeyByte
}

// LowerMemoryBudget replaces the budget of a resolved Config, and reports the settings that need a larger one.
func (c *Config) LowerMemoryBudget(budgetBytes int64) error {
	c.MemoryBudgetBytes = ByteSize(budgetBytes)
	return errors.Join(c.validateLimits()...)
}

// NewPlan divides the memory budget.
func (c *Config) NewPlan() (*budget.Plan, error) {
	return budget.NewPlan(int64(c.MemoryBudgetBytes), int64(c.GetMaxMessageBytes()))
}

func (c *Config) validateURLs() (errs []error) {
	if c.Name == "" {
		errs = append(errs, errors.New("--name must not be empty"))
	}
	// The member list is stored as JSON, which replaces invalid bytes.
	for _, name := range append(slices.Sorted(maps.Keys(c.InitialCluster)), c.Name) {
		if !utf8.ValidString(name) {
			errs = append(errs, fmt.Errorf("--name or --initial-cluster: the name %q is not valid UTF-8", name))
			break
		}
	}
	if len(c.ListenClientURLs) == 0 || len(c.ListenPeerURLs) == 0 {
		errs = append(errs, errors.New("--listen-client-urls and --listen-peer-urls must each have a URL"))
	}
	for _, url := range c.AdvertisePeerURLs {
		// --force-new-cluster takes a member at an unlisted URL for a copy, and ignores the leader of its cluster.
		if net.ParseIP(url.Hostname()).IsUnspecified() && (len(c.InitialCluster) > 1 || c.ForceNewCluster) {
			errs = append(errs, fmt.Errorf("other members cannot dial %s: set --initial-advertise-peer-urls to this machine's address", &url))
		}
	}
	return errs
}
