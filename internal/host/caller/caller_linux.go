package caller

import (
	"encoding/binary"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// The messages of sock_diag(7), each with its netlink header.
type (
	socketID struct {
		Port, PeerPort [2]byte
		IP, PeerIP     [16]byte
		Interface      uint32
		Cookie         [2]uint32
	}
	question struct {
		Header           unix.NlMsghdr
		Family, Protocol uint8
		_                [2]byte
		States           uint32
		ID               socketID
	}
	answer struct {
		Header     unix.NlMsghdr
		_, State   uint8
		_          [2]byte
		ID         socketID
		_          [3]uint32
		UID, Inode uint32
	}
)

func isOwnUser(client, server netip.AddrPort) (bool, error) {
	uid, found, err := owner(client, server)
	return found && (uid == 0 || uid == os.Geteuid()), err
}

func isSameUser(client, server netip.AddrPort) (bool, error) {
	uid, found, err := owner(client, server)
	return found && uid == os.Geteuid(), err
}

// Listener returns the user whose socket listens at an address of this machine. One that is bound to a device is not found.
func Listener(at netip.AddrPort) (uid int, found bool) {
	at = unmap(at)
	uid, found, _ = owner(at, netip.AddrPortFrom(at.Addr(), 0))
	return uid, found
}

func owner(client, server netip.AddrPort) (uid int, found bool, _ error) {
	const anything = ^uint32(0)
	q := question{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: anything}
	q.Header = unix.NlMsghdr{Len: uint32(binary.Size(q)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if client.Addr().Is4() {
		q.Family = unix.AF_INET
	}
	q.ID.Cookie = [2]uint32{anything, anything}
	binary.BigEndian.PutUint16(q.ID.Port[:], client.Port())
	binary.BigEndian.PutUint16(q.ID.PeerPort[:], server.Port())
	copy(q.ID.IP[:], client.Addr().AsSlice())
	copy(q.ID.PeerIP[:], server.Addr().AsSlice())

	a, err := ask(q)
	// Where no connection matches, the kernel may answer with a listener on the client's port. And it
	// says that root owns a socket that was closed, which has no inode. One that is only dialling has sent no request.
	isOpen := a.ID.PeerPort == q.ID.PeerPort && a.Inode != 0 && a.State != unix.BPF_TCP_SYN_SENT
	return int(a.UID), err == nil && isOpen, err
}

func ask(q question) (a answer, err error) {
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return a, os.NewSyscallError("sock_diag", err)
	}
	defer unix.Close(socket)
	request, _ := binary.Append(nil, binary.NativeEndian, q) // its size is fixed
	reply := make([]byte, binary.Size(a))                    // attributes that follow are cut off
	if err = unix.Sendto(socket, request, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}); err == nil {
		_, _, err = unix.Recvfrom(socket, reply, unix.MSG_DONTWAIT) // the kernel answers within Sendto
	}
	if err == nil {
		_, err = binary.Decode(reply, binary.NativeEndian, &a)
	}
	if err == nil && a.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
		err = unix.Errno(-int32(binary.NativeEndian.Uint32(reply[unix.NLMSG_HDRLEN:])))
	}
	return a, os.NewSyscallError("sock_diag", err)
}
