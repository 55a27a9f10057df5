package peerproxy

import (
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// A member can dial before its process ID is published, so a failed lookup is repeated.
const (
	lookupAttemptCount = 5
	lookupRetryDelay   = 20 * time.Millisecond
)

// findDialingMember returns the member whose process holds the other end of an
// accepted connection.
func (n *Network) findDialingMember(accepted net.Conn) (memberIndex int, isFound bool) {
	inode, err := findSocketInode(accepted.RemoteAddr().(*net.TCPAddr), accepted.LocalAddr().(*net.TCPAddr))
	if err != nil || inode == 0 {
		return 0, false // The dialer has closed its end.
	}
	for range lookupAttemptCount {
		for _, memberIndex := range n.getMemberIndexes() {
			if hasOpenFile(n.getProcessID(memberIndex), fmt.Sprintf("socket:[%d]", inode)) {
				return memberIndex, true
			}
		}
		time.Sleep(lookupRetryDelay)
	}
	return 0, false
}

func hasOpenFile(processID int, name string) bool {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return false
	}
	names, err := process.FileDescriptorTargets()
	return err == nil && slices.Contains(names, name)
}
