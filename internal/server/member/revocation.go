package member

import (
	"context"
	"net"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"golang.org/x/time/rate"

	"levee.example/levee/internal/base/socketio"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/server/member/config"
)

const revocationCheckInterval = time.Second

// startRevocationCheck closes the open connections whose certificates info's files no longer accept.
func (m *Member) startRevocationCheck(info transport.TLSInfo, loadTrust config.TrustLoader, closeUntrustedConnections func(isTrusted func(net.Addr, *socketio.PeerChain) bool)) {
	if info.TrustedCAFile == "" {
		return
	}
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	m.startTask(func(ctx context.Context) {
		var previous *config.Trust
		for wait.SleepFor(ctx, revocationCheckInterval) == nil {
			trust, err := loadTrust()
			if err != nil {
				warnings.Do(func() { m.logger.Warn("cannot check the certificates of open connections", "error", err) })
			} else if trust == previous { // A file that has just changed may be partly written.
				closeUntrustedConnections(func(remoteAddress net.Addr, chain *socketio.PeerChain) bool {
					err := trust.CheckChain(chain)
					if err != nil {
						warnings.Do(func() {
							m.logger.Warn("closing a connection whose certificate is no longer accepted", "remote_address", remoteAddress, "error", err)
						})
					}
					return err == nil
				})
			}
			previous = trust
		}
	})
}
