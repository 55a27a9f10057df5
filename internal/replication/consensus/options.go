package consensus

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/consensus/protocol"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/storage/raftlog"
)

// Defaults of Options. The first three are etcd's.
const (
	DefaultHeartbeatInterval      = 100 * time.Millisecond
	DefaultElectionTimeout        = time.Second
	DefaultMaxRequestBytes        = 1536 << 10
	DefaultLogRetentionLimitBytes = 32 << 30
	defaultMemoryBytes            = 64 << 20
	defaultTrustDiskTimeout       = time.Minute
)

const (
	// maxProposalBytes limits a request, whatever the options are.
	maxProposalBytes = 1 << 30
	// peerMessageMarginBytes is what every release accepts in a peer message beyond its largest request.
	peerMessageMarginBytes = 32 << 20
)

// Values of Options.InitialClusterState.
const (
	ClusterStateNew      = "new"
	ClusterStateExisting = "existing"
)

// Options configures a Node. Zero durations and sizes select the defaults.
type Options struct {
	Name string
	// InitialCluster maps each member's name to its peer URLs. It, InitialClusterState and
	// InitialClusterToken are used only while the data directory has no identity.
	InitialCluster      map[string][]string
	InitialClusterState string
	InitialClusterToken string

	AdvertisePeerURLs, AdvertiseClientURLs []string
	// PeerListeners are plaintext or TLS listeners, which the Node closes.
	PeerListeners []net.Listener
	// MaxPeerHandshakeCount is peer.Options.MaxHandshakeCount.
	MaxPeerHandshakeCount int
	// OnPeerTLSError, if not nil, receives the error of each failed incoming TLS handshake.
	OnPeerTLSError func(remoteAddress net.Addr, err error)
	// GetPeerClientTLS is called for each dial of an https URL.
	GetPeerClientTLS func() (*tls.Config, error)

	HeartbeatInterval, ElectionTimeout time.Duration
	// RequestTimeout limits a proposal, a read and a leader call. It defaults to 5 s plus two election timeouts, as in etcd.
	RequestTimeout time.Duration
	// MemoryBytes is divided among the queues. It does not include the log's cache.
	MemoryBytes int64
	// MaxRequestBytes is the clients' limit. Propose accepts twice as much, for the overhead of encoding.
	MaxRequestBytes int
	// BudgetBytes is the whole memory budget. It limits a received entry, and is published for Node.GetSmallestBudgetBytes.
	BudgetBytes int64
	// MaxLearnerCount limits the learners. It defaults to the limit on all members.
	MaxLearnerCount int
	// LogRetentionLimitBytes limits the log that is kept only for a slow member.
	LogRetentionLimitBytes int64
	// GetFreeDiskBytes lets retention yield to a filling disk. It may be nil.
	GetFreeDiskBytes func() (int64, error)

	// WitnessDirectory should be memory-backed and outlive the process. It defaults to a directory under /dev/shm.
	WitnessDirectory string
	// StateDirectory should outlive a reboot and the data directory. It defaults to a directory under XDG_STATE_HOME.
	StateDirectory string
	// DataDirectory is the path that holds Identity and Log. The Node reads only its device number.
	DataDirectory string
	// TrustDisk, ForceNewCluster, CompletesRestore and ReplacesClusterID are documented in protocol.Config.
	TrustDisk, ForceNewCluster, CompletesRestore bool
	ReplacesClusterID                            uint64
	// HasFailedCheck is documented in protocol.Description. CheckOtherCopies does not count such a member.
	HasFailedCheck bool
	// TrustDiskTimeout is how long a member with TrustDisk waits for all voters.
	TrustDiskTimeout time.Duration

	Identity     IdentityStore
	Log          *raftlog.Log
	StateMachine StateMachine
	// Snapshots may be nil. The log is then retained without limit.
	Snapshots Snapshots
	Scheduler *admission.Scheduler
	// OnFatalError is called after a disk or apply error has stopped the Node. It may be nil.
	OnFatalError func(error)
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
}

