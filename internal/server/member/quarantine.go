package member

import (
	"context"
	"errors"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/replication/consensus/protocol"
	"levee.example/levee/internal/server/member/config"
)

// checkOtherCopies precedes a quarantine. Unlike a disk fault, a bug in a check affects all members, and must not take the data of a majority.
func (m *Member) checkOtherCopies(identity protocol.Identity) error {
	settings := m.settings
	if err := settings.CreateAutoCertificates(); err != nil {
		return err
	}
	getClientTLS, err := config.NewDialerTLS(settings.PeerTLS, settings.NewPeerTrustLoader())
	if err != nil {
		return err
	}
	err = consensus.CheckOtherCopies(consensus.Options{
		Name: settings.Name, InitialCluster: settings.InitialCluster, InitialClusterToken: settings.InitialClusterToken,
		AdvertisePeerURLs: settings.AdvertisePeerURLs.GetStrings(), GetPeerClientTLS: getClientTLS,
		HeartbeatInterval: settings.GetHeartbeatInterval(), ElectionTimeout: settings.GetElectionTimeout(), Logger: m.logger,
	}, identity)
	if errors.Is(err, consensus.ErrOtherCopiesUnconfirmed) {
		return fmt.Errorf("the data is left in place: %w. Start the other voters. If a majority has this error, keep all data directories, "+
			"and see \"After losing a majority\" in docs/recovery.md", err)
	}
	return err
}

// startQuarantineReport names the data that was set aside, in the log and for `levee status`, until the member has recovered from its peers.
func (m *Member) startQuarantineReport() error {
	gauges := promauto.With(m.registry).NewGaugeVec(prometheus.GaugeOpts{
		Name: "levee_quarantined_data_info", Help: "1 for each directory that was set aside as corrupt, until the member has recovered from its peers.",
	}, []string{"path"})
	paths, err := m.storage.directory.ListUnrecoveredQuarantines()
	if len(paths) == 0 {
		return err
	}
	for _, path := range paths {
		gauges.WithLabelValues(path).Set(1)
	}
	m.logger.Warn("keep the data that was set aside until this member serves; without a leader, run `levee status` before --force-new-cluster", "paths", paths)
	m.startTask(func(ctx context.Context) {
		// The log of a generation gets its first token when the member becomes Verified.
		for m.storage.log.GetState().Token == [16]byte{} {
			if wait.SleepFor(ctx, m.settings.GetHeartbeatInterval()) != nil {
				return
			}
		}
		gauges.Reset()
		if err := m.storage.directory.MarkQuarantinesRecovered(); err != nil {
			m.logger.Warn("cannot record that the data that was set aside is recovered; the next start tries again", "error", err)
		}
	})
	return nil
}
