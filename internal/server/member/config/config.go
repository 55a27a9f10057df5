// Package config reads a member's settings from etcd's flags, ETCD_* variables
// and configuration file.
package config

import (
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/pflag"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/write/autocompaction"
	"levee.example/levee/internal/write/execute"
)

// Config holds a member's settings. It is complete once Resolve has succeeded.
type Config struct {
	Name          string
	DataDirectory string
	ConfigFile    string

	ListenClientURLs, AdvertiseClientURLs URLList
	ListenPeerURLs, AdvertisePeerURLs     URLList
	ListenMetricsURLs                     URLList
	ListenClientHTTPURLs                  URLList

	InitialCluster      InitialCluster
	InitialClusterState string
	InitialClusterToken string
	ForceNewCluster     bool
	ReplacesClusterID   ClusterID
	CompletesRestore    bool
	MaxLearnerCount     int

	HeartbeatMilliseconds, ElectionMilliseconds uint

	MaxRequestBytes      ByteSize
	MaxTxnOperationCount int
	MaxKeyBytes          ByteSize
	// QuotaBytes is zero if the disk is the only limit.
	QuotaBytes              ByteSize
	AutoCompactionMode      string
	AutoCompactionRetention string
	// AutoCompaction is the parsed form of the two fields above.
	AutoCompaction         autocompaction.Retention
	ProgressNotifyInterval time.Duration

	KeepaliveMinTime, KeepaliveInterval, KeepaliveTimeout time.Duration

	ClientTLS, PeerTLS           transport.TLSInfo
	ClientAutoTLS, PeerAutoTLS   bool
	SelfSignedValidityYears      uint
	CipherSuites                 StringList
	TLSMinVersion, TLSMaxVersion string

	Auth    Auth
	Gateway Gateway

	LogLevel     LogLevel
	LogFormat    string
	LogOutputs   StringList
	MetricsLevel string
	EnablePprof  bool
	// SlowRequestThreshold is the duration from which a call is logged.
	SlowRequestThreshold time.Duration

	MemoryBudgetBytes ByteSize
	// MemoryTarget is the budget over time. MemoryBudgetBytes is that of the next plan.
	MemoryTarget     *budget.Target
	WitnessDirectory string
	StateDirectory   string
	TrustDisk        bool
	// LogRetentionLimitBytes and LogSegmentBytes are zero for their components' defaults.
	LogRetentionLimitBytes, LogSegmentBytes ByteSize
	WatchStallTimeout, WatchLagTimeout      time.Duration
	ListStallTimeout                        time.Duration
	DataComparisonInterval                  time.Duration
	ValueCopyDelay                          time.Duration

	// CorruptGeneration has no flag. It is empty, or the path of a generation that has failed a check in an earlier start of this process.
	CorruptGeneration string
	// LogFileSystem has no flag. It is nil unless a test injects faults into the log's files.
	LogFileSystem vfs.FS
	// HasSmallDiskReserve has no flag. Tests set it, or $LEVEE_TEST_SMALL_DISK_RESERVE=1, to save 252 MiB
	// for each member. Such a member may not survive a full disk. See journal/test-disk-space.md.
	HasSmallDiskReserve bool

	// peersInheritLists means that RestrictSharedAuthority has set PeerTLS.CRLFile.
	peersInheritLists bool
	// acceptsClientsAsPeers means that both sides trust one authority, and that peers have no allowed names.
	acceptsClientsAsPeers bool
	// logQueues holds the queue of each output that NewLogger has opened.
	logQueues []*logQueue
}

// messageOverheadBytes is how far a message may exceed --max-request-bytes and
// still be refused with etcd's error instead of gRPC's.
const messageOverheadBytes = 512 << 10

// GetMaxMessageBytes returns the size of the largest message that is read from a client.
func (c *Config) GetMaxMessageBytes() int { return int(c.MaxRequestBytes) + messageOverheadBytes }

// GetHeartbeatInterval returns --heartbeat-interval.
func (c *Config) GetHeartbeatInterval() time.Duration {
	return time.Duration(c.HeartbeatMilliseconds) * time.Millisecond
}

// GetElectionTimeout returns --election-timeout.
func (c *Config) GetElectionTimeout() time.Duration {
	return time.Duration(c.ElectionMilliseconds) * time.Millisecond
}

// Bind adds every flag to flags, and returns the Config that they write to.
func Bind(flags *pflag.FlagSet) *Config {
	c := &Config{
		ListenClientURLs: URLList{{Scheme: "http", Host: "localhost:2379"}},
		ListenPeerURLs:   URLList{{Scheme: "http", Host: "localhost:2380"}},
		MaxRequestBytes:  3 << 19,
		MaxKeyBytes:      execute.DefaultMaxKeyBytes,
		LogLevel:         LogLevel(slog.LevelInfo),
		LogOutputs:       StringList{"stderr"},
	}
	flags.SortFlags = false
	own := pflag.NewFlagSet("levee", pflag.ContinueOnError)
	own.SortFlags = false
	c.bindLeveeFlags(own)
	own.VisitAll(func(flag *pflag.Flag) { flag.Annotations = map[string][]string{leveeAnnotation: nil} })
	flags.AddFlagSet(own)
	c.bindMemberFlags(flags)
	c.bindLimitFlags(flags)
	c.bindTLSFlags(flags)
	c.Auth.bindFlags(flags)
	c.Gateway.bindFlags(flags)
	c.bindMonitoringFlags(flags)
	bindInapplicableFlags(flags)
	return c
}