func (o *Options) applyDefaults() {
	o.InitialClusterState = cmp.Or(o.InitialClusterState, ClusterStateNew)
	o.HeartbeatInterval = cmp.Or(o.HeartbeatInterval, DefaultHeartbeatInterval)
	o.ElectionTimeout = cmp.Or(o.ElectionTimeout, DefaultElectionTimeout)
	o.RequestTimeout = cmp.Or(o.RequestTimeout, 5*time.Second+2*o.ElectionTimeout)
	o.TrustDiskTimeout = cmp.Or(o.TrustDiskTimeout, defaultTrustDiskTimeout)
	o.MemoryBytes = cmp.Or(o.MemoryBytes, defaultMemoryBytes)
	o.MaxRequestBytes = cmp.Or(o.MaxRequestBytes, DefaultMaxRequestBytes)
	o.LogRetentionLimitBytes = cmp.Or(o.LogRetentionLimitBytes, DefaultLogRetentionLimitBytes)
	o.MaxLearnerCount = cmp.Or(o.MaxLearnerCount, membership.MaxMemberCount)
	o.WitnessDirectory = cmp.Or(o.WitnessDirectory, getDefaultWitnessDirectory())
	o.Logger = cmp.Or(o.Logger, slog.Default())
	if o.Scheduler == nil {
		o.Scheduler = admission.NewScheduler(1)
	}
}

func getDefaultWitnessDirectory() string {
	parent := "/dev/shm"
	if runtime.GOOS != "linux" {
		parent = os.TempDir()
	}
	return filepath.Join(parent, fmt.Sprintf("levee-%d", os.Getuid()))
}

// validate reports every violation, and normalizes AdvertisePeerURLs.
func (o *Options) validate() error {
	var violations []error
	peerURLs, err := membership.NormalizePeerURLs(o.AdvertisePeerURLs)
	if err != nil {
		violations = append(violations, fmt.Errorf("--initial-advertise-peer-urls: %w", err))
	}
	o.AdvertisePeerURLs = peerURLs
	if err := (Member{Name: o.Name, ClientURLs: o.AdvertiseClientURLs}).CheckSize(); err != nil {
		violations = append(violations, fmt.Errorf("--name and --advertise-client-urls: %w", err))
	}
	if o.InitialClusterState != ClusterStateNew && o.InitialClusterState != ClusterStateExisting {
		violations = append(violations, fmt.Errorf("--initial-cluster-state is %q, expected %q or %q", o.InitialClusterState, ClusterStateNew, ClusterStateExisting))
	}
	if o.HeartbeatInterval < time.Millisecond || o.ElectionTimeout < 5*o.HeartbeatInterval {
		violations = append(violations, fmt.Errorf("--heartbeat-interval (%v) must be at least 1ms, and --election-timeout (%v) at least 5 times as long",
			o.HeartbeatInterval, o.ElectionTimeout))
	}
	if o.MemoryBytes < 0 || o.MaxRequestBytes < 0 || o.LogRetentionLimitBytes < 0 {
		violations = append(violations, fmt.Errorf("MemoryBytes (%d), --max-request-bytes (%d) and --log-retention-limit (%d) must be positive",
			o.MemoryBytes, o.MaxRequestBytes, o.LogRetentionLimitBytes))
	}
	if relative, err := filepath.Rel(o.DataDirectory, o.StateDirectory); o.StateDirectory != "" && err == nil && filepath.IsLocal(relative) {
		violations = append(violations, fmt.Errorf("--state-directory (%q) must be outside --data-dir (%q)", o.StateDirectory, o.DataDirectory))
	}
	if o.Identity == nil || o.Log == nil || o.StateMachine == nil {
		violations = append(violations, errors.New("the options Identity, Log and StateMachine are required"))
	}
	return errors.Join(violations...)
}

func (o *Options) getTickInterval() time.Duration {
	return o.HeartbeatInterval / protocol.TicksPerHeartbeat
}

// getMinLeaderSilence is at least 250 ms whatever the flags are, because a CPU quota or one TCP retransmission causes shorter gaps.
func (o *Options) getMinLeaderSilence() time.Duration {
	return max(o.ElectionTimeout/4, 5*o.HeartbeatInterval/2, 250*time.Millisecond)
}

func (o *Options) getDialInterval() time.Duration { return 2 * o.HeartbeatInterval }

func (o *Options) getMaxProposalBytes() int { return min(2*o.MaxRequestBytes, maxProposalBytes) }

// getMaxPeerProposalBytes returns the largest request that a member with a higher MaxRequestBytes may propose.
func (o *Options) getMaxPeerProposalBytes() int {
	return max(o.getMaxProposalBytes(), int(o.MemoryBytes))
}
