package attack

import (
	"bytes"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"driftwood/internal/host"
	"driftwood/internal/link"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/keyfile"
	"driftwood/internal/mux"
	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// The rights that a member may be given.
var (
	reader = member.Terms{Campus: "elsewhere"}
	storer = member.Terms{Campus: "elsewhere", MayStore: true}
)

// network is the real nodes of one test.
type network struct {
	*localtest.Network
	t       *testing.T
	keepers []*localnet.Node
}

func start(t *testing.T, keepers int, flags ...string) *network {
	t.Parallel()
	n := &network{Network: localtest.Start(t, 0), t: t}
	n.Grow(keepers, flags...)
	n.keepers = n.Nodes()
	return n
}

func (n *network) issue(terms member.Terms) member.Credential {
	return must(must(authority.Open(n.AuthorityDir())).Issue(terms))
}

// addLaptop starts an honest node that may only read.
func (n *network) addLaptop(flags ...string) *localnet.Node {
	spec := localnet.Spec{Name: fmt.Sprint("laptop-", len(n.Nodes())), Campus: reader.Campus, Flags: flags}
	folder := localnet.Node{Dir: filepath.Join(filepath.Dir(n.keepers[0].Dir), spec.Name)}
	if err := errors.Join(os.Mkdir(folder.Dir, 0o700), keyfile.Save(folder.CredentialFile(), n.issue(reader))); err != nil {
		n.t.Fatal(err)
	}
	laptop := must(n.Add(localtest.Context(n.t), spec))
	n.Grow(0)
	return laptop
}

func (n *network) restart(node *localnet.Node) *localnet.Node {
	n.Kill(node)
	return must(n.Add(localtest.Context(n.t), node.Spec))
}

func contactOf(node *localnet.Node) peer.Contact {
	return peer.Contact{ID: ring.ID(must(strconv.ParseUint(node.ID, 16, 64))), Addr: netip.MustParseAddrPort(node.Addr)}
}

// A socket is a port on loopback that notes all that comes and goes.
type socket struct {
	t    *testing.T
	conn *net.UDPConn
	addr netip.AddrPort

	mu             sync.Mutex
	heard          []datagram
	sent, received int // IP bytes
	handle         func(datagram)
}

type datagram struct {
	peer  netip.AddrPort
	bytes []byte
}

func listen(t *testing.T) *socket {
	s := &socket{t: t, conn: must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))}
	s.addr = s.conn.LocalAddr().(*net.UDPAddr).AddrPort()
	_ = s.conn.SetReadBuffer(4 << 20)
	var reading sync.WaitGroup
	t.Cleanup(func() { s.conn.Close(); reading.Wait() })
	reading.Go(func() {
		for buffer := make([]byte, peer.MaxDatagram); ; {
			size, from, err := s.conn.ReadFromUDPAddrPort(buffer)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err == nil && size > 0 {
				s.do(func() { s.note(datagram{from, bytes.Clone(buffer[:size])}) })
			}
		}
	})
	return s
}

func (s *socket) note(d datagram) {
	if s.received += link.Cost(d.peer, d.bytes); d.bytes[0] >= firstBodyKind {
		return
	}
	if s.heard = append(s.heard, d); s.handle != nil {
		s.handle(d)
	}
}

// do guards the socket's fields, and those of its rogue.
func (s *socket) do(step func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	step()
}

// write is called within do.
func (s *socket) write(to netip.AddrPort, datagram []byte) {
	s.sent += link.Cost(to, datagram)
	_, _ = s.conn.WriteToUDPAddrPort(datagram, to) // as good as lost
}

func (s *socket) traffic() (sent, received int) {
	s.do(func() { sent, received = s.sent, s.received })
	return sent, received
}

func (s *socket) hasHeard(suits func(datagram) bool) (has bool) {
	s.do(func() { has = slices.ContainsFunc(s.heard, suits) })
	return has
}

// A rogue is a member that has a link and nothing above it: it says what the test tells it to.
type rogue struct {
	*socket
	peer.Contact
	credential member.Credential

	mux   *mux.Mux
	inbox []message
	// answer, if set, sees each message as it comes, within do.
	answer func(message)
	// divert, if set, takes the link's datagrams in place of the socket.
	divert func(datagram)
}

