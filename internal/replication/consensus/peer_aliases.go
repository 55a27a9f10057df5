package consensus

import (
	"context"
	"net"
	"net/url"
	"slices"
	"time"

	"levee.example/levee/internal/replication/consensus/membership"
)

const aliasLookupTimeout = 5 * time.Second

// addPeerURLAliases returns peerURLs and, if cluster lists none of them, the listed URLs that resolve to the same
// addresses. It ignores members with another name, because a stale DNS record of theirs may have this member's address.
func addPeerURLAliases(ctx context.Context, name string, peerURLs []string, cluster membership.State) []string {
	if _, isListed := cluster.GetMemberByPeerURL(peerURLs); isListed {
		return peerURLs
	}
	ctx, cancel := context.WithTimeout(ctx, aliasLookupTimeout)
	defer cancel()
	var aliases []string
	for _, member := range cluster.Members {
		if member.Name != name && member.Name != "" {
			continue
		}
		for _, listedURL := range member.PeerURLs {
			if slices.ContainsFunc(peerURLs, func(ownURL string) bool { return hasSameAddress(ctx, ownURL, listedURL) }) {
				aliases = append(aliases, listedURL)
			}
		}
	}
	return slices.Concat(peerURLs, aliases)
}

// hasSameAddress returns false if a host cannot be resolved.
func hasSameAddress(ctx context.Context, firstURL, secondURL string) bool {
	first, firstErr := url.Parse(firstURL)
	second, secondErr := url.Parse(secondURL)
	if firstErr != nil || secondErr != nil || first.Scheme != second.Scheme || first.Port() != second.Port() || (first.Scheme != "http" && first.Scheme != "https") {
		return false
	}
	firstAddresses, _ := net.DefaultResolver.LookupHost(ctx, first.Hostname())
	secondAddresses, _ := net.DefaultResolver.LookupHost(ctx, second.Hostname())
	return slices.ContainsFunc(firstAddresses, func(address string) bool { return slices.Contains(secondAddresses, address) })
}

// findOwnMember returns the member that cluster has at one of this process's peer addresses.
func (n *Node) findOwnMember(cluster membership.State) (_ Member, isListed bool) {
	return cluster.GetMemberByPeerURL(addPeerURLAliases(n.ctx, n.options.Name, n.options.AdvertisePeerURLs, cluster))
}
