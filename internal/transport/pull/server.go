package pull

import (
	"cmp"
	"encoding/binary"
	"io"
	"math"
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/traffic"
	"driftwood/internal/wire"
)

const (
	// ticketLife leaves a reader time to try its sources one by one. Use extends it.
	ticketLife = 2 * time.Minute
	// maxGrants bounds the table at about 3 MB. Beyond it the oldest unused tickets lapse early.
	maxGrants = 16384
	// maxGrantsEach keeps one member from pushing the others' out. It is well above maxUploadsEach.
	maxGrantsEach = maxGrants / 16
	// maxUploads bounds the open files. Further readers take a greedier one's place, or are refused and turn elsewhere.
	maxUploads = 512
	// maxUploadsEach keeps one member from taking them all. A holder fetches 64 puts at once at most.
	maxUploadsEach = maxUploads / 4
	// uploadIdle ends an upload whose reader's last word was lost. Another pull would resume it.
	uploadIdle = 2 * time.Second
	// MaxBatch is a piece's datagrams, which Linux takes in one call.
	MaxBatch = pieceChunks
	// batchTime is the longest that one upload keeps the link from the others.
	batchTime = time.Millisecond
	// busyRate is 20 Mbit/s, at which an ordinary blob takes half of its two seconds.
	busyRate = 2000
)

// Host does a Server's I/O. It must not call the server from within these methods.
type Host interface {
	// Send does not keep datagram.
	Send(to netip.AddrPort, datagram []byte)
	// Transmit starts to read a batch's bytes and send what Upload.Seal makes of them. Server.Sent or
	// Server.Fail must follow; until then the upload gets no other batch.
	Transmit(*Upload, Batch)
	// End says that an upload will get no more batches.
	End(*Upload)
}

// A grant outlives its uploads, and remembers enough to know a replayed pull.
type grant struct {
	ticket
	key     blob.Key
	size    int64
	relay   *Relay // nil if the chain was whole
	reader  peer.Contact
	addr    netip.AddrPort // the reader's, or that of the tunnel through which its latest pull came
	campus  peer.Campus
	near    bool
	keeper  bool // it has the right to store, without which it makes no copies
	account *account
	expires peer.Time
	reused  bool // it has the place in byAge of an older one

	stream, lastPull    uint32
	notes               uint32
	nextAsk             uint64
	sent, arrived, lost uint32
	left                uint32 // those of sent that the host is done with
	closed              bool   // the stream is over: done or refused
	upload              *Upload
	unseenQueue         time.Duration // stood on the uplink before the stream began
}

// Server answers pulls. It shares the uplink among the classes of traffic, and each class's part evenly among its readers.
// It keeps their asks waiting here, in order not to overflow a queue that gossip and lookups must pass as well.
type Server struct {
	// Short, if set, reports that the host can open few more bodies, and RunningOut that it is down to the last. They must not block.
	Short, RunningOut func() bool

	trimAt   peer.Time
	outUntil peer.Time // the host has lately been running out
	host     Host
	random   io.Reader
	uplink   *outlet
	beyond   *outlet // nil unless the node is wired, and has no limit that the two would have to share
	limited  bool
	campus   peer.Campus
	hog      hog
	waste    peer.Allowance // of all readers together
	accounts map[ring.ID]*account
	now      peer.Time // of the latest pull or tick
	tally    uint64    // numbers the counts of readers
	grants   map[uint64]*grant
	byAge    []*grant
	uploads  []*Upload
	sent     int64
	batches  int64
	scratch  [peer.MaxDatagram]byte
}

// NewServer takes its secrets from random. The limit is in bytes a second, and zero is none.
func NewServer(host Host, random io.Reader, limit int64) *Server {
	return &Server{
		host: host, random: random, uplink: newOutlet(float64(limit) / peer.MaxDatagram), limited: limit > 0,
		waste:    peer.Allowance{Rate: crowdWaste * wasteRate, Burst: crowdWaste * wasteBurst},
		accounts: map[ring.ID]*account{}, grants: map[uint64]*grant{},
	}
}

// Grant makes a ticket. The body will go to reader's address and to no other by UDP, and only once the ticket has
// been used. The link lets only somebody at that address read the ticket, so nobody can aim a body at a victim.
func (s *Server) Grant(now peer.Time, key blob.Key, size int64, reader peer.Identity) []byte {
	return s.grant(now, key, size, reader).bytes()
}

