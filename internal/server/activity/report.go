package activity

// Traffic counts messages, and their bytes as they are on the wire.
type Traffic struct {
	RequestCount  int64 `json:"requests"`
	ReceivedBytes int64 `json:"received_bytes"`
	SentBytes     int64 `json:"sent_bytes"`
}

// Usage is the load of a client or a prefix. Traffic and the counts cover the sample. The rest describes its end.
type Usage struct {
	Traffic
	// ListCount is the part of RequestCount that reads more than one key.
	ListCount         int64 `json:"lists"`
	RefusalCount      int64 `json:"refusals"`
	HeldBytes         int64 `json:"held_bytes"`
	WatchLagRevisions int64 `json:"watch_lag_revisions"`
}

func (u *Usage) addUsage(other Usage) {
	u.RequestCount += other.RequestCount
	u.ReceivedBytes += other.ReceivedBytes
	u.SentBytes += other.SentBytes
	u.ListCount += other.ListCount
	u.RefusalCount += other.RefusalCount
	u.HeldBytes += other.HeldBytes
	u.WatchLagRevisions = max(u.WatchLagRevisions, other.WatchLagRevisions)
}

// Identity names a client.
type Identity struct {
	// Address has no port in the row that sums a host's closed connections.
	Address         string `json:"address"`
	CertificateName string `json:"certificate_name"`
	UserAgent       string `json:"user_agent"`
}

// ClientUsage is the load of one connection.
type ClientUsage struct {
	Identity
	// Prefix is the one on which the client causes the most load.
	Prefix       string `json:"prefix"`
	prefixWeight int64
	Usage
}

// PrefixUsage is the load on one prefix.
type PrefixUsage struct {
	Prefix string `json:"prefix"`
	Usage
}

// List is a running Range or RangeStream of more than one key.
type List struct {
	Identity
	Key            string  `json:"key"`
	RangeEnd       string  `json:"range_end"`
	ElapsedSeconds float64 `json:"elapsed_seconds"`
	SentBytes      int64   `json:"sent_bytes"`
	// TotalBytes is zero before the response begins, and for a RangeStream, whose size is not computed.
	TotalBytes int64 `json:"total_bytes"`
}

// StoredPrefix counts the current keys of a prefix. SizeBytes is that of the keys and their uncompressed values.
type StoredPrefix struct {
	Prefix    string `json:"prefix"`
	KeyCount  int64  `json:"keys"`
	SizeBytes int64  `json:"bytes"`
}

// Report is one member's answer to a Query. Its strings are printable ASCII. docs/internals/monitoring.md documents its JSON form.
type Report struct {
	DurationSeconds float64        `json:"duration_seconds"`
	Clients         []*ClientUsage `json:"clients,omitempty"`
	Prefixes        []PrefixUsage  `json:"prefixes,omitempty"`
	Tenants         []TenantUsage  `json:"tenants,omitempty"`
	// Lists holds the oldest of ListCount lists.
	Lists     []List         `json:"lists,omitempty"`
	ListCount int            `json:"list_count,omitempty"`
	Stored    []StoredPrefix `json:"stored,omitempty"`
}
