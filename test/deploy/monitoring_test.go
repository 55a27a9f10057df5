package deploy

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"sigs.k8s.io/yaml"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/exposition"
	"levee.example/levee/internal/tools/localcluster"
)

var (
	metricPattern = regexp.MustCompile(`\b(?:levee|etcd)_\w+`)
	// labelPattern matches a label in a selector, a grouping, a legend or an annotation.
	labelPattern = regexp.MustCompile(`(\w+)=~?"|by \((\w+)\)|\{\{(\w+)\}\}|\$labels\.(\w+)`)
)

func readDeployFile(t *testing.T, name string, contents any) {
	encoded, err := os.ReadFile("../../deploy/" + name)
	require.NoError(t, err)
	require.NoError(t, yaml.Unmarshal(encoded, contents), name)
}

// readQueries returns each PromQL expression, followed by the templates that use its labels.
func readQueries(t *testing.T) (queries []string) {
	var alerts struct {
		Groups []struct {
			Rules []struct {
				Expr        string
				Annotations struct{ Summary, Description string }
			}
		}
	}
	readDeployFile(t, "monitoring/alerts.yaml", &alerts)
	for _, group := range alerts.Groups {
		for _, rule := range group.Rules {
			queries = append(queries, strings.Join([]string{rule.Expr, rule.Annotations.Summary, rule.Annotations.Description}, " "))
		}
	}
	var dashboard struct {
		Templating struct {
			List []struct{ Type, Query string }
		}
		Panels []struct {
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	readDeployFile(t, "monitoring/dashboard.json", &dashboard)
	for _, variable := range dashboard.Templating.List {
		if variable.Type == "query" {
			queries = append(queries, variable.Query)
		}
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, target.Expr+" "+target.LegendFormat)
		}
	}
	require.NotEmpty(t, alerts.Groups)
	require.NotEmpty(t, dashboard.Panels)
	return queries
}

// fetchLabelNames returns the label names of each metric, with those that Prometheus adds.
func fetchLabelNames(t *assert.CollectT, clientURL string) map[string][]string {
	families, err := exposition.FetchFamilies(context.Background(), http.DefaultClient, clientURL)
	require.NoError(t, err)
	labelNames := map[string][]string{}
	for name, family := range families {
		labelNames[name] = []string{"job", "instance"}
		for _, label := range family.GetMetric()[0].GetLabel() {
			labelNames[name] = append(labelNames[name], label.GetName())
		}
	}
	return labelNames
}

// startBackup returns the URL of the metrics of a `levee backup`.
func startBackup(t *testing.T, binary, endpoint string) string {
	ports, err := localcluster.ReserveFreePorts()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ports.Close()) })
	address := fmt.Sprint("127.0.0.1:", ports.ClientPort)
	command := exec.CommandContext(t.Context(), binary, "backup", "--archive", t.TempDir(), "--work-dir", t.TempDir(), "--endpoints", endpoint, "--listen-metrics", address)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of t.Context() has killed the process.
	return "http://" + address
}

func TestAlertsAndDashboardUseRealMetricsAndLabels(t *testing.T) {
	queries := readQueries(t)
	binary, files := membertest.BuildBinary(t), membertest.NewAuthority(t).Issue("member")
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{
		Command: []string{binary, "serve"}, MemberCount: 2,
		ExtraArguments: []string{"--memory-budget", "128MiB", "--witness-directory", t.TempDir(), "--cert-file", files.CertFile, "--key-file", files.KeyFile},
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Close()) }()
	backupURL := startBackup(t, binary, cluster.GetEndpoints()[0])
	// The metrics about other members appear with the first retention plan.
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		labelNames := fetchLabelNames(t, cluster.GetEndpoints()[0])
		maps.Copy(labelNames, fetchLabelNames(t, backupURL))
		for _, query := range queries {
			metricNames := metricPattern.FindAllString(query, -1)
			assert.NotEmpty(t, metricNames, "query %s", query)
			for _, metricName := range metricNames {
				assert.NotNil(t, labelNames[metricName], "there is no metric %s", metricName)
				for _, match := range labelPattern.FindAllStringSubmatch(query, -1) {
					assert.Contains(t, labelNames[metricName], strings.Join(match[1:], ""), "labels of %s in %s", metricName, query)
				}
			}
		}
	}, 30*time.Second, 100*time.Millisecond)
}

func TestAlertsFireOnlyForProblems(t *testing.T) {
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("promtool is not in PATH")
	}
	output, err := exec.CommandContext(t.Context(), promtool, "test", "rules", "testdata/alerts_test.yaml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}
