package clusterstatus

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// ErrNoAnswer means that no endpoint is a running member.
var ErrNoAnswer = errors.New("no member answered: check --endpoints, and --cacert, --cert and --key for https")

// CheckCluster returns an error unless the members that have answered belong to one cluster that has a quorum.
func CheckCluster(members []Member) error {
	var clusterIDs, leaderIDs []string
	hasAnswer, hasQuorum := false, false
	for _, member := range members {
		if member.Usage == nil {
			continue
		}
		hasAnswer, hasQuorum = true, hasQuorum || member.hasQuorum()
		if member.ClusterID != "" && !slices.Contains(clusterIDs, member.ClusterID) {
			clusterIDs = append(clusterIDs, member.ClusterID)
		}
		if member.Role == RoleLeader && member.hasQuorum() {
			leaderIDs = append(leaderIDs, member.ID)
		}
	}
	switch {
	case !hasAnswer:
		return ErrNoAnswer
	case len(clusterIDs) > 1:
		return fmt.Errorf("the members belong to %d clusters, with the IDs %q", len(clusterIDs), clusterIDs)
	case len(leaderIDs) > 1:
		return fmt.Errorf("the members %q each lead a quorum: unless the leader has just changed, they are separate clusters", leaderIDs)
	case !hasQuorum:
		return errors.New("no quorum: no member that answered can serve a linearizable read")
	}
	return nil
}

// hasQuorum reports whether the read of /health has succeeded. Its reason has one line for each failed check.
func (m *Member) hasQuorum() bool {
	for line := range strings.Lines(m.Problem) {
		if !strings.HasPrefix(line, "ALARM ") && !strings.HasPrefix(line, "following cluster ") {
			return false
		}
	}
	return true
}
