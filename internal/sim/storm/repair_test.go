//go:build unported

package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/placement"
	"driftwood/internal/sim/whole"
)

// Stories of copies that repair was slow to make, or never made.

// putAfter has m put a blob whose slice is so many after m's own id. Every other node comes before m in its line.
func (s *storm) putAfter(m *whole.Machine, offset placement.Slice) *whole.Blob {
	for {
		if b := s.NewBlob(1 << 10); placement.SliceOf(b.Key) == placement.SliceAt(m.ID)+offset {
			m.Put(b, func(whole.Answer) {})
			s.Run(5 * time.Second)
			return b
		}
		s.Blobs = s.Blobs[:len(s.Blobs)-1]
	}
}

func (s *storm) addMachines(count int) {
	for range count {
		s.newcomer()
	}
}

// destroyCopies leaves a blob to one machine at most.
func (s *storm) destroyCopies(b *whole.Blob, but *whole.Machine) {
	for _, m := range s.Select(func(m *whole.Machine) bool { return m != but && m.Stores(b) }) {
		m.Destroy()
	}
}

func TestAStrayIsAskedForABlobThatIsCountedWithALostOne(t *testing.T) {
	s := story(t, shape{Size: 4, Campuses: 1, AlwaysOn: 1})
	stray := s.Machines[0]
	b := s.putAfter(stray, 2)
	s.addMachines(36)
	s.Run(3 * time.Minute)
	s.putAfter(stray, 1) // it has the same holders, and none of them is the stray
	s.destroyCopies(b, stray)
	s.demand(FullCopies, s.Await(mendTime, s.checkCopies))
}

// The stray keeps its seat, for too many of the others die at once for the roster to be renewed.
func TestAStrayIsKnownToAClerkThatCallsItFirst(t *testing.T) {
	s := story(t, shape{Size: 4, Campuses: 1, AlwaysOn: 1})
	stray := s.Machines[0]
	b := s.putAfter(stray, 1)
	s.destroyCopies(b, stray)
	s.addMachines(36)
	s.Run(3 * time.Minute)
	for range 2 { // whenever its own report is due
		s.destroyCopies(b, stray)
		s.demand(FullCopies, s.Await(20*time.Second, s.checkCopies))
	}
}

func TestRepairResumesAsSoonAsFullDisksHaveRoom(t *testing.T) {
	s := story(t, shape{Size: 15, Campuses: 5, AlwaysOn: 1})
	s.putSome(200)
	s.Run(10 * time.Second)
	for _, m := range s.Machines {
		m.StoreSize = 1
	}
	s.Machines[13].Destroy()
	s.Machines[14].Destroy()
	s.Run(time.Minute) // the new holders ask everybody to stand in, in vain
	for _, m := range s.Machines {
		m.StoreSize = 0
	}
	s.demand(FullCopies, s.Await(15*time.Second, s.checkCopies))
}

// Only three keepers have room, so the holders of most blobs seek a fourth in vain.
func TestFullHoldersSoonFindAKeeperThatHasComeByRoom(t *testing.T) {
	s := story(t, shape{Size: 16, Campuses: 2})
	for _, m := range s.Machines[3:] {
		m.StoreSize = 1
	}
	s.putSome(100)
	s.Run(2 * time.Minute)
	s.Machines[3].StoreSize = 0
	s.demand(FullCopies, s.Await(mendTime, s.checkCopies))
}

// Most holders are full, without having shed, and are refused several times for each blob that they place.
func TestFullHoldersSoonReplaceAStandInThatDies(t *testing.T) {
	s := story(t, shape{Size: 12, Campuses: 1})
	for _, m := range s.Machines[6:] {
		m.StoreSize = 1
	}
	s.putSome(200)
	for _, m := range s.Machines[4:6] {
		s.demand(FullCopies, s.Await(mendTime, s.checkCopies))
		m.Destroy()
	}
	s.demand(FullCopies, s.Await(mendTime, s.checkCopies))
}

func TestAKeeperBeyondAFullWindowStandsIn(t *testing.T) {
	s := story(t, shape{Size: peer.WindowSize + 4, Campuses: 1, AlwaysOn: 1})
	b := s.NewBlob(1 << 10)
	keepers := s.keepersFrom(b.Key)
	for _, m := range keepers[placement.AckCopies:peer.WindowSize] {
		m.StoreSize = 1
	}
	keepers[0].Put(b, func(whole.Answer) {})
	s.Run(5 * time.Second)
	s.demand(FullCopies, s.Await(mendTime, s.checkCopies))

	s.Run(5 * time.Second)
	for _, m := range keepers[:placement.AckCopies] {
		m.Destroy()
	}
	if len(s.surviving()) != 1 {
		t.Fatal("the blob was refused, or had no copy beyond its window")
	}
	s.demand(GetsWork, s.Await(mendTime, s.checkGets()))
}

