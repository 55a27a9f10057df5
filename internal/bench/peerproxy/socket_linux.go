package peerproxy

import (
	"encoding/binary"
	"fmt"
	"net"

	"golang.org/x/sys/unix"
)

// socketQuery is a netlink header and struct inet_diag_req_v2 of sock_diag(7).
type socketQuery struct {
	Header                         unix.NlMsghdr
	Family, Protocol, Extension, _ uint8
	States                         uint32
	// The ports and addresses are in network byte order.
	LocalPort, RemotePort       [2]byte
	LocalAddress, RemoteAddress [16]byte
	Interface                   uint32
	Cookie                      [2]uint32
}

// inodeOffset locates idiag_inode in a response, which is a netlink header and struct inet_diag_msg.
const inodeOffset = unix.NLMSG_HDRLEN + 68

// findSocketInode returns the inode of the IPv4 TCP socket with these addresses,
// or 0 if no process has it open. Unlike a scan of /proc/net/tcp, its cost does
// not grow with the number of sockets, which slow lookups would themselves raise.
func findSocketInode(local, remote *net.TCPAddr) (uint32, error) {
	const all = ^uint32(0)
	query := socketQuery{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: all, Cookie: [2]uint32{all, all}}
	query.Header = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(query.LocalPort[:], uint16(local.Port))
	binary.BigEndian.PutUint16(query.RemotePort[:], uint16(remote.Port))
	copy(query.LocalAddress[:], local.IP.To4())
	copy(query.RemoteAddress[:], remote.IP.To4())
	request, err := binary.Append(nil, binary.NativeEndian, query)
	if err != nil {
		return 0, err
	}
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Close(socket) }()
	// The kernel queues its response before this call returns.
	if err := unix.Sendto(socket, request, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}); err != nil {
		return 0, err
	}
	response := make([]byte, 1024)
	if _, err := unix.Read(socket, response); err != nil {
		return 0, err
	}
	if binary.NativeEndian.Uint16(response[4:]) == unix.NLMSG_ERROR {
		return 0, fmt.Errorf("look up the socket from %v to %v: %w", local, remote, unix.Errno(-int32(binary.NativeEndian.Uint32(response[unix.NLMSG_HDRLEN:]))))
	}
	return binary.NativeEndian.Uint32(response[inodeOffset:]), nil
}
