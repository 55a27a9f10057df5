package member

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"levee.example/levee/internal/resource/budget"
)

const handshakeFailureLogInterval = 10 * time.Second

// handshakeInterruptions end a handshake although neither side has rejected the other.
var handshakeInterruptions = []error{
	io.EOF, io.ErrUnexpectedEOF, net.ErrClosed, os.ErrDeadlineExceeded, syscall.ECONNRESET, syscall.EPIPE,
	context.Canceled, context.DeadlineExceeded, budget.ErrExhausted,
}

// newHandshakeReporter returns a function that counts and logs the rejected TLS handshakes of the "client" or "peer" listeners.
func (m *Member) newHandshakeReporter(listenerKind string) func(net.Addr, error) {
	rejections := promauto.With(m.registry).NewCounter(prometheus.CounterOpts{
		Name: "levee_tls_rejections_total", Help: "Incoming TLS handshakes in which one side rejected the other's certificate or protocol.",
		ConstLabels: prometheus.Labels{"listener": listenerKind},
	})
	warning := &rate.Sometimes{Interval: handshakeFailureLogInterval}
	return func(address net.Addr, err error) {
		if slices.ContainsFunc(handshakeInterruptions, func(cause error) bool { return errors.Is(err, cause) }) {
			return
		}
		rejections.Inc()
		warning.Do(func() {
			fields := []any{"listener", listenerKind, "remote_address", address.String(), "error", fmt.Sprintf("%.1000s", err)}
			if failure, ok := errors.AsType[*tls.CertificateVerificationError](err); ok && len(failure.UnverifiedCertificates) > 0 {
				certificate := failure.UnverifiedCertificates[0]
				fields = append(fields, "subject", fmt.Sprintf("%.200s", certificate.Subject), "issuer", fmt.Sprintf("%.200s", certificate.Issuer))
			}
			m.logger.Warn("a TLS handshake was rejected", fields...)
		})
	}
}
