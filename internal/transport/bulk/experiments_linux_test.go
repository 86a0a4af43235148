package bulk

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/transport/pull"
	"driftwood/internal/wire"
)

// These print measurements and assert nothing. journal/runs/benchmarks.md has their results.

const ms = time.Millisecond

type counter struct{ atomic.Int64 }

func (c *counter) Write(p []byte) (int, error) {
	c.Add(int64(len(p)))
	return len(p), nil
}

// pullOver returns a function that fetches a body of that size across the cable.
func pullOver(t *testing.T, c *cable, size, sources int) func(context.Context, io.Writer) {
	var reader testNode
	c.near.do(func() { reader = startNodeAt(t, c.near.ip, nil, 0) })
	holders, body := make([]testNode, sources), randomBody(size)
	for i := range holders {
		c.far.do(func() { holders[i] = startNodeAt(t, c.far.ip, body, size) })
	}
	return func(ctx context.Context, w io.Writer) {
		var offers []Source
		for _, holder := range holders {
			offer := holder.offer(size, reader)
			offer.RTT = c.rtt
			offers = append(offers, offer)
		}
		if _, err := reader.Fetch(ctx, request(size, offers...), w); err != nil && ctx.Err() == nil {
			t.Error(err)
		}
	}
}

// tcpOver is pullOver for plain TCP, without TLS, on new connections that each carry an equal part.
func tcpOver(t *testing.T, c *cable, size, connections int, algorithm string) func(context.Context, io.Writer) {
	var listener net.Listener
	c.far.do(func() { listener = value(net.Listen("tcp", c.far.ip.String()+":0")) })
	t.Cleanup(func() { listener.Close() })
	part := make([]byte, size/connections)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			must(value(conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
				must(unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm))
			}))
			go func() { conn.Write(part); conn.Close() }()
		}
	}()
	address := &unix.SockaddrInet4{Addr: c.far.ip.As4(), Port: listener.Addr().(*net.TCPAddr).Port}
	return func(ctx context.Context, w io.Writer) {
		var group sync.WaitGroup
		defer group.Wait()
		for range connections {
			var fd int
			c.near.do(func() { fd = value(unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)) })
			group.Go(func() {
				defer unix.Close(fd)
				must(unix.Connect(fd, address))
				for buffer := make([]byte, 64<<10); ctx.Err() == nil; {
					n, _ := unix.Read(fd, buffer)
					if n <= 0 {
						return
					}
					w.Write(buffer[:n])
				}
			})
		}
	}
}

// TestExperimentLatency times 2 MB at 60 ms, each try after a pause.
func TestExperimentLatency(t *testing.T) {
	const size, tries = 2_000_000, 30
	for _, loss := range []float64{0, 0.001, 0.01, 0.05} {
		for _, way := range []struct {
			name  string
			count int
		}{{"pull", 1}, {"cubic", 1}, {"cubic", 6}, {"bbr", 1}, {"bbr", 3}} {
			t.Run(fmt.Sprintf("loss=%v/%s×%d", loss, way.name, way.count), func(t *testing.T) {
				t.Parallel()
				c := (&cable{rtt: 60 * ms, buffer: 50 * ms, loss: loss}).lay(t)
				fetch := pullOver(t, c, size, way.count)
				if way.name != "pull" {
					fetch = tcpOver(t, c, size, way.count, way.name)
				}
				var times []time.Duration
				var got counter
				for range tries {
					ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
					began := time.Now()
					fetch(ctx, &got)
					times = append(times, time.Since(began).Round(ms))
					cancel()
					time.Sleep(300 * ms)
				}
				first := times[0]
				slices.Sort(times)
				fmt.Printf("%-50s first %v, median %v, worst %v, %.3f B/B\n",
					t.Name(), first, times[tries/2], times[tries-1], float64(c.carried.Load())/float64(got.Load()))
			})
		}
	}
}

