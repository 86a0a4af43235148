package fetch

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// host notes who is given each transfer, and sends nothing.
type host struct {
	env.Bodies
	env.Overlay
	sources  []ring.ID // of the latest transfer
	received int64
	done     func(peer.Time, env.Fetched)
}

func (h *host) Fetch(_ blob.Key, _ int64, _ env.Purpose, first env.Source, done func(peer.Time, env.Fetched)) env.Transfer {
	h.sources, h.done = []ring.ID{first.ID}, done
	return h
}

func (h *host) Add(s env.Source)                         { h.sources = append(h.sources, s.ID) }
func (h *host) Self() peer.Info                          { return peer.Info{} }
func (h *host) Trails() bool                             { return false }
func (h *host) Cancel()                                  {}
func (h *host) Send(peer.Time, peer.Contact, []byte) int { return 0 }

func (h *host) Received() int64 { return h.received }

const here, far peer.Campus = 0, 1

func newFetcher() (*Fetcher, *host) {
	h, e := new(host), &env.Env{Alarms: new(rpc.Alarms), Budget: budget.New(), Peers: new(rpc.Peers)}
	e.Bodies, e.Overlay, e.Calls = h, h, rpc.NewEndpoint(rpc.Config{Sender: h, Alarms: e.Alarms, Peers: e.Peers, Ceiling: new(upkeep.Ceiling)})
	return &Fetcher{Parts: Parts{Env: e}, strikes: map[ring.ID]strike{}}, h
}

func offer(f *Fetch, now peer.Time, id ring.ID, campus peer.Campus) {
	from := peer.Identity{Contact: peer.Contact{ID: id, Addr: netip.MustParseAddrPort("192.0.2.1:1")}, Campus: campus, MayStore: true}
	f.Consider(now, Answer{Has: true, Offer: env.Offer{Size: blob.MaxSize}}, rpc.Reply{OK: true, From: from})
}

func TestALiarIsNotTriedAgainAndComesLastInTheNextFetch(t *testing.T) {
	const liar, honest = 1, 2
	n, h := newFetcher()
	for _, lied := range []bool{false, true} {
		f := n.New(blob.Key{}, env.ForClient)
		f.Dry = func(peer.Time) {}
		if !lied {
			offer(f, 1, liar, far)
			f.Advance(1)
			h.done(2, env.Fetched{Err: env.ErrWrongBytes, Shares: []env.Share{{ID: liar, Fault: env.Lied}}})
		}
		offer(f, 3, liar, far)
		offer(f, 3, honest, far)
		if f.Advance(3); !slices.Equal(h.sources, []ring.ID{honest}) {
			t.Errorf("the body is left to %v", h.sources)
		}
	}
}

func TestAHolderOnTheCampusIsHelpedFromAfarOnlyOnceItIsSlow(t *testing.T) {
	n, h := newFetcher()
	f, now := n.New(blob.Key{}, env.ForClient), peer.Time(1)
	offer(f, now, 1, here)
	offer(f, now, 2, far)
	f.Advance(now)
	sendFor := func(d time.Duration, rate int64) {
		for end := now + d; now < end; {
			now, h.received = now+time.Second/10, h.received+rate/10
			n.Alarms.Ring(now)
		}
	}
	if sendFor(3*time.Second, 5e6); !slices.Equal(h.sources, []ring.ID{1}) {
		t.Fatalf("a quick holder shares the body with %v", h.sources)
	}
	if sendFor(time.Second, 20e3); len(h.sources) != 2 {
		t.Errorf("a second after it slowed down, the body is left to %v", h.sources)
	}
}

func TestAClientPassesOverAHolderThatIsSendingToAnother(t *testing.T) {
	n, h := newFetcher()
	f := n.New(blob.Key{}, env.ForClient)
	offer(f, 1, 1, here)
	f.offers[0].Engaged = true
	offer(f, 1, 2, far)
	f.Advance(1)
	if !slices.Equal(h.sources, []ring.ID{2}) {
		t.Errorf("the body is left to %v", h.sources)
	}
}

func TestASecondSourceBeyondAFullUplinkWaitsUntilTheFirstStalls(t *testing.T) {
	n, h := newFetcher()
	f, now := n.New(blob.Key{}, env.ForClient), peer.Time(1)
	offer(f, now, 1, far)
	f.Advance(now)
	f.late, h.received = true, 1
	offer(f, now, 2, far) // with no round trip, as if its question had been lost
	f.Advance(now)
	for range 10 {
		now, h.received = now+time.Second/10, h.received+100_000
		n.Alarms.Ring(now)
	}
	if len(h.sources) != 1 {
		t.Fatalf("a source that is sending shares the body with %v", h.sources)
	}
	for range 10 {
		now += time.Second / 10
		n.Alarms.Ring(now)
	}
	if len(h.sources) != 2 {
		t.Errorf("a second after it stalled, the body is left to %v", h.sources)
	}
}

