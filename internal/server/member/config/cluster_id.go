package config

import (
	"fmt"
	"strconv"
	"strings"
)

// ClusterID is a flag value in hexadecimal. Zero means that the flag is absent.
type ClusterID uint64

// Set implements pflag.Value.
func (id *ClusterID) Set(text string) error {
	parsed, err := strconv.ParseUint(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "0x"), 16, 64)
	if err != nil || parsed == 0 {
		return fmt.Errorf("%q is not a cluster ID: expected a non-zero number of up to 16 hexadecimal digits, as in cluster_id of `levee status -w json`", text)
	}
	*id = ClusterID(parsed)
	return nil
}

func (id *ClusterID) String() string { return strconv.FormatUint(uint64(*id), 16) }

// Type implements pflag.Value.
func (*ClusterID) Type() string { return "id" }
