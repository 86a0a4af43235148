package attack

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/host"
	"driftwood/internal/localnet"
	"driftwood/internal/member"
	"driftwood/internal/mux"
	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// A caller is a rogue that also makes and serves storage's calls. Its endpoint is only touched within do.
type caller struct {
	*rogue
	calls *rpc.Endpoint
}

type addressedFunc func(peer.Contact, []byte)

func (f addressedFunc) Send(_ peer.Time, to peer.Contact, message []byte) int {
	f(to, message)
	return 0
}

func (n *network) addCaller(terms member.Terms) *caller {
	c, alarms := &caller{rogue: n.addRogue(terms)}, new(rpc.Alarms)
	c.calls = rpc.NewEndpoint(rpc.Config{
		Self: peer.Identity{Contact: c.Contact}, Alarms: alarms, Peers: new(rpc.Peers), Ceiling: new(upkeep.Ceiling),
		Sender: addressedFunc(func(to peer.Contact, m []byte) { c.say(mux.Storage, to, m) }),
	})
	c.do(func() {
		c.answer = func(m message) {
			if m.layer == mux.Storage {
				c.inbox = c.inbox[:len(c.inbox)-1]
				c.calls.Receive(host.Steady(), peer.Identity{Contact: m.from, MayStore: true, MayPublish: true}, m.bytes)
			}
		}
	})
	var ticking sync.WaitGroup
	n.t.Cleanup(ticking.Wait)
	ticking.Go(func() {
		for n.t.Context().Err() == nil {
			c.do(func() { alarms.Ring(host.Steady()) })
			time.Sleep(10 * time.Millisecond)
		}
	})
	return c
}

// call returns the reply, or nil if none comes.
func (c *caller) call(to *localnet.Node, kind rpc.Kind, request rpc.Message) *wire.Reader {
	ended := make(chan *wire.Reader, 1)
	c.do(func() {
		rpc.Call(c.calls, host.Steady(), contactOf(to), kind, request, func(_ peer.Time, body rpc.Raw, reply rpc.Reply) {
			if reply.OK {
				ended <- wire.NewReader(slices.Clone(body))
			}
			close(ended)
		})
	})
	return <-ended
}

// insist is call, until a reply comes.
func (c *caller) insist(to *localnet.Node, kind rpc.Kind, request rpc.Message) (reply *wire.Reader) {
	eventually(c.t, "a reply", func() bool { reply = c.call(to, kind, request); return reply != nil })
	return reply
}

// A ballot is a keeper's reply to a Read or to Notes.
type ballot struct {
	quorum.Vote
	records keyindex.Records
}

func (c *caller) poll(node *localnet.Node, kind rpc.Kind, request rpc.Message) (b ballot) {
	r := c.insist(node, kind, request)
	b.Member = quorum.Member{ID: contactOf(node).ID, Campus: peer.CampusOf(node.Campus), Disk: r.U32(), Incarnation: r.U32()}
	b.History = keyindex.ReadState(r, new(quorum.Known)).History
	b.records.Read(r)
	return b
}

func (c *caller) read(node *localnet.Node, key blob.Key) ballot {
	var w wire.Writer
	fetch.Question{Key: key}.Write(&w)
	w.Flags(false) // the key's own partition
	return c.poll(node, rpc.Read, rpc.Raw(w))
}

// member is who the caller is when it votes.
func (c *caller) member() quorum.Member {
	return quorum.Member{ID: c.ID, Campus: peer.CampusOf(storer.Campus)}
}

// vote has the caller answer every poll of a kind alike, and counts them.
func (c *caller) vote(kind rpc.Kind, h quorum.History, records keyindex.Records, leads ...peer.Contact) *atomic.Int64 {
	w, votes := make(wire.Writer, 2*4), new(atomic.Int64) // disk and incarnation
	keyindex.State{History: h}.Write(&w, new(quorum.Known))
	records.Write(&w)
	fetch.Answer{}.Write(&w)
	rpc.Contacts(leads).Write(&w)
	rpc.Contacts{}.Write(&w) // the lost
	c.do(func() {
		rpc.Handle(c.calls, kind, func(now peer.Time, _ peer.Identity, _ rpc.Raw, respond rpc.Respond) {
			votes.Add(1)
			respond(now, rpc.Raw(w))
		})
	})
	return votes
}

