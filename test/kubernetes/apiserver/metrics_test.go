package apiserver

import (
	"bytes"
	"testing"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"
)

// metricFamilies is one scrape, by metric name.
type metricFamilies map[string]*dto.MetricFamily

func parseMetrics(t *testing.T, page []byte) metricFamilies {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(page))
	require.NoError(t, err)
	return families
}

// sumCounters adds the counters called name that have all of labels.
func (f metricFamilies) sumCounters(name string, labels map[string]string) (sum float64) {
	for _, metric := range f[name].GetMetric() {
		if hasLabels(metric, labels) {
			sum += metric.GetCounter().GetValue()
		}
	}
	return sum
}

func hasLabels(metric *dto.Metric, labels map[string]string) bool {
	matchCount := 0
	for _, label := range metric.GetLabel() {
		if expected, isSelected := labels[label.GetName()]; isSelected && expected == label.GetValue() {
			matchCount++
		}
	}
	return matchCount == len(labels)
}