// offerAfter is an offer of a usual blob from a disk that has others' reads to do first.
func offerAfter(f *Fetch, now peer.Time, id ring.ID, wait time.Duration) {
	offer(f, now, id, far)
	last := &f.offers[len(f.offers)-1]
	last.Size, last.Wait = 2_000_000, wait
}

func TestASecondDiskIsMadeToReadOnlyOnceTheFirstHasBrokenItsWord(t *testing.T) {
	n, h := newFetcher()
	f, now := n.New(blob.Key{}, env.ForClient), peer.Time(1)
	offerAfter(f, now, 1, 600*time.Millisecond)
	offerAfter(f, now, 2, 400*time.Millisecond)
	offerAfter(f, now, 3, 500*time.Millisecond)
	offerAfter(f, now, 4, 500*time.Millisecond)
	f.late = true
	f.Advance(now)
	sourcesAt := func(at peer.Time) []ring.ID {
		for ; now < at; now += time.Millisecond {
			n.Alarms.Ring(now)
		}
		return h.sources
	}
	if sources := sourcesAt(700 * time.Millisecond); !slices.Equal(sources, []ring.ID{2}) {
		t.Errorf("while the quickest disk is about on time, the body is left to %v", sources)
	}
	if sources := sourcesAt(time.Second); !slices.Equal(sources, []ring.ID{2, 3}) {
		t.Errorf("once that is overdue, it is left to %v", sources)
	}
}

func TestRepairHasOneDiskReadABody(t *testing.T) {
	n, h := newFetcher()
	f := n.New(blob.Key{}, env.ForThirdCopy)
	for id := range ring.ID(3) {
		offerAfter(f, 1, 1+id, 40*time.Millisecond)
		f.Advance(1)
	}
	if len(h.sources) != 1 {
		t.Errorf("the body is left to %v", h.sources)
	}
}

func TestOnlyAClientsFetchEndsAtSwampedDisks(t *testing.T) {
	for purpose, want := range map[env.Purpose]error{env.ForClient: ErrSwamped, env.ForLastCopy: nil} {
		n, h := newFetcher()
		f := n.New(blob.Key{}, purpose)
		var got error
		f.Done = func(_ peer.Time, err error) { got = err }
		f.Consider(1, Answer{Has: true, Offer: env.Offer{Size: 1, Busy: true, Swamped: true}}, rpc.Reply{OK: true, From: peer.Identity{MayStore: true}})
		if f.Advance(1); got != want || (len(h.sources) == 0) != (want != nil) {
			t.Errorf("purpose %d: %v, with the sources %v", purpose, got, h.sources)
		}
	}
}

func TestAnOffersWaitIsRoundedUpAndTakesNoByte(t *testing.T) {
	var plain wire.Writer
	env.Offer{}.Write(&plain)
	for _, sent := range []env.Offer{{}, {Wait: time.Millisecond}, {Wait: 33 * time.Millisecond}, {Wait: 700 * time.Millisecond}, {Swamped: true}} {
		var w wire.Writer
		sent.Write(&w)
		var got env.Offer
		got.Read(wire.NewReader(w))
		isClose := got.Wait >= sent.Wait && got.Wait <= sent.Wait*3/2+15*time.Millisecond && (got.Wait == 0) == (sent.Wait == 0)
		if len(w) != len(plain) || got.Swamped != sent.Swamped || !sent.Swamped && !isClose {
			t.Errorf("%+v arrives as %+v, in %d bytes", sent, got, len(w))
		}
	}
}

// A crowdedHost takes the same time for each body, one after another.
type crowdedHost struct {
	host
	env.Overlay
	isLab   bool
	waiting []func(peer.Time, env.Fetched)
}

func (h *crowdedHost) Self() peer.Info { return peer.Info{Role: peer.Role{Stable: h.isLab}} }

func (h *crowdedHost) Fetch(_ blob.Key, _ int64, _ env.Purpose, _ env.Source, done func(peer.Time, env.Fetched)) env.Transfer {
	h.waiting = append(h.waiting, done)
	return h
}

