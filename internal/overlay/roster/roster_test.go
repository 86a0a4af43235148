package roster

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

var someAddr = netip.MustParseAddrPort("[2001:db8::1]:7400")

type sender struct{ testing.TB }

func (s sender) Send(_ peer.Time, _ peer.Contact, message []byte) int {
	if len(message) > peer.MaxMessage {
		s.Fatalf("a message has %d bytes", len(message))
	}
	return len(message)
}

type host struct {
	known []peer.Info
	size  float64
}

func (h host) Everybody() []peer.Info { return slices.Clone(h.known) }
func (h host) CampusSize() float64    { return h.size }

// withLabs is the roster of a lab that knows so many others.
func withLabs(t testing.TB, labs int, dice *rand.Rand) *Roster {
	port := &gossip.Port{
		Self:     peer.Info{Contact: peer.Contact{ID: 1, Addr: someAddr}, Role: peer.Role{Keeper: true, Stable: true}},
		Standing: gossip.Member, Round: time.Second, Rand: dice, Sender: sender{t}, Peers: new(rpc.Peers), Ceiling: new(upkeep.Ceiling),
	}
	r := New(0, port, host{}, false)
	for range labs {
		r.list.set(word{peer.Contact{ID: ring.ID(dice.Uint64()), Addr: someAddr}, lab}, agreed)
	}
	return r
}

func message(kind gossip.Kind, body []byte) *gossip.Message {
	from := peer.Contact{ID: 2, Addr: someAddr}
	return &gossip.Message{Header: gossip.Header{Kind: kind, Standing: gossip.Member}, From: peer.Info{Contact: from}, ReplyTo: from, Body: *wire.NewReader(body)}
}

func pollWith(words ...word) *gossip.Message {
	var w wire.Writer
	poll{words: words}.write(&w)
	return message(gossip.Roster, w)
}

func TestNoHomeHasThreeTimesItsShareOfKeys(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for _, labs := range []int{1, 2, 11, 150, 2400} {
		const each = 200
		r, keys, most := withLabs(t, labs, dice), map[ring.ID]int{}, 0
		for range min(labs, 512) * each {
			home := r.Homes(ring.ID(dice.Uint64()))[0].ID
			keys[home]++
			most = max(most, keys[home])
		}
		if t.Logf("of %d labs, the busiest has %.2f times the mean", labs, float64(most)/each); most > 3*each {
			t.Fail()
		}
	}
}

func TestStrikingAHomeKeepsTheOrderOfTheRest(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for labs := 1; labs < 200; labs++ {
		r, key := withLabs(t, labs, dice), ring.ID(dice.Uint64())
		before := r.Homes(key)
		dead := dice.IntN(len(before))
		r.Drop(0, before[dead].ID)
		if want, after := slices.Delete(before, dead, dead+1), r.Homes(key); len(after) != min(labs-1, homesOf[lab]) || !slices.Equal(after[:len(want)], want) {
			t.Fatalf("of %d labs, the homes are %v, and should begin with %v", labs, after, want)
		}
	}
}

func TestAPrivateNodeIsNoHome(t *testing.T) {
	for _, private := range []bool{false, true} {
		r := withLabs(t, 0, rand.New(rand.NewPCG(1, 2)))
		r.private = private
		r.Tick(0)
		if isHome := len(r.Homes(0)) > 0; isHome == private {
			t.Errorf("private: %v, a home: %v", private, isHome)
		}
	}
}

func TestOnlyStoringMembersOfTheCampusAreBelievedAboutLabs(t *testing.T) {
	for _, from := range []struct {
		campus             peer.Campus
		mayStore, believed bool
	}{{0, true, true}, {0, false, false}, {1, true, false}} {
		r := withLabs(t, 10, rand.New(rand.NewPCG(1, 2)))
		victim, invented := r.list.at(5).ID, word{peer.Contact{ID: 3, Addr: someAddr}, lab}
		m := pollWith(strike(victim), invented)
		m.From.Campus, m.MayStore, m.From.Stable = from.campus, from.mayStore, from.mayStore
		r.Receive(0, m)
		if r.list.has(victim) == from.believed || r.list.has(invented.ID) != from.believed {
			t.Errorf("on the word of %+v, the true lab is listed: %v, and the false one: %v", from, r.list.has(victim), r.list.has(invented.ID))
		}
	}
}