func (s *Server) grant(now peer.Time, key blob.Key, size int64, reader peer.Identity) *grant {
	s.forgetOldGrants(now)
	var random [24]byte
	if _, err := io.ReadFull(s.random, random[:]); err != nil {
		panic(err) // neither crypto/rand nor a seeded generator fails
	}
	a := s.accountOf(reader.ID)
	reused := len(a.grants) == maxGrantsEach
	g := s.newGrant(a)
	*g = grant{key: key, size: size, reader: reader.Contact, addr: reader.Addr, keeper: reader.MayStore, account: a, expires: now + ticketLife, reused: reused}
	g.campus, g.near = reader.Campus, reader.Campus == s.campus
	out := s.meet(now, g)
	g.name, g.secret = binary.BigEndian.Uint64(random[:]), [16]byte(random[8:])
	g.rate = uint32(max(out.Rate(now)/float64(1+s.clients(now, out)), 1))
	g.wired = s.beyond != nil
	g.pieces, s.grants[g.name] = newLayout(size).pieces, g
	return g
}

// Enclose charges the uplink for a body that leaves in a message. It reports false if others wait for the uplink.
func (s *Server) Enclose(now peer.Time, size int64) bool {
	if !s.uplink.Ready(now) {
		return false
	}
	s.uplink.Spend(now, int(1+size/ChunkSize), max(s.uplink.Rate(now), s.uplink.Capacity(now)))
	s.sent += size
	return true
}

func (s *Server) forgetOldGrants(now peer.Time) {
	for range len(s.byAge) {
		g := s.byAge[0]
		if len(s.byAge) < maxGrants && now < g.expires {
			return
		}
		s.byAge = s.byAge[1:]
		if g.upload != nil || g.reused && now < g.expires {
			s.byAge, g.reused = append(s.byAge, g), false
		} else {
			s.forgetGrant(g)
		}
	}
}

// clients counts the readers that a new one would have to share an outlet with.
func (s *Server) clients(now peer.Time, out *outlet) int {
	return s.readers(func(u *Upload) bool {
		rival := u.class == traffic.Client || u.class.AtRisk() && !out.queue.ClientsFirst(now)
		return rival && s.outletFor(now, u.grant) == out && (len(u.waiting) > 0 || now-u.askedAt < 2*reportEvery)
	})
}

// Busy reports that a crowd has left so little of the uplink that a reader had better look elsewhere.
func (s *Server) Busy(now peer.Time) bool {
	clients := s.clients(now, s.uplink)
	return clients > 1 && s.uplink.Rate(now)/float64(1+clients) < busyRate
}

// Engaged reports that one more reader would get less than a laptop's link.
func (s *Server) Engaged(now peer.Time) bool {
	const mostOfALink = 4 * busyRate
	clients := s.clients(now, s.uplink)
	return clients > 0 && s.uplink.Capacity(now)/float64(1+clients) < mostOfALink
}

// BytesSent counts bodies' bytes, repeats included.
func (s *Server) BytesSent() int64 { return s.sent }

// Rate is the uplink's pace, in bytes a second.
func (s *Server) Rate(now peer.Time) int64 { return int64(s.uplink.Rate(now) * ChunkSize) }

// Capacity is the best guess at what the node's own link carries, in bytes a second.
func (s *Server) Capacity(now peer.Time) int64 { return int64(s.uplink.Capacity(now) * ChunkSize) }

// Locate says where this node is, which decides what its link is taken for until that has been measured. Call it first.
func (s *Server) Locate(campus peer.Campus, wired bool) {
	s.campus = campus
	s.uplink.Guess(firstRates(wired))
	if s.beyond = nil; wired && !s.limited {
		s.beyond = newOutlet(0)
		s.beyond.Guess(firstRates(wired))
	}
}

// meet must come before anything is done for a grant's reader. It returns the reader's outlet.
func (s *Server) meet(now peer.Time, g *grant) *outlet {
	out := s.outletFor(now, g)
	out.Meet(now, g.reader.ID)
	if g.near {
		out.Near(now)
	}
	return out
}

// Receive handles a pull, which has waited so long since it reached this machine.
func (s *Server) Receive(now peer.Time, waited time.Duration, datagram []byte) {
	s.ReceiveFrom(now, netip.AddrPort{}, waited, datagram)
}

