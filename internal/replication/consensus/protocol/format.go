package protocol

import (
	"fmt"
	"reflect"
	"slices"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
)

// CheckPeerFormat returns an error if this member of the cluster known must refuse a peer that supports at most peerMaxFormat.
func CheckPeerFormat(known membership.State, peerMaxFormat version.Format) error {
	switch supported := version.ResolveFormat(peerMaxFormat); {
	case supported < version.MinPeerFormat:
		return fmt.Errorf("a member of release %s cannot connect to one that supports only format version %d: upgrade its levee binary. "+
			"A rolling upgrade starts from release 0.5.0. From an earlier release, upgrade every member to 0.5.0 first, or stop all members and start them with %[1]s",
			version.Levee, supported)
	case supported < known.GetFormat():
		return fmt.Errorf("the cluster uses format version %d, and the connecting member supports at most version %d: upgrade its levee binary",
			known.GetFormat(), supported)
	}
	return nil
}

// getCommonFormat returns the highest format that the running process of every member supports, learners
// included. It returns zero if some member is unresponsive or has not sent its status to this leader.
func (c *Core) getCommonFormat() version.Format {
	common := c.MaxFormat
	for _, member := range c.cluster.Members {
		if !c.isResponsive(member.ID) {
			return 0
		}
		common = min(common, c.leading.getFollower(member.ID).process.maxFormat)
	}
	return common
}

// proposeInitialization proposes the first change of a new or restored cluster. No member serves before it has applied it.
func (c *Core) proposeInitialization() {
	common := c.getCommonFormat()
	// Every founder has just voted, so its status is about to arrive.
	if common == 0 && c.now < c.leading.electedAt+c.ElectionTicks {
		return
	}
	change := membership.Change{Kind: membership.ChangeInitialize, State: c.cluster}
	change.State.ClusterID, change.State.NeedsRevisionBump = c.Random.Uint64()|1, false
	change.State.Format = max(c.cluster.GetFormat(), common, version.MinPeerFormat)
	change.State.TokenHash, change.State.BranchTime = c.getProvenTokenHash(), c.GetUnixMicroseconds()
	change.State.FoundingTime = change.State.BranchTime
	if c.cluster.NeedsRevisionBump {
		change.RevisionFloor = c.GetRevisionFloor()
	}
	c.appendChange(change)
}

// getProvenTokenHash returns zero unless a founder's ID shows that this member's token is the cluster's. One that has joined may have any.
func (c *Core) getProvenTokenHash() uint64 {
	if slices.ContainsFunc(c.cluster.Members, func(member membership.Member) bool { return member.IsFounder(c.ClusterToken) }) {
		return membership.HashToken(c.ClusterToken)
	}
	return 0
}

// proposeUpgrade reports whether every member supports a higher format, and proposes that format if so.
func (c *Core) proposeUpgrade() (isDue bool) {
	if c.cluster.GetFormat() >= c.MaxFormat {
		return false
	}
	// A member that is down can return only with a release that supports MinPeerFormat.
	common := max(c.getCommonFormat(), version.MinPeerFormat)
	change := membership.Change{Kind: membership.ChangeUpgrade, Format: common, TokenHash: c.getProvenTokenHash()}
	if isDue = common > c.cluster.GetFormat(); isDue && c.appendChange(change) {
		c.Logger.Info("raising the cluster format version, because every member supports it", "format_version", common)
	}
	return isDue
}

// supersedesKnown reports whether an applied cluster state replaces the known one. The state of one entry
// can differ, because an older release stores a state that it has adopted without the fields that it does not know.
func supersedesKnown(applied, known membership.State) bool {
	isSameEntry := applied.Index != 0 && applied.Index == known.Index && applied.Term == known.Term
	return applied.Index > known.Index || (isSameEntry && !reflect.DeepEqual(applied, known))
}