// leveeAnnotation marks the flags that etcd does not have.
const leveeAnnotation = "levee"

func (c *Config) bindLeveeFlags(flags *pflag.FlagSet) {
	flags.Var(&c.MemoryBudgetBytes, "memory-budget", "Memory that the member never exceeds, such as 2GiB (default: the cgroup's limit, or else 2GiB)")
	flags.StringVar(&c.WitnessDirectory, "witness-directory", "", "Directory in memory that outlives the process; it tells a restart from a disk that went back (default /dev/shm/levee-UID)")
	flags.StringVar(&c.StateDirectory, "state-directory", "", "Directory that outlives a reboot and the data's volume; it keeps a member that has lost its data from founding a second cluster (default $XDG_STATE_HOME/levee or ~/.local/state/levee)")
	flags.BoolVar(&c.TrustDisk, "trust-disk", false, "After reboots, wait only 60s for all voters. It applies to one recovery, and can lose writes if the data directory is an old copy")
	flags.BoolVar(&c.CompletesRestore, "complete-restore", false, "Record that the members from before the restore are deleted, so that no unrelated cluster suspends this one")
	flags.Var(&c.ReplacesClusterID, "replaces-cluster-id", "End a suspension after a restore by continuing in place of this cluster; stop its members first")
	flags.Var(&c.LogRetentionLimitBytes, "log-retention-limit", "Most log that is kept only for a slow member before it gets a snapshot (default: derived from the data size)")
	flags.Var(&c.LogSegmentBytes, "log-segment-size", "Size of one log file (default 64MiB, or 1/64 of a disk below 4GiB)")
	flags.Var(&c.MaxKeyBytes, "max-key-bytes", "Largest key that can be put; at most 1/1024 of the memory budget")
	flags.DurationVar(&c.WatchStallTimeout, "watch-stall-timeout", 30*time.Second, "Evict a stream with a single watch that accepts nothing for this long")
	flags.DurationVar(&c.WatchLagTimeout, "watch-lag-timeout", time.Minute, "Stop delaying reclamation for a watcher that takes this long to read one revision")
	flags.DurationVar(&c.ListStallTimeout, "list-stall-timeout", 5*time.Second, "Close a connection that leaves a response unread for this long while others need its memory")
	flags.DurationVar(&c.DataComparisonInterval, "data-comparison-interval", 6*time.Hour, "Time between two comparisons of all members' stored keys and values")
	flags.DurationVar(&c.ValueCopyDelay, "value-copy-delay", 10*time.Second, "Interval at which values move from the log to the key-ordered store. Often overwritten ones wait up to 30 s more")
}

func (c *Config) bindMemberFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.ConfigFile, "config-file", "", "etcd YAML file; it replaces etcd's flags and variables")
	flags.StringVar(&c.Name, "name", "default", "Name of this member")
	flags.StringVar(&c.DataDirectory, "data-dir", "", "Data directory (default NAME.levee)")
	flags.Var(&c.ListenClientURLs, "listen-client-urls", "URLs to listen on for clients")
	flags.Var(&c.AdvertiseClientURLs, "advertise-client-urls", "Client URLs to publish (default: --listen-client-urls)")
	flags.Var(&c.ListenPeerURLs, "listen-peer-urls", "URLs to listen on for other members")
	flags.Var(&c.AdvertisePeerURLs, "initial-advertise-peer-urls", "Peer URLs to publish (default: --listen-peer-urls)")
	flags.Var(&c.InitialCluster, "initial-cluster", "NAME=PEER_URL of every member (default: this member alone)")
	flags.StringVar(&c.InitialClusterState, "initial-cluster-state", "new", "new, or existing to join a cluster")
	flags.StringVar(&c.InitialClusterToken, "initial-cluster-token", "etcd-cluster", "Token that the initial members share")
	flags.BoolVar(&c.ForceNewCluster, "force-new-cluster", false, "Make this member the only one, keeping its data")
	flags.IntVar(&c.MaxLearnerCount, "max-learners", 32, "Most learners (read replicas) in the cluster")
	flags.UintVar(&c.HeartbeatMilliseconds, "heartbeat-interval", 100, "Heartbeat interval in milliseconds")
	flags.UintVar(&c.ElectionMilliseconds, "election-timeout", 1000, "Election timeout in milliseconds")
}