// ReceiveFrom is Receive for a pull that may have come through a tunnel. The body then goes back through that, for TCP has proved who is there.
func (s *Server) ReceiveFrom(now peer.Time, from netip.AddrPort, waited time.Duration, datagram []byte) {
	g, h, p, ok := s.authenticate(now, datagram)
	if !ok {
		return
	}
	if s.now = now; h.stream != g.stream {
		s.end(g.upload)
		g.stream, g.nextAsk, g.sent, g.left, g.arrived, g.lost, g.closed = h.stream, 0, 0, 0, 0, 0, false
	}
	g.lastPull, g.expires, g.addr = h.number, now+ticketLife, g.wayBack(from)
	out := s.meet(now, g)
	s.observe(now-waited, out, g, p)
	switch {
	case p.done:
		g.closed = true
		s.end(g.upload)
	case g.closed, g.abandoned(), g.upload == nil && !s.makeRoom(g.account, p.class):
		s.refuse(g)
	default:
		grown := false // since the ticket
		if g.upload == nil {
			g.upload = newUpload(now, g, p.class)
			grown = g.available() > g.pieces
			g.unseenQueue = out.Standing(now, g.reader.ID, g.near)
			g.account.uploads++
			s.uploads = append(s.uploads, g.upload)
		}
		g.upload.enqueue(now-waited-g.account.lag.of(now-waited, p.sent), p)
		*g.upload.turn() = max(*g.upload.turn(), out.turns[g.upload.class]) // idleness earns no credit
		s.Tick(now)
		if g.upload != nil && (grown || p.calls) {
			s.sendNote(g)
		}
	}
}

func (g *grant) wayBack(from netip.AddrPort) netip.AddrPort {
	if peer.StandIns.Contains(from.Addr()) {
		return from
	}
	return g.reader.Addr
}

// authenticate accepts only a pull that is newer than all before it. One that was overtaken is no
// loss, for the later ones repeat it.
func (s *Server) authenticate(now peer.Time, datagram []byte) (g *grant, h header, p pull, ok bool) {
	r := wire.NewReader(datagram)
	h, _ = parseHeader(r.Raw(headerSize))
	g = s.grants[r.U64()]
	if !r.OK() || h.kind != kindPull || g == nil || now >= g.expires ||
		h.stream < g.stream || h.stream == g.stream && h.number <= g.lastPull {
		return g, h, p, false
	}
	plain, ok := g.sealer().open(s.scratch[:], datagram, pullClear)
	if ok {
		p, ok = parsePull(plain)
	}
	if !g.keeper {
		p.class = traffic.Client
	}
	return g, h, p, ok
}

func (g *grant) sealer() *sealer {
	if g.upload != nil {
		return &g.upload.opener
	}
	return new(newSealer(g.secret))
}

// observe feeds a reader's report to the gauge, unless it tells of more than was sent, or asked for.
func (s *Server) observe(now peer.Time, out *outlet, g *grant, p pull) {
	if p.arrived <= g.arrived || p.lost < g.lost || p.arrived > g.sent || uint64(p.lost) > g.nextAsk {
		return
	}
	out.Report(now, g.reader.ID, g.near, int(p.arrived-g.arrived), int(p.lost-g.lost), p.queue+g.unseenQueue)
	out.noteShare(g, p)
	if p.class.AtRisk() && s.overloaded(now, out) {
		out.AtRisk(now, int(p.lost-g.lost))
	}
	g.arrived, g.lost = p.arrived, p.lost
	if p.class != traffic.Background && out.Overrun(s.hog.reader) { // a spare copy is meant to be crowded out
		s.hog.complain(now, g.reader.ID, out.Link)
	}
}

// Clients overload a link if they keep it busy for longer than a get may take, which is crowdedAfter.
// A source meets the queues of all its readers' campuses, so it waits until that time, multiplied by their uploads, is overloadedAfter.
const crowdedAfter, overloadedAfter = 2 * time.Second, 10 * time.Second

func (s *Server) overloaded(now peer.Time, out *outlet) bool {
	busy := out.queue.Busy(now)
	if busy <= crowdedAfter {
		return false
	}
	var together time.Duration
	for _, u := range s.uploads {
		if u.class == traffic.Client && s.outletFor(now, u.grant) == out {
			together += busy
		}
	}
	return together > overloadedAfter
}

// Sent says that an upload's batch has left.
func (s *Server) Sent(now peer.Time, u *Upload) {
	u.busy, u.sentAt, u.grant.left = false, now, u.grant.sent
	s.forgetIfOver(u)
	s.Tick(now)
}

