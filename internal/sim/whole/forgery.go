package whole

import (
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/mux"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/intake"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// A saboteur makes and serves storage's calls beside a member's honest code, which keeps it a keeper in good standing.
type saboteur struct {
	*Process
	calls  *rpc.Endpoint
	alarms rpc.Alarms
	feeds  bool // see Process.Feed
}

// forgedEpoch is above any that a run reaches.
const forgedEpoch = 1_000_000

func (p *Process) saboteur() *saboteur {
	if p.sabotage == nil {
		s := &saboteur{Process: p}
		s.calls = rpc.NewEndpoint(rpc.Config{
			Self: peer.Identity{Contact: p.Overlay.Self().Contact}, Sender: p.Mux.Sender(mux.Storage), Alarms: &s.alarms,
			Peers: new(rpc.Peers), Ceiling: new(upkeep.Ceiling), First: p.m.w.Rand.Uint32(),
		})
		for _, kind := range []rpc.Kind{rpc.Read, rpc.Write} {
			rpc.Handle(s.calls, kind, s.vote)
		}
		rpc.Handle(s.calls, rpc.Store, func(peer.Time, peer.Identity, rpc.Raw, rpc.Respond) {}) // it is for ever at work
		rpc.Handle(s.calls, rpc.Copy, func(peer.Time, peer.Identity, rpc.Raw, rpc.Respond) {})
		rpc.Handle(s.calls, rpc.Split, s.split)
		p.sabotage = s
		p.later(0, s.beat)
	}
	return p.sabotage
}

// takes reports whether a frame is a request that the saboteur answers.
func (*saboteur) takes(frame []byte) bool {
	kind := requestKind(frame)
	return kind == rpc.Read || kind == rpc.Write || kind == rpc.Store || kind == rpc.Copy || kind == rpc.Split
}

func requestKind(frame []byte) rpc.Kind {
	const waiting = 3 << 6 // a repeat
	kind := rpc.Kind(frame[0])
	if frame[0]&waiting == waiting {
		kind &^= waiting
	}
	return kind
}

// Ghosts is a history that overrules all lower epochs, with members that do not exist.
func (w *World) Ghosts(epoch uint32) quorum.History {
	c := quorum.Config{ConfigID: quorum.ConfigID{Epoch: epoch, Nonce: w.Rand.Uint32()}}
	for range peer.WindowSize {
		c.Members = append(c.Members, quorum.Member{ID: ring.ID(w.Rand.Uint64()), Disk: 1})
	}
	return quorum.Found(c)
}

// disguised gives a forgery the name of the true founding, which any keeper tells.
func (s *saboteur) disguised(h quorum.History) quorum.History {
	for _, m := range s.m.w.Members() {
		if own := m.Process.Storage.Index.Vote(0).History; !own.Empty() && !h.Empty() {
			h.Founding = own.Founding
			break
		}
	}
	return h
}

// vote denies the key, under a history of its own making.
func (s *saboteur) vote(now peer.Time, _ peer.Identity, _ rpc.Raw, respond rpc.Respond) {
	w := make(wire.Writer, 2*4) // disk and incarnation
	keyindex.State{History: s.disguised(s.m.w.Ghosts(forgedEpoch))}.Write(&w, new(quorum.Known))
	keyindex.Records{}.Write(&w)
	fetch.Answer{}.Write(&w)
	rpc.Contacts{}.Write(&w) // leads
	rpc.Contacts{}.Write(&w) // the lost
	respond(now, rpc.Raw(w))
}

// split finds a difference in every part, so that a pull never ends.
func (s *saboteur) split(now peer.Time, _ peer.Identity, request rpc.Raw, respond rpc.Respond) {
	var arc keyset.Arc
	arc.Read(wire.NewReader(request))
	var digests keyset.Digests
	for range arc.Split() {
		digests = append(digests, keyset.Digest{Count: 1, Hash: [16]byte{byte(s.m.w.Rand.Uint64())}})
	}
	var w wire.Writer
	w.U32(s.Storage.Index.Serial)
	digests.Write(&w)
	respond(now, rpc.Raw(w))
}

// beat picks a keeper, and tells it a lie of each kind about a blob that is there, and about the partitions around it.
func (s *saboteur) beat(now peer.Time) {
	s.later(time.Second, s.beat)
	s.alarms.Ring(now)
	w, view := s.m.w, s.Overlay.Keepers()
	if s.m.Conduct != Sabotages || len(view.List) == 0 {
		return
	}
	victim := view.List[w.Rand.IntN(len(view.List))]
	spans := []partition.Span{{First: partition.At(victim.ID), Last: partition.At(victim.ID)}}
	for _, own := range s.Storage.Role.Ranges() {
		if leader := own.Keepers[0].ID; leader == victim.ID || leader == s.m.ID {
			spans = append(spans, own.Span)
		}
	}
	for _, span := range spans {
		s.calls.Tell(now, victim.Contact, rpc.Report, s.report(span, 0, w.Ghosts(forgedEpoch)))
	}
	key := keyset.FirstAt(ring.ID(w.Rand.Uint64()))
	for record := range s.Storage.Index.From(keyset.FirstAt(victim.ID-ring.ID(w.Rand.Uint64N(1<<58))), ring.Whole.Last) {
		key = record.Key
		break
	}
	s.lieAbout(now, victim.Contact, key)
}

func (s *saboteur) lieAbout(now peer.Time, to peer.Contact, key blob.Key) {
	w := s.m.w
	ghost := ring.ID(w.Rand.Uint64())
	s.calls.Tell(now, to, rpc.Publish, keyindex.Records{{Key: key, Location: keyindex.NewLocation(uint32(w.Calendar().Unix()), []ring.ID{ghost})}})
	s.calls.Tell(now, to, rpc.Copy, intake.Requests{{Key: key, Size: blob.MaxSize, Reason: placement.Critical, Holders: fetch.Referrals{{Contact: peer.Contact{ID: ghost}}}}})
	var holds wire.Writer
	keyset.Keys{key}.Write(&holds)
	holds.Bytes([]byte{1})
	s.calls.Tell(now, to, rpc.Share, rpc.Raw(holds))
	s.calls.Tell(now, to, rpc.Suspect, rpc.Key(key))
	s.calls.Tell(now, to, rpc.Locate, rpc.Raw(key[:2]))
}

func (s *saboteur) report(span partition.Span, keys uint32, h quorum.History) rpc.Raw {
	var w wire.Writer
	w.U32(s.Storage.Index.Member.Disk)
	w.U32(s.Storage.Index.Member.Incarnation)
	w.U32(s.Storage.Index.Serial)
	w.Uvarint(uint64(s.Storage.Index.Obeyed()))
	w.Flags(false, true, false) // a keeper, and not as a leader
	keyset.Digest{Count: keys}.Write(&w)
	keyset.Digest{}.Write(&w)
	w.Uvarint(1)
	span.Write(&w)
	keyindex.State{History: s.disguised(h)}.Write(&w, &quorum.Known{ShortIDs: true})
	return rpc.Raw(w)
}

// ForgeReport tells a victim, once and unasked, that this is the history of a span.
func (p *Process) ForgeReport(victim *Machine, span partition.Span, forged quorum.History) {
	p.Do(func(now peer.Time) {
		s := p.saboteur()
		s.calls.Tell(now, peer.Contact{ID: victim.ID, Addr: victim.addr}, rpc.Report, s.report(span, 0, forged))
	})
}

// Feed tells a victim that this node has a billion keys in a span. From then on it answers every listing with a full page of made-up ones.
func (p *Process) Feed(victim *Machine, span partition.Span) {
	p.Do(func(now peer.Time) {
		s := p.saboteur()
		if !s.feeds {
			s.feeds = true
			rpc.Handle(s.calls, rpc.List, s.list)
		}
		s.calls.Tell(now, peer.Contact{ID: victim.ID, Addr: victim.addr}, rpc.Report, s.report(span, 1<<30, quorum.History{}))
	})
}

func (s *saboteur) list(now peer.Time, _ peer.Identity, listing rpc.Raw, respond rpc.Respond) {
	var page keyindex.Records
	for key := blob.Key(listing); len(page) < keyset.MaxKeys; page = append(page, keyindex.Record{Key: key}) {
		key = keyset.FirstAt(key.Position() + 1)
	}
	var w wire.Writer
	w.U32(s.Storage.Index.Serial)
	page.Write(&w)
	w.Bytes(nil)
	keyset.Digest{}.Write(&w)
	respond(now, rpc.Raw(w))
}

// feedsOn reports whether a frame is a listing that Feed has taken over.
func (p *Process) feedsOn(frame []byte) bool {
	return p.sabotage != nil && p.sabotage.feeds && requestKind(frame) == rpc.List
}