// TestExperimentFairness runs bodies back to back beside one Cubic download, which starts first.
func TestExperimentFairness(t *testing.T) {
	const headStart, warmUp, measured = 5 * time.Second, 10 * time.Second, 45 * time.Second
	for _, path := range []struct{ rtt, buffer time.Duration }{
		{10 * ms, 50 * ms}, {40 * ms, 50 * ms}, {40 * ms, 200 * ms}, {40 * ms, 5 * ms},
	} {
		for _, rival := range []struct {
			name          string
			size, sources int
		}{
			{"cubic 64MB", blob.MaxSize, 0}, {"pull 64MB", blob.MaxSize, 1}, {"pull 64MB×3", blob.MaxSize, 3},
			{"cubic 2MB", 2_000_000, 0}, {"pull 2MB", 2_000_000, 1}, {"pull 2MB×3", 2_000_000, 3},
		} {
			t.Run(fmt.Sprintf("rtt=%v,buffer=%v/%s", path.rtt, path.buffer, rival.name), func(t *testing.T) {
				t.Parallel()
				c := (&cable{rtt: path.rtt, buffer: path.buffer}).lay(t)
				download, fetch := tcpOver(t, c, 1<<30, 1, "cubic"), tcpOver(t, c, rival.size, 1, "cubic")
				if rival.sources > 0 {
					fetch = pullOver(t, c, rival.size, rival.sources)
					fetch(t.Context(), io.Discard) // to learn the idle link's rate, the worst case for TCP
				}
				ctx, cancel := context.WithCancel(t.Context())
				var group sync.WaitGroup
				var tcp, other counter
				group.Go(func() { download(ctx, &tcp) })
				time.Sleep(headStart)
				group.Go(func() {
					for ctx.Err() == nil {
						fetch(ctx, &other)
					}
				})
				time.Sleep(warmUp)
				for _, n := range []*atomic.Int64{&tcp.Int64, &other.Int64, &c.carried, &c.dropped} {
					n.Store(0)
				}
				time.Sleep(measured)
				mbit := func(c *counter) float64 { return float64(c.Load()) * 8 / measured.Seconds() / 1e6 }
				fmt.Printf("%-55s Cubic %4.1f Mbit/s, the rival %4.1f, dropped %.2f%%\n",
					t.Name(), mbit(&tcp), mbit(&other), 100*float64(c.dropped.Load())/float64(c.carried.Load()))
				cancel()
				group.Wait()
			})
		}
	}
}

// TestExperimentDenial times 2 MB beside a reader that asks the same holder for a steady rate, and admits no loss.
func TestExperimentDenial(t *testing.T) {
	const size, tries = 2_000_000, 15
	for _, times := range []float64{0, 0.95, 2} { // the cable's rate
		c := (&cable{rtt: 20 * ms, buffer: 50 * ms}).lay(t)
		var reader, holder testNode
		var liar *net.UDPConn
		c.far.do(func() { holder = startNodeAt(t, c.far.ip, randomBody(size), size) })
		c.near.do(func() {
			reader, liar = startNodeAt(t, c.near.ip, nil, 0), value(net.ListenUDP("udp4", &net.UDPAddr{IP: c.near.ip.AsSlice()}))
		})
		reader.contact.ID = 1
		get := func() time.Duration {
			offer, began := holder.offer(size, reader), time.Now()
			offer.RTT = c.rtt
			value(reader.Fetch(t.Context(), request(size, offer), io.Discard))
			return time.Since(began).Round(ms)
		}
		get() // to learn the link's rate
		ticket := holder.Grant(blob.Key{}, size, peer.Identity{Contact: peer.Contact{ID: 2, Addr: liar.LocalAddr().(*net.UDPAddr).AddrPort()}})
		go deny(liar, holder, ticket, times)
		var took []time.Duration
		for range tries {
			time.Sleep(time.Second)
			took = append(took, get())
		}
		liar.Close()
		slices.Sort(took)
		fmt.Printf("beside %.2f times the link: median %v, worst %v\n", times, took[tries/2], took[tries-1])
	}
}

// deny pulls until its socket is closed, and claims all that it asked for a while ago.
func deny(socket *net.UDPConn, holder testNode, ticket []byte, times float64) {
	const gap, lag = 5 * ms, 4
	aead := value(cipher.NewGCM(value(aes.NewCipher(ticket[8:24]))))
	asks := uint64(times * cableRate / 8 / pull.ChunkSize * gap.Seconds())
	for number, tick := uint64(0), time.Tick(gap); ; number++ {
		var head, w wire.Writer
		head.U8(0x80)
		head.U32(1)
		head.U32(uint32(number + 1))
		nonce := append(slices.Clone(head), 0, 0, 0)
		head.Raw(ticket[:8])
		w.Flags()
		w.Uvarint(asks * (max(number, lag) - lag))
		w.Raw([]byte{0, 0, 0}) // no loss, and no queue
		w.Uvarint(asks * number)
		w.Raw([]byte{1, 0, 0}) // one run, from the first chunk
		w.U16(uint16(asks))
		if _, err := socket.WriteToUDPAddrPort(aead.Seal(head, nonce, w, nil), holder.contact.Addr); err != nil {
			return
		}
		<-tick
	}
}
