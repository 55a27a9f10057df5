package peerproxy

import (
	"fmt"
	"strings"
	"time"
)

const (
	siteCount    = 3
	maxRoundTrip = 10 * time.Second
)

// TopologyUsage describes the argument of Topology.Set.
const TopologyUsage = "round-trip times of the peer links: one duration for every pair of members, " +
	"or three for the sites 0-1, 0-2 and 1-2, where member i is in site i%3"

// Topology holds the round-trip times between members. The zero value has no delay. It is a pflag.Value.
type Topology struct {
	// roundTrips has one element for all pairs of members, or one for each pair of sites.
	roundTrips []time.Duration
}

// Set parses a value that TopologyUsage describes, such as "30ms" or "30ms,50ms,70ms".
func (t *Topology) Set(text string) error {
	var roundTrips []time.Duration
	for field := range strings.SplitSeq(text, ",") {
		roundTrip, err := time.ParseDuration(strings.TrimSpace(field))
		if err != nil {
			return err
		}
		if roundTrip < 0 || roundTrip > maxRoundTrip {
			return fmt.Errorf("the round-trip time %v is not between 0 and %v", roundTrip, maxRoundTrip)
		}
		roundTrips = append(roundTrips, roundTrip)
	}
	if len(roundTrips) != 1 && len(roundTrips) != siteCount {
		return fmt.Errorf("got %d round-trip times, expected 1 or %d", len(roundTrips), siteCount)
	}
	t.roundTrips = roundTrips
	return nil
}

// String is the inverse of Set.
func (t Topology) String() string {
	fields := make([]string, len(t.roundTrips))
	for i, roundTrip := range t.roundTrips {
		fields[i] = roundTrip.String()
	}
	return strings.Join(fields, ",")
}

// Type names the value in a command's help.
func (Topology) Type() string { return "durations" }

// HasDelay is false if every round-trip time is zero, so that the members need no proxy.
func (t Topology) HasDelay() bool {
	return t.GetRoundTrip(0, 1)+t.GetRoundTrip(0, 2)+t.GetRoundTrip(1, 2) > 0
}

// GetRoundTrip returns the round-trip time between two members.
func (t Topology) GetRoundTrip(fromIndex, toIndex int) time.Duration {
	fromSite, toSite := fromIndex%siteCount, toIndex%siteCount
	switch {
	case len(t.roundTrips) == 1 && fromIndex != toIndex:
		return t.roundTrips[0]
	case len(t.roundTrips) == siteCount && fromSite != toSite:
		return t.roundTrips[fromSite+toSite-1]
	default:
		return 0
	}
}