// Fail says that an upload's body cannot be read.
func (s *Server) Fail(u *Upload) {
	u.busy = false
	if !u.ended() {
		s.refuse(u.grant)
	}
	s.forgetIfOver(u)
}

// RefuseAll ends every upload, so that the readers turn elsewhere at once.
func (s *Server) RefuseAll() {
	for _, u := range slices.Backward(s.uploads) {
		if !u.ended() {
			s.refuse(u.grant)
		}
	}
}

// Withdraw ends the tickets that pass a test, and their uploads.
func (s *Server) Withdraw(test func(key blob.Key, reader ring.ID) bool) {
	for _, g := range s.byAge {
		if test(g.key, g.reader.ID) {
			if g.expires = 0; g.upload != nil {
				s.refuse(g)
			}
		}
	}
}

func (s *Server) refuse(g *grant) {
	g.closed = true
	refusal := header{kind: kindRefusal, stream: g.stream}.append(s.scratch[:0])
	s.host.Send(g.addr, g.sealer().seal(refusal, headerSize))
	s.end(g.upload)
}

func (s *Server) end(u *Upload) {
	if u != nil && !u.ended() {
		u.grant.upload, u.waiting = nil, nil
		s.host.End(u)
		s.forgetIfOver(u)
	}
}

// forgetIfOver lets an upload count against the limits for as long as the host works on it. Else a
// reader could have any number of bodies opened, by ending each upload at once.
func (s *Server) forgetIfOver(u *Upload) {
	if i := slices.Index(s.uploads, u); i >= 0 && u.ended() && !u.busy {
		s.uploads = slices.Delete(s.uploads, i, i+1)
		u.grant.account.uploads--
		s.settle(u)
		s.closeIfEmpty(u.grant)
	}
}

// Tick deals out batches for as long as the pace allows.
func (s *Server) Tick(now peer.Time) {
	s.now = now
	for _, u := range slices.Backward(s.uploads) {
		if now-u.heardAt >= uploadIdle {
			s.end(u)
		}
	}
	s.trim(now)
	for u := s.next(now); u != nil; u = s.next(now) {
		out := s.outletFor(now, u.grant)
		batch := u.dequeue(min(int(math.Ceil(out.Rate(now)*batchTime.Seconds())), MaxBatch))
		out.take(now, u.class, batch.asks())
		s.hog.take(now, u.grant.reader.ID, batch.asks())
		s.sent += batch.sends()
		u.grant.account.unpaid[u.class] -= u.unpaid()
		u.sent += batch.sends()
		u.grant.account.unpaid[u.class] += u.unpaid()
		u.grant.sent += uint32(batch.asks())
		s.batches++
		out.turns[u.class], u.servedAt, u.busy = *u.turn(), s.batches, true
		*u.turn() += int64(batch.asks())
		s.host.Transmit(u, batch)
	}
}

// next picks an upload for an outlet that is free.
func (s *Server) next(now peer.Time) *Upload {
	if u := s.nextAt(now, s.uplink); u != nil || s.beyond == nil {
		return u
	}
	return s.nextAt(now, s.beyond)
}

// nextAt picks the class whose turn it is, its reader that has had least, and that reader's upload that has waited longest.
func (s *Server) nextAt(now peer.Time, out *outlet) *Upload {
	if !out.Ready(now) {
		return nil
	}
	var heads [traffic.Classes]*Upload
	var waiting traffic.Set
	for _, u := range s.uploads {
		ready := !u.busy && len(u.waiting) > 0 && s.outletFor(now, u.grant) == out && s.readyAt(u) <= now
		if ready && (!waiting[u.class] || u.goesBefore(heads[u.class])) {
			heads[u.class], waiting[u.class] = u, true
		}
	}
	if class, found := out.queue.Next(waiting); found {
		return heads[class]
	}
	return nil
}

func (u *Upload) goesBefore(other *Upload) bool {
	return cmp.Or(cmp.Compare(*u.turn(), *other.turn()), cmp.Compare(u.servedAt, other.servedAt)) < 0
}

// Deadline is when Tick must next be called.
func (s *Server) Deadline() peer.Time {
	deadline := peer.Never
	for _, u := range s.uploads {
		if !u.busy && len(u.waiting) > 0 {
			deadline = min(deadline, s.readyAt(u))
		} else if !u.ended() {
			deadline = min(deadline, u.heardAt+uploadIdle)
		}
	}
	return deadline
}