// announce tells some nodes that the caller is a keeper.
func (c *caller) announce(nodes []*localnet.Node) {
	for _, node := range nodes {
		c.send(mux.Overlay, contactOf(node), c.poseAsKeeper().gossip(gossip.Keeper, emptyExchange))
	}
}

// histories is a report. It says that these are the histories of a span, cut evenly, and that so many records go with them.
func histories(span partition.Span, records uint32, runs ...quorum.History) rpc.Raw {
	var w wire.Writer
	w.Raw(make([]byte, 3*4+1)) // disk, incarnation, serial and the write-off obeyed
	w.Flags(false, true, false)
	keyset.Digest{Count: records}.Write(&w)
	keyset.Digest{}.Write(&w) // with their locations
	w.Uvarint(uint64(len(runs)))
	for i, h := range runs {
		cut := func(i int) partition.ID { return span.First + partition.ID(i*span.Len()/len(runs)) }
		partition.Span{First: cut(i), Last: cut(i+1) - 1}.Write(&w)
		keyindex.State{History: h}.Write(&w, &quorum.Known{ShortIDs: true})
	}
	return rpc.Raw(w)
}

// forgedEpoch is above any that a test's network reaches.
const forgedEpoch = 1000

// forged is a history that overrules all others of a keeper's founding. Those of its members that are not given are made up.
func (c *caller) forged(keeper *localnet.Node, size int, members ...quorum.Member) quorum.History {
	for len(members) < size {
		members = append(members, quorum.Member{ID: ring.ID(rand.Uint64()), Disk: 1})
	}
	h := quorum.Found(quorum.Config{ConfigID: quorum.ConfigID{Epoch: forgedEpoch, Nonce: rand.Uint32()}, Members: members})
	h.Founding = c.read(keeper, keyset.FirstAt(contactOf(keeper).ID)).History.Founding
	return h
}

// widest returns the keeper that leads the widest range, and that.
func (n *network) widest() (*localnet.Node, partition.Span) {
	view := peer.Keepers{Arc: ring.Whole}
	for _, node := range n.keepers {
		view.List = append(view.List, peer.Info{Contact: contactOf(node)})
	}
	slices.SortFunc(view.List, func(a, b peer.Info) int { return cmp.Compare(a.ID, b.ID) })
	r := slices.MaxFunc(placement.RangesIn(view), func(a, b placement.Range) int { return a.Len() - b.Len() })
	return n.keepers[slices.IndexFunc(n.keepers, func(node *localnet.Node) bool { return contactOf(node).ID == r.Keepers[0].ID })], r.Span
}

// bodyIn finds a body that no test has put, and whose key lies in a span.
func bodyIn(span partition.Span) ([]byte, blob.Key) {
	for {
		if body := fmt.Append(nil, rand.Uint64()); span.Contains(partition.Of(blob.KeyOf(body))) {
			return body, blob.KeyOf(body)
		}
	}
}

// settle waits until all keepers have one configuration of them all, wherever any of them leads.
func (n *network) settle(c *caller) {
	eventually(n.t, "the configurations have settled", func() bool {
		for _, leader := range n.keepers {
			for _, node := range n.keepers {
				h := c.read(node, keyset.FirstAt(contactOf(leader).ID)).History
				lingers := func(c quorum.Config) bool { return !c.RetirableBy(h.Current().Members) }
				if len(h.Current().Members) != len(n.keepers) || len(h.Active) > 1 && slices.ContainsFunc(h.Active, lingers) {
					return false
				}
			}
		}
		return true
	})
}

// accuses reports whether a node's log names a member for an offence.
func accuses(node *localnet.Node, id ring.ID, offence string) bool {
	return slices.ContainsFunc(strings.Split(string(must(os.ReadFile(node.LogFile()))), "\n"), func(line string) bool {
		return strings.Contains(line, id.String()) && strings.Contains(line, offence)
	})
}
