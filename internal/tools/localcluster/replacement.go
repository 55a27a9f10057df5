package localcluster

import (
	"errors"
	"os"
)

// CreateReplacement returns a member that is not running, with the name and the peer URL
// of original. It has its own ports and directories, and GetMembers omits it.
func (c *Cluster) CreateReplacement(original *Member) (*Member, error) {
	replacement, err := c.createMember(true)
	if err != nil {
		return nil, err
	}
	replacement.Name, replacement.AdvertisePeerURL = original.Name, original.AdvertisePeerURL
	replacement.initialCluster, replacement.initialClusterState = c.formatInitialCluster(), "existing"
	return replacement, nil
}

// DeleteReplacement kills a result of CreateReplacement, and removes its cgroups and its data.
func (m *Member) DeleteReplacement() error {
	return errors.Join(m.close(), os.RemoveAll(m.DataDirectory))
}
