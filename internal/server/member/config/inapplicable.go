package config

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// ignoredFlags are etcd's flags that tune something Levee does not have, or that
// only relax a check. Ignoring them loses no data and weakens no protection.
const ignoredFlags = `snapshot-count snapshot-catchup-entries max-snapshots max-wals
	backend-bbolt-freelist-type backend-batch-interval backend-batch-limit bootstrap-defrag-threshold-megabytes
	max-concurrent-streams raft-read-timeout raft-write-timeout feature-gates v2-deprecation
	client-cert-file client-key-file
	logger log-rotation-config-json warning-apply-duration
	distributed-tracing-address distributed-tracing-service-name distributed-tracing-instance-id distributed-tracing-sampling-rate
	corrupt-check-time compact-hash-check-time compaction-batch-limit compaction-sleep-interval downgrade-check-time
	discovery-fallback discovery-proxy discovery-srv-name discovery-dial-timeout discovery-request-timeout
	discovery-keepalive-time discovery-keepalive-timeout discovery-cert discovery-key discovery-cacert discovery-user discovery-password
	proxy-failure-wait proxy-refresh-interval proxy-dial-timeout proxy-write-timeout proxy-read-timeout`

// ignoredSwitches are the ignored flags that take no value.
const ignoredSwitches = `initial-election-tick-advance memory-mlock socket-reuse-port socket-reuse-address
	strict-reconfig-check pre-vote enable-distributed-tracing unsafe-no-fsync
	initial-corrupt-check compact-hash-check-enabled enable-lease-checkpoint enable-lease-checkpoint-persist
	txn-mode-write-with-shared-buffer stop-grpc-service-on-defrag skip-client-san-verification
	discovery-insecure-transport discovery-insecure-skip-tls-verify`

// refusedFlag is an etcd flag whose effect an operator would wrongly rely on.
// Its default value is accepted.
type refusedFlag struct{ name, defaultValue, reason string }

const discoveryReason = "discovery is not supported; list the members in --initial-cluster"

var refusedFlags = []refusedFlag{
	{"wal-dir", "", "the log holds the values, so it stays in --data-dir"},
	{"discovery", "", discoveryReason},
	{"discovery-srv", "", discoveryReason},
	{"discovery-token", "", discoveryReason},
	{"discovery-endpoints", "", discoveryReason},
	{"enable-log-rotation", "false", "log files are not rotated; log to stderr or use logrotate with copytruncate"},
	{"enable-v2", "false", "the v2 API is not available"},
	{"proxy", "off", "the v2 proxy is not available"},
}

func bindInapplicableFlags(flags *pflag.FlagSet) {
	addHiddenFlag := func(name, defaultValue string, isSwitch bool) {
		if isSwitch {
			flags.Bool(name, false, "")
		} else {
			flags.String(name, defaultValue, "")
		}
		flags.Lookup(name).Hidden = true
	}
	for name := range strings.FieldsSeq(ignoredFlags) {
		addHiddenFlag(name, "", false)
	}
	for name := range strings.FieldsSeq(ignoredSwitches) {
		addHiddenFlag(name, "", true)
	}
	for _, flag := range refusedFlags {
		addHiddenFlag(flag.name, flag.defaultValue, flag.defaultValue == "false")
	}
	// etcd 3.5 has many of today's flags under this prefix, and kubeadm still passes some.
	flags.SetNormalizeFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
		return pflag.NormalizedName(strings.TrimPrefix(name, "experimental-"))
	})
}

// checkInapplicableFlags returns a notice for each ignored flag that is set, and
// an error for each refused one.
func checkInapplicableFlags(flags *pflag.FlagSet) (notices []string, errs []error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if !flag.Hidden || !flag.Changed {
			return
		}
		index := slices.IndexFunc(refusedFlags, func(refused refusedFlag) bool { return refused.name == flag.Name })
		if index < 0 {
			notices = append(notices, fmt.Sprintf("--%s has no meaning in Levee and is ignored", flag.Name))
		} else if flag.Value.String() != flag.DefValue {
			errs = append(errs, fmt.Errorf("--%s=%s: %s", flag.Name, flag.Value, refusedFlags[index].reason))
		}
	})
	return notices, errs
}
