package limits

import "github.com/prometheus/client_golang/prometheus"

var (
	limitLabels = [limitCount]string{RequestRate: "request_rate", Watchers: "watchers", Leases: "leases", Quota: "quota_bytes"}

	requestsMetric = prometheus.NewDesc("levee_tenant_requests_total", "Key and lease requests within the tenant's rate.", []string{"tenant"}, nil)
	refusalsMetric = prometheus.NewDesc("levee_tenant_refusals_total", "Requests that a limit of the tenant has refused.", []string{"tenant", "limit"}, nil)
	limitMetric    = prometheus.NewDesc("levee_tenant_limit", "The value of each limit that the tenant has.", []string{"tenant", "limit"}, nil)
	usageMetric    = prometheus.NewDesc("levee_tenant_usage", "Watchers on this member, leases and stored bytes.", []string{"tenant", "limit"}, nil)
)

// Describe implements prometheus.Collector.
func (*Limiter) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range [...]*prometheus.Desc{requestsMetric, refusalsMetric, limitMetric, usageMetric} {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector. It omits the series of a limit that is neither set nor used.
func (l *Limiter) Collect(metrics chan<- prometheus.Metric) {
	for name, collected := range l.getAccounts().byName {
		status := l.getStatus(collected)
		metrics <- prometheus.MustNewConstMetric(requestsMetric, prometheus.CounterValue, float64(status.RequestCount), name)
		for limit, values := range [limitCount]struct{ maximum, usage int64 }{
			RequestRate: {int64(status.MaxRequestRate), 0},
			Watchers:    {int64(status.MaxWatcherCount), status.WatcherCount},
			Leases:      {int64(status.MaxLeaseCount), status.LeaseCount},
			Quota:       {status.QuotaBytes, status.StoredBytes},
		} {
			if values.maximum > 0 {
				metrics <- prometheus.MustNewConstMetric(limitMetric, prometheus.GaugeValue, float64(values.maximum), name, limitLabels[limit])
				metrics <- prometheus.MustNewConstMetric(refusalsMetric, prometheus.CounterValue, float64(collected.refusalCounts[limit].Load()), name, limitLabels[limit])
			}
			if Limit(limit) != RequestRate && (values.maximum > 0 || values.usage > 0) {
				metrics <- prometheus.MustNewConstMetric(usageMetric, prometheus.GaugeValue, float64(values.usage), name, limitLabels[limit])
			}
		}
	}
}