func TestAGetIsRefusedOnlyAtTheEndOfALineThatKeepsGrowing(t *testing.T) {
	for name, c := range map[string]struct {
		burst, perSecond int // of gets, where 25 a second can be brought
		wait             time.Duration
		isLab, refuses   bool
	}{
		"twice too many":      {perSecond: 50, wait: time.Second / 25, refuses: true},
		"few enough":          {perSecond: 20, wait: time.Second / 25},
		"a burst":             {burst: 100, wait: time.Second / 25},
		"from prompt sources": {perSecond: 50},
		"at a lab machine":    {perSecond: 50, wait: time.Second / 25, isLab: true},
	} {
		n, _ := newFetcher()
		h := &crowdedHost{isLab: c.isLab}
		n.Bodies, n.Overlay = h, h
		refused, longest := 0, time.Duration(0)
		get := func(began peer.Time) {
			f := n.New(blob.Key{}, env.ForClient)
			f.Done = func(now peer.Time, err error) {
				if longest = max(longest, now-began); err == ErrBehind {
					refused++
				}
			}
			offerAfter(f, began, 1, c.wait)
			f.Advance(began)
		}
		for range c.burst {
			get(1)
		}
		for tick := 1; tick < 2000; tick++ {
			now := time.Duration(tick) * 10 * time.Millisecond
			if c.perSecond > 0 && tick%(100/c.perSecond) == 0 {
				get(now)
			}
			if tick%4 == 0 && len(h.waiting) > 0 {
				h.waiting[0](now, env.Fetched{})
				h.waiting = h.waiting[1:]
			}
		}
		if refused > 0 != c.refuses || c.refuses && (longest > 2*time.Second || refused > 500) {
			t.Errorf("%s: %d were refused, and the slowest took %v", name, refused, longest)
		}
	}
}

func TestAfterASlowGetFromAfarTheNextAsksTwoLabsAtOnce(t *testing.T) {
	n, _ := newFetcher()
	var labs []peer.Info
	for id := range ring.ID(4) {
		labs = append(labs, peer.Info{Contact: peer.Contact{ID: id + 1}, Campus: far + peer.Campus(id), Role: peer.Role{Stable: true}})
	}
	var forOthers bool
	widthAt := func(now peer.Time) int {
		f := n.New(blob.Key{}, env.ForClient)
		f.Dry, f.ForOthers = func(peer.Time) {}, forOthers
		f.Guess(now, labs)
		defer f.asks.Close()
		return f.width()
	}
	before := widthAt(1)
	slow := n.New(blob.Key{}, env.ForClient)
	offer(slow, 1, 9, far)
	slow.Advance(1)
	n.Alarms.Ring(1 + stepTime)
	if soon, later := widthAt(time.Second), widthAt(time.Second+narrowFor); before != 1 || soon != 2 || later != 1 {
		t.Errorf("a get asks %d before, %d soon after and %d later", before, soon, later)
	}
	if forOthers = true; widthAt(time.Second) != len(labs) {
		t.Error("a home does not ask them all")
	}
}

// Its own bytes wait for a lost piece, or for the laptop's other gets.
func TestAGetIsNotBehindWhileItsLaptopsLinkIsFull(t *testing.T) {
	const link = 25e6 / 8
	for rate, want := range map[int64]bool{link: false, link / 2: true} {
		n, _ := newFetcher()
		var carried int64
		n.Carried, n.reach = func() int64 { return carried }, link
		f, now := n.New(blob.Key{}, env.ForClient), peer.Time(1)
		offer(f, now, 1, here)
		f.Advance(now)
		carried = rate / 5
		if n.Alarms.Ring(now + stepTime); f.IsBehind() != want {
			t.Errorf("at %d bytes a second it is behind: %v", rate, f.IsBehind())
		}
	}
}

func TestHoldersWinNoRaceByTakingTheLinkFromOtherGets(t *testing.T) {
	const link = 25e6 / 8
	n, h := newFetcher()
	f, now := n.New(blob.Key{}, env.ForClient), peer.Time(1)
	f.Done, f.Hedge = func(peer.Time, error) {}, func(peer.Time) {}
	f.Borrow(now, env.Source{Contact: peer.Contact{ID: 1}, Offer: env.Offer{Size: 1 << 20}}, false)
	f.take(now, env.Source{Contact: peer.Contact{ID: 2}, Offer: env.Offer{Size: 1 << 20}, Campus: far})
	f.intake = link
	var judged, won bool
	f.Race(now, func(_ peer.Time, result bool) { judged, won = true, result })
	now += stepTime
	h.done(now, env.Fetched{Shares: []env.Share{{ID: 2, Bytes: link / 5}}})
	if n.Alarms.Ring(now); !judged || won {
		t.Errorf("it is judged: %v, and won: %v", judged, won)
	}
}
