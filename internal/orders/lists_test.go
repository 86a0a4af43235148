package orders

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/known"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/upkeep"
)

func (f *fleet) erasure(keys []blob.Key) member.Writ {
	writ := member.ErasureOf(keys)
	writ.Order = f.sign(writ.Order)
	return writ
}

// erased is the keys whose takedowns the node has obeyed in this run.
func (n *node) erased() (keys []blob.Key) {
	for _, order := range n.obeyed {
		keys = append(keys, order.Keys()...)
	}
	return keys
}

func hasList(writ member.Writ) func(*node) bool {
	return func(n *node) bool {
		_, whole := n.List(writ.Key())
		return whole
	}
}

func expectErased(t *testing.T, n *node, want []blob.Key) {
	t.Helper()
	sorted := func(keys []blob.Key) []blob.Key { return slices.SortedFunc(slices.Values(keys), blob.Key.Compare) }
	if got := n.erased(); !slices.Equal(sorted(got), sorted(want)) {
		t.Fatalf("node %d has erased %d keys, and not the list's %d", n.id, len(got), len(want))
	}
}

func TestThousandsOfTakedownsReachEveryNodeInSeconds(t *testing.T) {
	for _, size := range []int{9, 300} {
		f := newFleet(size)
		f.loss = 0.01
		writ := f.erasure(someKeys(3000))
		f.nodes[0].SubmitWrit(f.now, writ)
		took := f.await(t, 10*time.Second, hasList(writ))
		f.run(time.Minute - took)
		total := 0
		for _, n := range f.nodes {
			expectErased(t, n, writ.List)
			if n.ClientBytes() > 0 || n.Subjects() != len(writ.List) {
				t.Errorf("node %d puts %d bytes down to clients, and counts %d keys", n.id, n.ClientBytes(), n.Subjects())
			}
			total += n.bytes
		}
		each, listed := total/2/size, len(writ.List)*len(blob.Key{}) // both ends count each byte
		t.Logf("%d nodes: %v, and %d bytes to each", size, took, each)
		if each > listed*3/2 {
			t.Errorf("a list of %d bytes costs %d for each node", listed, each)
		}
	}
}

func TestUpkeepStaysUnderItsLimitThroughThousandsOfTakedowns(t *testing.T) {
	known.Issue(t, `spends \d+ B/s`)
	f := newFleet(300)
	f.loss = 0.01
	f.nodes[0].SubmitWrit(f.now, f.erasure(someKeys(3000)))
	f.run(time.Minute)
	busiest := slices.MaxFunc(f.nodes, func(a, b *node) int { return a.bytes - b.bytes })
	if busiest.bytes > 60*upkeep.Limit {
		t.Errorf("node %d spends %d B/s", busiest.id, busiest.bytes/60)
	}
}

func TestALargeTakedownOutlastsTheNodeThatTookIt(t *testing.T) {
	f := newFleet(9)
	first, writ := f.nodes[0], f.erasure(someKeys(3000))
	first.SubmitWrit(f.now, writ)
	f.await(t, 12*time.Second, func(*node) bool { return first.Holders(f.now, writ.Key()) >= 2 }) // as the command does
	first.asleep = true
	f.nodes[1+slices.IndexFunc(f.nodes[1:], hasList(writ))].asleep = true
	f.await(t, time.Minute, hasList(writ))
}

