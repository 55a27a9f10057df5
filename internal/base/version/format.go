package version

// Format is the cluster format version. It selects the commands, entries and file layouts that members may
// write. The leader raises it through the log once every member supports the new value, and it never decreases.
// docs/internals/formats/README.md lists what each value enables.
type Format uint32

const (
	// Format1 is the format of release 0.1.0.
	Format1 Format = 1
	// Format2 is the format of release 0.2.0.
	Format2 Format = 2
	// Format3 is the format of release 0.3.0.
	Format3 Format = 3
	// Format4 is the format of release 0.4.0.
	Format4 Format = 4
	// Format5 is the format of release 0.5.0.
	Format5 Format = 5
	// Format6 is the format of release 0.6.0.
	Format6 Format = 6
	// MaxFormat is the highest format that this build supports. It supports every lower one.
	MaxFormat = Format6
	// MinPeerFormat is the lowest MaxFormat of a member to which this build connects. The leader raises a cluster
	// to it at once, and a member serves clients only after it has applied that format.
	MinPeerFormat = Format5
)

// ResolveFormat returns Format1 for the zero value, because release 0.1.0 omits every Format field.
func ResolveFormat(field Format) Format { return max(field, Format1) }

// IsSupported reports whether this build reads f.
func (f Format) IsSupported() bool { return Format1 <= f && f <= MaxFormat }
