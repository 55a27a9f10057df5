package peerproxy

import (
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// The kernel's socket table can omit a row while it changes, and a member can
// dial before its process ID is published, so a failed lookup is repeated.
const (
	lookupAttemptCount = 5
	lookupRetryDelay   = 20 * time.Millisecond
)

// findDialingMember returns the member whose process holds the other end of an
// accepted connection.
func (n *Network) findDialingMember(accepted net.Conn) (memberIndex int, isFound bool) {
	for range lookupAttemptCount {
		if socketName, isFound := findRemoteSocket(accepted); isFound {
			for _, memberIndex := range n.getMemberIndexes() {
				if hasOpenFile(n.getProcessID(memberIndex), socketName) {
					return memberIndex, true
				}
			}
		}
		time.Sleep(lookupRetryDelay)
	}
	return 0, false
}

// findRemoteSocket returns the name, as in /proc/PID/fd, of the socket at the
// other end of a loopback connection.
func findRemoteSocket(accepted net.Conn) (socketName string, isFound bool) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return "", false
	}
	sockets, err := fileSystem.NetTCP() //nolint:staticcheck // The netlink replacement needs another dependency for one lookup per connection.
	if err != nil {
		return "", false
	}
	sourcePort := uint64(accepted.RemoteAddr().(*net.TCPAddr).Port)
	proxyPort := uint64(accepted.LocalAddr().(*net.TCPAddr).Port)
	for _, socket := range sockets {
		if socket.LocalPort == sourcePort && socket.RemPort == proxyPort && socket.Inode != 0 {
			return fmt.Sprintf("socket:[%d]", socket.Inode), true
		}
	}
	return "", false
}

func hasOpenFile(processID int, name string) bool {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return false
	}
	names, err := process.FileDescriptorTargets()
	return err == nil && slices.Contains(names, name)
}