func (c *Config) bindLimitFlags(flags *pflag.FlagSet) {
	flags.Var(&c.MaxRequestBytes, "max-request-bytes", "Largest write request")
	flags.IntVar(&c.MaxTxnOperationCount, "max-txn-ops", 128, "Most operations in one list of a transaction")
	flags.Var(quotaValue{&c.QuotaBytes}, "quota-backend-bytes", "Size of the uncompacted data at which the NOSPACE alarm is raised (default: the disk is the limit)")
	flags.StringVar(&c.AutoCompactionMode, "auto-compaction-mode", "periodic", "periodic or revision")
	flags.StringVar(&c.AutoCompactionRetention, "auto-compaction-retention", "0", "History to keep: a duration, hours, or a revision count; 0 turns automatic compaction off")
	flags.DurationVar(&c.ProgressNotifyInterval, "watch-progress-notify-interval", defaultProgressNotifyInterval, "Interval of progress notifications to idle watchers")
	flags.DurationVar(&c.KeepaliveMinTime, "grpc-keepalive-min-time", 5*time.Second, "Shortest interval at which a client may ping")
	flags.DurationVar(&c.KeepaliveInterval, "grpc-keepalive-interval", 2*time.Hour, "Idle time after which the member pings a client")
	flags.DurationVar(&c.KeepaliveTimeout, "grpc-keepalive-timeout", 20*time.Second, "Time to wait for the answer to that ping")
}

func (c *Config) bindTLSFlags(flags *pflag.FlagSet) {
	for _, side := range []struct {
		prefix, audience string
		info             *transport.TLSInfo
	}{{"", "clients", &c.ClientTLS}, {"peer-", "peers", &c.PeerTLS}} {
		flags.StringVar(&side.info.CertFile, side.prefix+"cert-file", "", "Certificate shown to "+side.audience+"; read again for every connection")
		flags.StringVar(&side.info.KeyFile, side.prefix+"key-file", "", "Key of --"+side.prefix+"cert-file")
		flags.StringVar(&side.info.TrustedCAFile, side.prefix+"trusted-ca-file", "", "Authorities that sign the certificates of "+side.audience+"; read again for every connection; implies --"+side.prefix+"client-cert-auth")
		flags.BoolVar(&side.info.ClientCertAuth, side.prefix+"client-cert-auth", false, "Require a certificate from "+side.audience)
	}
	flags.StringVar(&c.ClientTLS.CRLFile, "client-crl-file", "", "Revoked client certificates")
	flags.Var((*StringList)(&c.ClientTLS.AllowedHostnames), "client-cert-allowed-hostname", "Accept only client certificates for these names")
	flags.Var((*StringList)(&c.ClientTLS.AllowedCNs), "client-cert-allowed-cn", "Accept only client certificates with these common names")
	flags.StringVar(&c.PeerTLS.ClientCertFile, "peer-client-cert-file", "", "Certificate for dialing peers (default: --peer-cert-file)")
	flags.StringVar(&c.PeerTLS.ClientKeyFile, "peer-client-key-file", "", "Key of --peer-client-cert-file")
	flags.StringVar(&c.PeerTLS.CRLFile, "peer-crl-file", "", "Revoked peer certificates")
	flags.Var((*StringList)(&c.PeerTLS.AllowedCNs), "peer-cert-allowed-cn", "Accept only peer certificates with these common names")
	flags.Var((*StringList)(&c.PeerTLS.AllowedHostnames), "peer-cert-allowed-hostname", "Accept only peer certificates for these names")
	flags.BoolVar(&c.PeerTLS.SkipClientSANVerify, "peer-skip-client-san-verification", false, "Accept a peer from an address that its certificate does not name")
	flags.BoolVar(&c.ClientAutoTLS, "auto-tls", false, "Without --cert-file, show clients a self-signed certificate")
	flags.BoolVar(&c.PeerAutoTLS, "peer-auto-tls", false, "Without --peer-cert-file, encrypt with self-signed certificates; peers are not authenticated")
	flags.UintVar(&c.SelfSignedValidityYears, "self-signed-cert-validity", 1, "Years for which those certificates are valid")
	flags.Var(&c.CipherSuites, "cipher-suites", "TLS 1.2 cipher suites (default: Go's)")
	flags.StringVar(&c.TLSMinVersion, "tls-min-version", "TLS1.2", "TLS1.2 or TLS1.3")
	flags.StringVar(&c.TLSMaxVersion, "tls-max-version", "", "TLS1.2 or TLS1.3 (default: Go's newest)")
}

func (c *Config) bindMonitoringFlags(flags *pflag.FlagSet) {
	flags.Var(&c.ListenMetricsURLs, "listen-metrics-urls", "More URLs that serve only /metrics and the health probes")
	flags.Var(&c.ListenClientHTTPURLs, "listen-client-http-urls", "URLs that serve the HTTP endpoints instead of --listen-client-urls")
	flags.StringVar(&c.MetricsLevel, "metrics", "basic", "basic, or extensive to add RPC latency histograms")
	flags.BoolVar(&c.EnablePprof, "enable-pprof", false, "Serve /debug/pprof/ on the client URLs")
	flags.DurationVar(&c.SlowRequestThreshold, "warning-unary-request-duration", defaultSlowRequestThreshold, "Log requests and lists that take this long")
	flags.Var(&c.LogLevel, "log-level", "debug, info, warn or error")
	flags.StringVar(&c.LogFormat, "log-format", "json", "json or console")
	flags.Var(&c.LogOutputs, "log-outputs", "stderr, stdout or file paths")
}