// Most holders are full, and have so many blobs to look at again that their allowance is minutes in debt.
func TestFullHoldersInDebtSoonReplaceKeepersThatDie(t *testing.T) {
	s := story(t, shape{Size: 34, Campuses: 8, AlwaysOn: 1})
	crowded := blob.Key{1} // half of the blobs go to its window
	keepers := s.keepersFrom(crowded)
	roomy := []*whole.Machine{keepers[14], keepers[16], keepers[20]}
	for _, m := range keepers[:27] {
		if !slices.Contains(roomy, m) {
			m.StoreSize = 32 << 10
		}
	}
	for i := range 300 {
		b := s.NewBlob(20_000)
		for i%2 == 0 && s.keepersFrom(b.Key)[0] != keepers[0] {
			b = s.NewBlob(20_000)
		}
		s.Pick(member).Put(b, func(whole.Answer) {})
		s.Run(80 * time.Millisecond)
	}
	s.demand(FullCopies, s.Await(mendTime, s.checkCopies))
	for _, m := range roomy {
		m.Destroy()
	}
	s.demand(FullCopies, s.Await(mendTime/2, s.checkCopies))
}

// fullHoldersInDebt leaves room on the first six machines only, and the others minutes behind with counting again.
func fullHoldersInDebt(t *testing.T) *storm {
	s := story(t, shape{Size: 24, Campuses: 1, AlwaysOn: 1})
	for _, m := range s.Machines[6:] {
		m.StoreSize = 1
	}
	s.putSome(700)
	s.demand(FullCopies, s.Await(mendTime, s.checkCopies))
	s.Run(time.Minute)
	return s
}

func TestFullHoldersSoonRefillAStandInThatComesBackEmpty(t *testing.T) {
	s := fullHoldersInDebt(t)
	m := s.Machines[3]
	m.Kill()
	m.Wipe()
	m.Start() // before anybody has missed it
	s.Run(5 * time.Second)
	s.demand(FullCopies, s.Await(mendTime, s.checkCopies))
}

func TestFullHoldersSoonReplaceCopiesThatRotOnAStandIn(t *testing.T) {
	s := fullHoldersInDebt(t)
	m := s.Machines[3]
	for range 2 * len(s.Blobs) { // nearly all that it has
		m.Rot()
	}
	m.Scrub()
	s.Run(time.Second)
	if found := m.Process.Replica.Stats().BadCopies; found < 50 {
		t.Fatalf("only %d bad copies were found", found)
	}
	s.demand(FullCopies, s.Await(mendTime, s.checkCopies))
}

// Every blob is short, and the keeper has half of them already: being offered those must not hold up the rest.
func TestAKeeperThatHasComeByRoomIsOfferedTheBlobsThatItLacks(t *testing.T) {
	s := story(t, shape{Size: 24, Campuses: 1, AlwaysOn: 1})
	for _, m := range s.Machines[3:] {
		m.StoreSize = 1
	}
	for _, fourth := range s.Machines[3:5] {
		fourth.StoreSize = 0
		s.putSome(200)
		s.demand(FullCopies, s.Await(mendTime, s.checkCopies))
		fourth.StoreSize = 1
	}
	s.Machines[2].Destroy()
	s.Run(2 * time.Minute)
	s.Machines[3].StoreSize = 0
	s.demand(FullCopies, s.Await(mendTime, s.checkCopies))
}

// A poll would find most of them, but it is dear, and asks only a few of the strays.
func TestFullHoldersLeadAGetToTheirStandIns(t *testing.T) {
	s := story(t, shape{Size: peer.WindowSize + 8, Campuses: 1, AlwaysOn: 1})
	b := s.NewBlob(1 << 10)
	keepers := s.keepersFrom(b.Key)
	keepers[0].Put(b, func(whole.Answer) {})
	s.Run(5 * time.Second)
	for _, m := range keepers[:peer.WindowSize] {
		m.StoreSize = 1
	}
	for _, m := range keepers[:placement.Copies] {
		m.Kill()
		m.Wipe()
		m.Start()
		s.Run(5 * time.Second)
		s.demand(FullCopies, s.Await(mendTime, s.checkCopies))
	}
	reader := keepers[len(keepers)-1]
	before := reader.WireBytes
	reader.Get(b, func(a whole.Answer) { s.demand(GetsWork, a.Err) })
	s.Run(100 * time.Millisecond)
	const leastPoll = peer.WindowSize * 250 // bytes
	if spent := reader.WireBytes - before; !reader.Has(b) || spent > leastPoll {
		t.Errorf("after %d bytes it has the blob: %t", spent, reader.Has(b))
	}
}