func TestALabChecksALaptopsWordThatAnotherIsGone(t *testing.T) {
	r := withLabs(t, 10, rand.New(rand.NewPCG(1, 2)))
	restarted := r.list.at(5).ID
	m := pollWith(strike(restarted))
	m.MayStore = true
	r.Receive(0, m)
	hailed := slices.ContainsFunc(r.suspects, func(s suspect) bool { return s.ID == restarted })
	if !r.list.has(restarted) || !hailed {
		t.Errorf("the lab is listed: %v, and hailed: %v", r.list.has(restarted), hailed)
	}
}

func TestALaptopThatKeepsPollingAnotherStillGoesBackToALab(t *testing.T) {
	r := withLabs(t, 10, rand.New(rand.NewPCG(1, 2)))
	r.port.Self.Role, r.port.Standing = peer.Role{}, gossip.Guest
	r.adopt(message(0, nil).ReplyTo)
	for now := time.Second; !r.list.has(r.upstream.parent.ID); now += time.Second {
		if now > 2*calmPause {
			t.Fatal("it still follows the laptop")
		}
		var w wire.Writer
		page{bookmark: bookmark{epoch: 1}, digest: r.list.digest, pause: calmPause}.write(&w)
		r.Receive(now, message(gossip.RosterReply, w))
		r.pollSoon(now)
		r.Tick(now + time.Second/2)
	}
}

func TestAParentWithoutRoomKeepsItsFollowersAndRefusesOnlyLongAnswers(t *testing.T) {
	for lacking, served := range map[uint32]bool{1: true, pageSize: false} {
		r := withLabs(t, 2*pageSize, rand.New(rand.NewPCG(1, 2)))
		r.port.Ceiling.Charge(0, 60*upkeep.Limit)
		r.calmShare.Spend(0, 2*int(r.calmShare.Burst))
		var w wire.Writer
		poll{bookmark: bookmark{r.epoch, r.list.serial - lacking}}.write(&w)
		r.Receive(0, message(gossip.Roster, w))
		if follows := len(r.followers) == 1; follows != served {
			t.Errorf("one that lacks %d changes is served: %v", lacking, follows)
		}
	}
}

func FuzzReceive(f *testing.F) {
	var pageBody, hail wire.Writer
	page{bookmark: bookmark{1, 1}, words: []word{strike(1)}}.write(&pageBody)
	writeWords(&hail, []word{{peer.Contact{ID: 2, Addr: someAddr}, standIn}})
	f.Add(uint8(gossip.Roster), pollWith(strike(1)).Body.Rest())
	f.Add(uint8(gossip.RosterReply), []byte(pageBody))
	f.Add(uint8(gossip.Hail), []byte(hail))
	var excerptBody, differenceBody wire.Writer
	excerpt{to: 1 << 63, prints: []uint16{1, 2}}.write(&excerptBody)
	difference{to: 1 << 63, words: []word{strike(1)}}.write(&differenceBody)
	f.Add(uint8(gossip.Compare), []byte(excerptBody))
	f.Add(uint8(gossip.CompareReply), []byte(differenceBody))
	f.Fuzz(func(t *testing.T, kind uint8, body []byte) {
		r := withLabs(t, 2*pageSize, rand.New(rand.NewPCG(1, 2)))
		m := message(gossip.Kind(kind), body)
		r.upstream = upstream{parent: m.ReplyTo, tries: 1, asking: m.Kind - 1, comparison: comparison{underWay: true}}
		r.Receive(0, m)
		r.Tick(time.Second)
		if !r.list.has(r.port.Self.ID) {
			t.Error("the node has let itself be struck")
		}
	})
}

func BenchmarkHomes(b *testing.B) {
	for _, labs := range []int{15, 2400} {
		b.Run(fmt.Sprint(labs), func(b *testing.B) {
			dice := rand.New(rand.NewPCG(1, 2))
			r := withLabs(b, labs, dice)
			for b.Loop() {
				r.Homes(ring.ID(dice.Uint64()))
			}
		})
	}
}