func TestANodeThatWasAwayFetchesListsUnderTheCeilingAndServesNoKeyOnThem(t *testing.T) {
	f := newFleet(6)
	f.loss = 0.01
	keys, sleeper := someKeys(20_000), f.nodes[5]
	sleeper.asleep = true
	for _, some := range append(slices.Collect(slices.Chunk(keys[10_000:], 100)), keys[:10_000]) {
		f.nodes[0].SubmitWrit(f.now, f.erasure(some))
	}
	f.await(t, time.Minute, func(n *node) bool { return n.Subjects() == len(keys) })
	f.run(time.Minute)
	sleeper.asleep = false
	f.add()
	late := f.nodes[5:]
	for _, key := range append([]blob.Key{{}}, keys[0], keys[9999], keys[10_000], keys[12_345], keys[19_999]) {
		f.await(t, 10*time.Second, func(n *node) bool {
			serves := n.InformedOf(f.now, key)
			if serves && key != (blob.Key{}) && !slices.Contains(n.erased(), key) {
				t.Fatalf("node %d would serve a key that is down, with %d of the keys", n.id, n.Subjects())
			}
			return serves
		})
	}
	for minutes := 0; slices.ContainsFunc(late, func(n *node) bool { return n.Subjects() < len(keys) }); minutes++ {
		for _, n := range f.nodes {
			n.bytes = 0
		}
		f.run(time.Minute)
		for _, n := range f.nodes {
			if n.bytes > 60*upkeep.Limit || minutes == 10 {
				t.Fatalf("in minute %d node %d spends %d B/s, and has %d keys", minutes, n.id, n.bytes/60, n.Subjects())
			}
		}
	}
	if late[1].ClientBytes() > int64(len(keys)*len(blob.Key{})/4) {
		t.Errorf("a newcomer puts %d bytes down to six gets", late[1].ClientBytes())
	}
}

func TestAListOutlastsARestartAndComesBackFromAnyOneNode(t *testing.T) {
	f := newFleet(5)
	writ := f.erasure(someKeys(3000))
	f.nodes[0].SubmitWrit(f.now, writ)
	f.await(t, 10*time.Second, hasList(writ))
	for _, n := range f.nodes[:4] { // their disks are restored
		n.kept, n.sheets = nil, nil
	}
	for _, n := range f.nodes {
		n.start(false)
	}
	expectErased(t, f.nodes[4], writ.List)
	last := writ.List[len(writ.List)-1]
	f.await(t, 30*time.Second, func(n *node) bool { return n.InformedOf(f.now, last) && slices.Contains(n.erased(), last) })
	f.await(t, 2*time.Minute, hasList(writ)) // under the ceiling
}

func TestAListThatNobodyHasStopsNothingAndIsTakenLater(t *testing.T) {
	f := newFleet(5)
	lost, next := f.erasure(someKeys(3000)), f.erasure(someKeys(1000)) // which share sheets
	f.nodes[0].Submit(f.now, lost.Order)
	f.run(10 * time.Second)
	f.nodes[1].SubmitWrit(f.now, next)
	newcomer := f.add()
	f.await(t, 10*time.Second, func(n *node) bool { return hasList(next)(n) && n.InformedOf(f.now, blob.Key{}) })
	f.run(listPatience)
	newcomer.bytes = 0
	f.run(time.Minute)
	if newcomer.bytes > 60*upkeep.Limit/20 {
		t.Errorf("it seeks the list with %d B/s", newcomer.bytes/60)
	}
	f.nodes[2].SubmitWrit(f.now, lost)
	f.await(t, time.Minute, hasList(lost))
}

func TestOnlyTheSheetsOfASignedListAreTaken(t *testing.T) {
	f := newFleet(2)
	n, writ := f.nodes[0], f.erasure(someKeys(100))
	n.Submit(f.now, writ.Order)
	receive := func(sheet member.Sheet) {
		n.Receive(f.now, peer.Identity{Contact: peer.Contact{ID: 1}}, append([]byte{kindSheet}, sheet...))
	}
	receive(nil)
	for _, sheet := range member.SheetsOf(writ.List) {
		altered := slices.Clone(sheet)
		altered[len(altered)-1] ^= 1
		receive(altered)
		receive(sheet)
		receive(sheet)
	}
	expectErased(t, n, writ.List)

	text := writ.Marshal()
	for _, c := range []struct {
		text []byte
		ok   bool
	}{{text, true}, {text[:len(text)-len(blob.Key{})], false}, {writ.Order.Marshal(), false}} {
		if _, ok := issuer.Network().ParseWrit(c.text); ok != c.ok {
			t.Errorf("%d of the writ's %d bytes are taken: %t", len(c.text), len(text), ok)
		}
	}
}
