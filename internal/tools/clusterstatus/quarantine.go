package clusterstatus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// quarantineRecoverySteps are those of docs/internals/earlier-releases.md.
const quarantineRecoverySteps = `That data may be the only copy of acknowledged writes, and release 0.4.0 could set intact data aside.
If the cluster has had no leader since, do this before --force-new-cluster or a restore:
1. Stop all members, and copy their data directories.
2. In each data directory named above, move generation-M out, and then rename corrupt-N to generation-N. Of several, take the one that has the data.
3. For those members, delete the file witness-* in --witness-directory.
4. Start all members with release 0.5.0 or later.
`

// formatQuarantineAdvice returns an empty string if the cluster has a leader, or no member has unrecovered data that it has set aside.
func formatQuarantineAdvice(members []Member) string {
	if slices.ContainsFunc(members, func(member Member) bool { return member.Role == RoleLeader }) {
		return ""
	}
	var rows [][]string
	for _, member := range members {
		if member.Usage != nil && len(member.QuarantinedPaths) > 0 {
			rows = append(rows, []string{cmp.Or(member.Name, member.Endpoint) + ":", fmt.Sprint("has set its data aside in ", strings.Join(member.QuarantinedPaths, ", "))})
		}
	}
	if len(rows) == 0 {
		return ""
	}
	return formatRows(rows) + quarantineRecoverySteps
}
