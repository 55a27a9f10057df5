//go:build guest

package guest

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"math"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/base/wait/waittest"
	"levee.example/levee/internal/tools/exposition"
)

const (
	mebibyte = 1 << 20
	// emulatedTimeout allows for a CPU that is some 20 times slower than a real one.
	emulatedTimeout  = 3 * time.Minute
	metricsURL       = "http://127.0.0.1:2381"
	unitCgroup       = "/sys/fs/cgroup/system.slice/levee.service"
	sliceCgroup      = "/sys/fs/cgroup/store.slice"
	budgetMetric     = "levee_memory_budget_bytes"
	plaintextMember  = "name: a\ndata-dir: /var/lib/levee\nlisten-client-urls: http://127.0.0.1:2379\nlisten-peer-urls: http://127.0.0.1:2380\nlisten-metrics-urls: " + metricsURL + "\n"
	maxMemoryPercent = 85
)

// TestMain runs in the unpacked release archive, and installs the unit with the commands of its manual.
func TestMain(m *testing.M) {
	for path, expected := range map[string]string{
		"/proc/cmdline": "levee_guest_test=1", "/sys/fs/cgroup/cgroup.controllers": "memory", "/sys/kernel/mm/transparent_hugepage/enabled": "[always]",
	} {
		if content, _ := os.ReadFile(path); !strings.Contains(string(content), expected) {
			log.Fatalf("%s lacks %q: run these tests with `make guest-test`", path, expected)
		}
	}
	manual, err := os.ReadFile("docs/installation.md")
	block := regexp.MustCompile("(?s)## systemd\n.*?```sh\n(.*?)```").FindSubmatch(manual)
	if block == nil {
		log.Fatalf("docs/installation.md has no commands under the heading systemd: %v", err)
	}
	if output, err := exec.Command("bash", "-ec", strings.ReplaceAll(string(block[1]), "sudo ", "")).CombinedOutput(); err != nil {
		log.Fatalf("the commands of docs/installation.md fail: %v: %s", err, output)
	}
	os.Exit(m.Run())
}

func runShell(t *testing.T, script string) string {
	t.Helper()
	output, err := exec.Command("bash", "-ec", script).CombinedOutput()
	require.NoError(t, err, "%s\n%s", script, output)
	return strings.TrimSpace(string(output))
}

func waitUntil(t *testing.T, description string, isMet func() bool) {
	t.Helper()
	require.True(t, waittest.PollCondition(isMet, emulatedTimeout, 500*time.Millisecond), "timeout: %s", description)
}

// unit is the shipped levee.service with an empty data directory.
type unit struct {
	t         *testing.T
	startTime time.Time
}

// startUnit takes the contents of levee.yaml, and properties of the section Service that override the shipped ones.
func startUnit(t *testing.T, configuration string, properties ...string) *unit {
	u := &unit{t: t, startTime: time.Now()}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(runShell(t, "journalctl --no-pager -o cat -n 40 | cut -c1-400"))
		}
		runShell(t, `systemctl stop levee store.slice
			rm -rf /var/lib/levee/* /var/lib/levee-state/* /run/levee/* /etc/systemd/system/levee.service.d /{etc,run}/systemd/system.control`)
	})
	require.NoError(t, os.MkdirAll("/etc/systemd/system/levee.service.d", 0o755))
	require.NoError(t, os.WriteFile("/etc/systemd/system/levee.service.d/10-test.conf", []byte("[Service]\n"+strings.Join(properties, "\n")+"\n"), 0o644))
	require.NoError(t, os.WriteFile("/etc/levee/levee.yaml", []byte(configuration), 0o644))
	// Cached pages of the executable would stay charged to the cgroup that has first read them.
	runShell(t, "systemctl daemon-reload; sync; echo 3 > /proc/sys/vm/drop_caches; systemctl start levee")
	u.waitUntilReady()
	return u
}

func (u *unit) waitUntilReady() {
	u.t.Helper()
	waitUntil(u.t, "/readyz", func() bool {
		response, err := (&http.Client{Timeout: 10 * time.Second}).Get(metricsURL + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

func (u *unit) getProperty(name string) string {
	return runShell(u.t, "systemctl show levee --value -p "+name)
}

func (u *unit) readLog() string {
	return runShell(u.t, fmt.Sprintf("journalctl --sync; journalctl -u levee -o cat --since @%d", u.startTime.Unix()))
}

// getMetric returns NaN if the member does not answer.
func (u *unit) getMetric(name string) float64 {
	families, err := exposition.FetchFamilies(u.t.Context(), &http.Client{Timeout: 20 * time.Second}, metricsURL)
	if err != nil {
		return math.NaN()
	}
	return families.SumSeries(name)
}

func (u *unit) waitForMetric(name string, expected float64) {
	u.t.Helper()
	waitUntil(u.t, fmt.Sprint(name, " is ", expected), func() bool { return u.getMetric(name) == expected })
}

func (u *unit) requireNoRestart() {
	u.t.Helper()
	require.Equal(u.t, "active, 0 restarts", u.getProperty("ActiveState")+", "+u.getProperty("NRestarts")+" restarts")
}

func (u *unit) newClient() *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{"127.0.0.1:2379"}, Logger: zap.NewNop()})
	require.NoError(u.t, err)
	u.t.Cleanup(func() { _ = client.Close() })
	return client
}

// putKeys writes incompressible values from 8 goroutines, and requires that no Put fails.
func (u *unit) putKeys(prefix string, keyCount, valueBytes int) {
	u.t.Helper()
	client, value := u.newClient(), make([]byte, valueBytes)
	_, _ = rand.Read(value)
	var puts errgroup.Group
	puts.SetLimit(8)
	for index := range keyCount {
		puts.Go(func() error {
			ctx, cancel := context.WithTimeout(u.t.Context(), emulatedTimeout)
			defer cancel()
			_, err := client.Put(ctx, fmt.Sprintf("%s%06d", prefix, index), string(value))
			return err
		})
	}
	require.NoError(u.t, puts.Wait())
}

// listKeys reads the keys under /k/ twice at the same time, which fills the list cache.
func (u *unit) listKeys(keyCount int) {
	u.t.Helper()
	var lists errgroup.Group
	for range 2 {
		client := u.newClient()
		lists.Go(func() error {
			ctx, cancel := context.WithTimeout(u.t.Context(), emulatedTimeout)
			defer cancel()
			response, err := client.Get(ctx, "/k/", clientv3.WithPrefix())
			if err == nil && len(response.Kvs) != keyCount {
				return fmt.Errorf("the list has %d keys, expected %d", len(response.Kvs), keyCount)
			}
			return err
		})
	}
	require.NoError(u.t, lists.Wait())
}

// readMemoryCounters returns the rows of memory.stat, and memory.current as "current". It does not
// use package cgroupstat, whose figures are under test. All counters of a missing cgroup are zero.
func readMemoryCounters(cgroup string) map[string]int64 {
	statistics, _ := os.ReadFile(cgroup + "/memory.stat")
	current, _ := os.ReadFile(cgroup + "/memory.current")
	counters := map[string]int64{}
	for line := range strings.Lines(string(statistics) + "current " + string(current)) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		counters[name], _ = strconv.ParseInt(text, 10, 64)
	}
	return counters
}

// sumNonReclaimableBytes omits what no row shows, such as the released parts of huge pages.
func sumNonReclaimableBytes(counters map[string]int64) int64 {
	return counters["anon"] + counters["sock"] + counters["kernel"] - counters["slab_reclaimable"] + counters["file_dirty"] + counters["file_writeback"] + counters["shmem"]
}
