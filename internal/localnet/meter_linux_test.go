package localnet_test

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

const inOwnNetwork = "DRIFTWOOD_TEST_IN_OWN_NETWORK"

// hasOwnNetwork reports whether the test runs in a network namespace of its own. If not, it has just run in one.
func hasOwnNetwork(t *testing.T) bool {
	if os.Getenv(inOwnNetwork) != "" {
		if output, err := exec.Command("ip", "link", "set", "lo", "up").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return true
	}
	if testing.Short() {
		t.Skip("starts real processes")
	}
	t.Parallel()
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	again.Env, again.SysProcAttr = append(os.Environ(), inOwnNetwork+"=1"), &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET}
	output, err := again.CombinedOutput()
	if errors.Is(err, os.ErrPermission) {
		t.Skip("it needs the right to make a network namespace")
	}
	if t.Logf("%s", output); err != nil {
		t.Error(err)
	}
	return false
}

// portCounts has the IP bytes of the UDP datagrams from and to each port, as the kernel has carried them.
type portCounts [1 << 16]atomic.Int64

func countDatagrams(t *testing.T) *portCounts {
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, int(binary.BigEndian.Uint16(binary.NativeEndian.AppendUint16(nil, unix.ETH_P_IP))))
	if err == nil {
		err = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 64<<20)
	}
	if err != nil {
		t.Fatal(err)
	}
	packets, counts := os.NewFile(uintptr(fd), "packets"), new(portCounts)
	t.Cleanup(func() { packets.Close() })
	go func() {
		const length, protocol, ports, quoted = 2, 9, 20, 28 // places in a packet
		for packet := make([]byte, 1<<16); ; {
			size, err := packets.Read(packet)
			if err != nil {
				return
			}
			if packet[protocol] == unix.IPPROTO_UDP {
				counts[binary.BigEndian.Uint16(packet[ports:])].Add(int64(size))
				counts[binary.BigEndian.Uint16(packet[ports+2:])].Add(int64(size))
			} else if packet[protocol] == unix.IPPROTO_ICMP { // nobody was there to receive it
				counts[binary.BigEndian.Uint16(packet[quoted+ports+2:])].Add(-int64(binary.BigEndian.Uint16(packet[quoted+length:])))
			}
		}
	}()
	return counts
}

func (c *portCounts) of(node *localnet.Node) *atomic.Int64 {
	return &c[netip.MustParseAddrPort(node.Addr).Port()]
}

// catchUp returns once all that has been sent so far is counted.
func (c *portCounts) catchUp(t *testing.T) {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	self := socket.LocalAddr().(*net.UDPAddr)
	before := c[self.Port].Load()
	localtest.Eventually(t, func() error {
		if _, err := socket.WriteToUDP(nil, self); err != nil || c[self.Port].Load() == before {
			return errors.Join(err, errors.New("no datagram is seen"))
		}
		return nil
	})
}

func maintenanceOf(node *localnet.Node) (bytes float64, err error) {
	response, err := http.Get("http://" + node.API + "/metrics")
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() && err == nil {
		if name, value, _ := strings.Cut(lines.Text(), " "); strings.HasPrefix(name, "driftwood_maintenance_bytes_total") {
			var part float64
			part, err = strconv.ParseFloat(value, 64)
			bytes += part
		}
	}
	return bytes, errors.Join(err, lines.Err())
}

// With no clients and no blobs every byte is maintenance. The meter may be ahead, since it counts a message that waits
// for a handshake, and a lookup by its usual price.
func TestTheMeterAgreesWithTheKernelsCount(t *testing.T) {
	if !hasOwnNetwork(t) {
		return
	}
	const behind, ahead = 500, 1.25 // bytes, and times
	counts, network := countDatagrams(t), localtest.Start(t, 0)
	agrees := func(node *localnet.Node) {
		localtest.Eventually(t, func() error {
			before := float64(counts.of(node).Load())
			metered, err := maintenanceOf(node)
			if after := float64(counts.of(node).Load()); err == nil && (metered < before-behind || metered > ahead*after) {
				err = fmt.Errorf("%s has metered %.0f bytes, and the kernel %.0f to %.0f", node.Name, metered, before, after)
			}
			return err
		})
	}
	for _, node := range network.Grow(12, "--always-on") {
		agrees(node)
	}
	// Its peers still have their sessions, so their first messages bounce.
	old := network.Nodes()[5]
	network.Kill(old)
	counts.catchUp(t)
	counts.of(old).Store(0)
	spec := old.Spec
	spec.Flags = append(spec.Flags, "--listen", old.Addr)
	restarted, err := network.Add(localtest.Context(t), spec)
	if err == nil {
		err = network.AwaitRing(localtest.Context(t))
	}
	if err != nil {
		t.Fatal(err)
	}
	agrees(restarted)
}
