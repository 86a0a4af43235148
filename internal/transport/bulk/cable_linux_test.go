package bulk

import (
	"flag"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// useCable runs the experiments of journal/decisions/transport.md and journal/decisions/hogs.md. It gains only those figures, and is off because they need root and minutes.
// Turn it on after changing the congestion control.
var useCable = flag.Bool("cable", false, "run the experiments beside the kernel's TCP (needs root, ip and some minutes)")

// A cable joins two network namespaces through this process, with a bottleneck each way.
type cable struct {
	rtt, buffer time.Duration
	loss        float64

	near, far        *namespace
	carried, dropped atomic.Int64 // IP bytes, both ways
}

const cableRate = 100e6 // bits a second

type namespace struct {
	ip    netip.Addr
	tun   *os.File
	calls chan func()
}

func (c *cable) lay(t *testing.T) *cable {
	if !*useCable {
		t.Skip("an experiment: run it with -cable")
	}
	c.near, c.far = newNamespace(t, "10.9.0.1"), newNamespace(t, "10.9.0.2")
	go c.carry(c.near, c.far)
	go c.carry(c.far, c.near)
	return c
}

func newNamespace(t *testing.T, ip string) *namespace {
	ns := &namespace{ip: netip.MustParseAddr(ip), calls: make(chan func())}
	go func() {
		runtime.LockOSThread() // for good: the thread ends with the goroutine
		must(unix.Unshare(unix.CLONE_NEWNET))
		for call := range ns.calls {
			call()
		}
	}()
	ns.do(func() {
		fd := value(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0))
		device := value(unix.NewIfreq("cable"))
		device.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		must(unix.IoctlIfreq(fd, unix.TUNSETIFF, device))
		ns.tun = os.NewFile(uintptr(fd), "cable")
		for _, command := range []string{
			"addr add " + ip + "/32 dev cable", "link set cable up txqueuelen 16384", "route add 10.9.0.0/24 dev cable congctl cubic",
		} {
			must(exec.Command("ip", strings.Fields(command)...).Run())
		}
	})
	t.Cleanup(func() { close(ns.calls); ns.tun.Close() })
	return ns
}

// do runs f in the namespace, where the sockets that it opens stay.
func (ns *namespace) do(f func()) {
	done := make(chan struct{})
	ns.calls <- func() { defer close(done); f() }
	<-done
}

func (c *cable) carry(from, to *namespace) {
	type packet struct {
		due   time.Time
		bytes []byte
	}
	flying := make(chan packet, 1<<16)
	defer close(flying)
	go func() {
		for p := range flying {
			if wait := time.Until(p.due); wait > 0 {
				unix.Nanosleep(new(unix.NsecToTimespec(int64(wait))), nil) // Go's own sleep is too coarse
			}
			to.tun.Write(p.bytes)
		}
	}()
	for emptyAt := time.Now(); ; {
		bytes := make([]byte, 1500)
		n, err := from.tun.Read(bytes)
		if err != nil {
			return
		}
		c.carried.Add(int64(n))
		now := time.Now()
		if emptyAt.Sub(now) > c.buffer {
			c.dropped.Add(int64(n))
		} else if rand.Float64() >= c.loss {
			emptyAt = now.Add(max(emptyAt.Sub(now), 0) + time.Duration(float64(n)*8/cableRate*float64(time.Second)))
			flying <- packet{emptyAt.Add(c.rtt / 2), bytes[:n]}
		}
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func value[T any](v T, err error) T {
	must(err)
	return v
}
