//go:build guest

package guest

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	createCertificates = `cd /etc/levee
		key='-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 90'
		openssl req -x509 $key -subj /CN=authority -keyout ca.key -out ca.crt
		for name in member client; do
			openssl req -x509 $key -subj /CN=$name -keyout $name.key -out $name.crt -CA ca.crt -CAkey ca.key \
				-addext basicConstraints=CA:FALSE -addext extendedKeyUsage=serverAuth,clientAuth -addext subjectAltName=IP:127.0.0.1
			chown levee $name.key
		done`
	clientEnvironment = "ETCDCTL_ENDPOINTS=https://127.0.0.1:2379 ETCDCTL_CACERT=/etc/levee/ca.crt ETCDCTL_CERT=/etc/levee/client.crt ETCDCTL_KEY=/etc/levee/client.key "
)

// startShippedUnit changes only the addresses of the shipped levee.yaml.
func startShippedUnit(t *testing.T) *unit {
	configuration, err := os.ReadFile("deploy/systemd/levee.yaml")
	require.NoError(t, err)
	runShell(t, createCertificates)
	return startUnit(t, regexp.MustCompile(",b=.*").ReplaceAllString(strings.ReplaceAll(string(configuration), "192.0.2.1", "127.0.0.1"), ""))
}

func TestShippedUnitsRunWithMutualTLS(t *testing.T) {
	u := startShippedUnit(t)
	u.waitForMetric(budgetMetric, 2048*mebibyte)
	status := runShell(t, clientEnvironment+"levee status --timeout 30s")
	require.Contains(t, status, "leader")
	require.Len(t, strings.Split(status, "\n"), 2, "levee status reports a problem:\n%s", status)

	t.Cleanup(func() { runShell(t, "systemctl stop levee-backup") })
	runShell(t, `install -m 644 deploy/systemd/levee-backup.service /etc/systemd/system/
		install -d -o levee /srv/archive /etc/systemd/system/levee-backup.service.d
		printf '[Service]\nReadWritePaths=/srv/archive\n' > /etc/systemd/system/levee-backup.service.d/archive.conf
		printf '%s\n' ARCHIVE=/srv/archive `+clientEnvironment+`> /etc/levee/backup.env
		systemctl start levee-backup`)
	waitUntil(t, "the archive can be restored", func() bool {
		return strings.HasSuffix(runShell(t, "levee backup verify --archive /srv/archive && echo verified || true"), "verified")
	})
}

func TestUnitSurvivesSignals(t *testing.T) {
	u := startUnit(t, plaintextMember)
	runShell(t, "systemctl kill --signal HUP levee")
	u.putKeys("/k/", 10, 10)
	u.requireNoRestart()

	runShell(t, "systemctl kill --signal KILL levee")
	waitUntil(t, "systemd restarts the member", func() bool { return u.getProperty("NRestarts") == "1" })
	u.waitUntilReady()
	u.listKeys(10)
}