type message struct {
	layer mux.LayerID
	from  peer.Contact
	bytes []byte
}

func (n *network) addRogue(terms member.Terms) *rogue {
	credential := n.issue(terms)
	r := &rogue{socket: listen(n.t), credential: credential}
	r.Contact = peer.Contact{ID: credential.ID, Addr: r.addr}
	config := link.Config{
		Credential: credential, Suite: link.Standard{}, Random: cryptorand.Reader,
		Wall: func(peer.Time) time.Time { return time.Now() },
	}
	r.do(func() {
		r.mux = mux.New(link.New(host.Steady(), config), r.transmit)
		for _, id := range []mux.LayerID{mux.Overlay, mux.Storage, mux.Orders, mux.Lookups} {
			r.mux.Attach(id, layer{r, id})
		}
		r.handle = r.receive
	})
	return r
}

// receive lets in whoever taps, since an honest node that got no answer would never come to hear the lie.
func (r *rogue) receive(d datagram) {
	if !gossip.IsTap(d.bytes) {
		r.mux.Receive(host.Steady(), d.peer, d.bytes)
		return
	}
	door := gossip.Port(r.poseAsKeeper())
	door.SendTap = r.write
	if tap, ok := door.OpenTap(host.Steady(), d.peer, d.bytes); ok {
		door.AnswerTap(tap, true, nil)
	}
}

func (r *rogue) transmit(to netip.AddrPort, d []byte) {
	if r.divert != nil {
		r.divert(datagram{to, bytes.Clone(d)})
	} else {
		r.write(to, d)
	}
}

// say is called within do.
func (r *rogue) say(id mux.LayerID, to peer.Contact, bytes []byte) {
	r.mux.Sender(id).Send(host.Steady(), to, bytes)
}

func (r *rogue) send(id mux.LayerID, to peer.Contact, bytes []byte) {
	r.do(func() { r.say(id, to, bytes) })
}

// prepare returns the datagram that would carry a message, and does not send it.
func (r *rogue) prepare(id mux.LayerID, to peer.Contact, bytes []byte) (prepared []byte) {
	r.do(func() {
		r.divert = func(d datagram) { prepared = d.bytes }
		r.say(id, to, bytes)
		r.divert = nil
	})
	return prepared
}

// take removes the first message that suits from the inbox, and returns its bytes or nil.
func (r *rogue) take(suits func(message) bool) (bytes []byte) {
	r.do(func() {
		if i := slices.IndexFunc(r.inbox, suits); i >= 0 {
			bytes = r.inbox[i].bytes
			r.inbox = slices.Delete(r.inbox, i, i+1)
		}
	})
	return bytes
}

// request sends a message, again if need be, until one comes that isReply.
func (r *rogue) request(id mux.LayerID, to peer.Contact, bytes []byte, isReply func([]byte) bool) []byte {
	r.t.Helper()
	const glance, retry = time.Millisecond, 500
	for ctx, i := localtest.Context(r.t), 0; ctx.Err() == nil; i++ {
		if i%retry == 0 {
			r.send(id, to, bytes)
		}
		time.Sleep(glance)
		if reply := r.take(func(m message) bool { return m.layer == id && isReply(m.bytes) }); reply != nil {
			return reply
		}
	}
	r.t.Fatalf("%v does not answer", to)
	return nil
}

// layer is a rogue as its mux sees it.
type layer struct {
	*rogue
	id mux.LayerID
}

func (l layer) Receive(_ peer.Time, from peer.Identity, b []byte) {
	m := message{l.id, from.Contact, bytes.Clone(b)}
	if l.inbox = append(l.inbox, m); l.answer != nil {
		l.answer(m)
	}
}
func (layer) Tick(peer.Time)      {}
func (layer) Deadline() peer.Time { return peer.Never }

// eventually waits for something that must come to hold.
func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	localtest.Eventually(t, func() error {
		if !holds() {
			return errors.New("never: " + what)
		}
		return nil
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