// recorder keeps the latest message.
type recorder struct{ latest []byte }

func (r *recorder) Send(_ peer.Time, _ peer.Contact, message []byte) int {
	r.latest = slices.Clone(message)
	return len(message)
}

// Everybody knows a campus's first keeper, so all of that campus's newcomers would begin with it.
func TestTheWayToAnotherCampusLeadsToALaptopFirst(t *testing.T) {
	const theirs, keeper, laptop = 7, 10, 11
	r, sent := withLabs(t, 1, rand.New(rand.NewPCG(1, 2))), new(recorder)
	r.port.Sender, r.host = sent, host{known: []peer.Info{
		{Contact: peer.Contact{ID: keeper, Addr: someAddr}, Campus: theirs, Role: peer.Role{Keeper: true}},
		{Contact: peer.Contact{ID: laptop, Addr: someAddr}, Campus: theirs},
	}}
	hail := message(gossip.Hail, nil)
	hail.From.Campus = theirs
	r.Receive(0, hail)
	var reply gossip.Message
	if !r.port.Open(0, peer.Identity{}, sent.latest, &reply) {
		t.Fatal("it has not answered")
	}
	if words := readWords(&reply, hailSize); len(words) != 2 || words[0].ID != laptop || words[1].ID != keeper {
		t.Errorf("it names %v", words)
	}
}

func TestALaptopWhoseComparisonsAreRefusedRestsEverLonger(t *testing.T) {
	r := withLabs(t, 1, rand.New(rand.NewPCG(1, 2)))
	r.port.Self.Role, r.upstream.comparison.underWay = peer.Role{}, true
	for range 4 {
		r.upstream.asking = gossip.Roster
		r.endRequest(0, false)
		r.upstream.asking = gossip.Compare
		r.endRequest(0, true)
	}
	if rest := r.upstream.restUntil; rest < 4*r.port.Round {
		t.Errorf("after four refusals it rests for %v", rest)
	}
}

func TestEightLabsAreNotTheParentsOfAWholeCampus(t *testing.T) {
	const members, known = 12_000, 12
	dice := rand.New(rand.NewPCG(1, 2))
	r, parents, followers := withLabs(t, enoughLabs, dice), map[ring.ID]ring.ID{}, map[ring.ID]int{}
	laptops := make([]peer.Info, members)
	for i := range laptops {
		laptops[i].Contact = peer.Contact{ID: ring.ID(dice.Uint64()), Addr: someAddr}
	}
	for _, laptop := range laptops {
		h := host{size: members}
		for range known {
			h.known = append(h.known, laptops[dice.IntN(members)])
		}
		r.port.Self, r.host = laptop, h
		parents[laptop.ID] = r.chooseParent(0).ID
		followers[parents[laptop.ID]]++
	}
	for id := range parents {
		for depth := 0; !r.list.has(id); depth, id = depth+1, parents[id] {
			if depth > 12 {
				t.Fatal("a laptop is far from every lab, or in a circle")
			}
		}
	}
	if most := slices.Max(slices.Collect(maps.Values(followers))); most > members/enoughLabs/10 {
		t.Errorf("one node has %d followers", most)
	}
}

func TestNoStandInHasFourTimesItsShareOfKeysHoweverManyLaptopsItWasPickedFrom(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for _, laptops := range []uint64{standIns, 200, 400, 700, 2000, 12_000} {
		const each = 200
		r, keys, most := withLabs(t, 0, dice), map[ring.ID]int{}, 0
		for range standIns {
			r.list.set(word{peer.Contact{ID: ring.ID(dice.Uint64() / laptops * standIns), Addr: someAddr}, standIn}, agreed)
		}
		for range standIns * each {
			home := r.Homes(ring.ID(dice.Uint64()))[0].ID
			keys[home]++
			most = max(most, keys[home])
		}
		if t.Logf("among %d laptops, the busiest has %.2f times the mean", laptops, float64(most)/each); most > 4*each {
			t.Fail()
		}
	}
}
