package changes

// Role is what a cluster is to the command that calls it. Any other value counts as TargetRole.
type Role string

const (
	// TargetRole may read in every phase, because the command itself loads the snapshots.
	TargetRole Role = "target"
	// SourceRole reads only complete data.
	SourceRole Role = "source"
	// ArchivedRole reads only complete data, and none from a fenced cluster, whose successor has the later writes.
	ArchivedRole Role = "cluster"
)
