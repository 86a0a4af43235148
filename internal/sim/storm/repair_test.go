package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

// Stories of copies that repair was slow to make, or never made.

// putAfter has m put a blob whose partition is so many after m's own id. Every newcomer comes before m in its preference list.
func (s *storm) putAfter(m *whole.Machine, offset partition.ID) *whole.Blob {
	for {
		if b := s.NewBlob(1 << 10); partition.Of(b.Key) == partition.At(m.ID)+offset {
			m.Put(b, func(whole.Answer) {})
			s.Run(5 * time.Second)
			return b
		}
		s.Blobs = s.Blobs[:len(s.Blobs)-1]
	}
}

// destroyCopies leaves a blob to one machine at most.
func (s *storm) destroyCopies(b *whole.Blob, but *whole.Machine) {
	for _, m := range s.Select(func(m *whole.Machine) bool { return m != but && m.Stores(b) }) {
		m.Destroy()
	}
}

func TestALastCopyFarFromItsKeepersIsRepaired(t *testing.T) {
	s := story(t, shape{Size: 4, Campuses: 1, AlwaysOn: 1})
	outsider := s.Machines[0]
	b := s.putAfter(outsider, 2)
	s.addMachines(36)
	s.Run(3 * time.Minute)
	s.putAfter(outsider, 1) // it has the same holders, and none of them is the outsider
	s.destroyCopies(b, outsider)
	s.demand(FullCopies, s.Await(repairTime, s.checkCopies))
}

func TestALastCopyIsRepairedAgainAndAgainAmongNewcomers(t *testing.T) {
	s := story(t, shape{Size: 4, Campuses: 1, AlwaysOn: 1})
	outsider := s.Machines[0]
	b := s.putAfter(outsider, 1)
	s.destroyCopies(b, outsider)
	s.addMachines(36)
	s.Run(3 * time.Minute)
	for range 2 {
		s.destroyCopies(b, outsider)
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
	s.Run(time.Minute) // the holders ask everybody, in vain
	for _, m := range s.Machines {
		m.StoreSize = 0
	}
	s.demand(FullCopies, s.Await(15*time.Second, s.checkCopies))
}

// Only three keepers have room, so the holders of most blobs seek a fourth in vain.
func TestHoldersSoonFindAKeeperThatHasComeByRoom(t *testing.T) {
	s := story(t, shape{Size: 16, Campuses: 2})
	for _, m := range s.Machines[3:] {
		m.StoreSize = 1
	}
	s.putSome(100)
	s.Run(2 * time.Minute)
	s.Machines[3].StoreSize = 0
	s.demand(FullCopies, s.Await(repairTime, s.checkCopies))
}

func TestDeathsAreSoonRepairedAmongFullStores(t *testing.T) {
	s := story(t, shape{Size: 12, Campuses: 1})
	for _, m := range s.Machines[6:] {
		m.StoreSize = 1
	}
	s.putSome(200)
	for _, m := range s.Machines[4:6] {
		s.demand(FullCopies, s.Await(repairTime, s.checkCopies))
		m.Destroy()
	}
	s.demand(FullCopies, s.Await(repairTime, s.checkCopies))
}

func TestACopyGoesBeyondAFullPreferenceList(t *testing.T) {
	s := story(t, shape{Size: peer.WindowSize + 4, Campuses: 1, AlwaysOn: 1})
	b := s.NewBlob(1 << 10)
	keepers := s.keepersFrom(b.Key)
	for _, m := range keepers[placement.SafeCopies:peer.WindowSize] {
		m.StoreSize = 1
	}
	keepers[0].Put(b, func(whole.Answer) {})
	s.Run(5 * time.Second)
	s.demand(FullCopies, s.Await(repairTime, s.checkCopies))

	s.Run(5 * time.Second)
	for _, m := range keepers[:placement.SafeCopies] {
		m.Destroy()
	}
	if len(s.surviving()) != 1 {
		t.Fatal("the blob was refused, or had no copy beyond its list")
	}
	s.demand(GetsWork, s.Await(repairTime, s.checkGets()))
}

func TestTheOnlyKeepersWithRoomInAListAreSoonReplaced(t *testing.T) {
	s := story(t, shape{Size: 34, Campuses: 8, AlwaysOn: 1})
	crowded := blob.Key{1} // half of the blobs go to its list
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
	s.demand(FullCopies, s.Await(repairTime, s.checkCopies))
	for _, m := range roomy {
		m.Destroy()
	}
	s.demand(FullCopies, s.Await(repairTime/2, s.checkCopies))
}

// mostlyFull leaves room on the first six machines only.
func mostlyFull(t *testing.T) *storm {
	s := story(t, shape{Size: 24, Campuses: 1, AlwaysOn: 1})
	for _, m := range s.Machines[6:] {
		m.StoreSize = 1
	}
	s.putSome(700)
	s.demand(FullCopies, s.Await(repairTime, s.checkCopies))
	s.Run(time.Minute)
	return s
}

func TestAHolderThatComesBackEmptyIsSoonRefilled(t *testing.T) {
	s := mostlyFull(t)
	m := s.Machines[3]
	m.ShutDown()
	m.Wipe()
	m.Start() // before anybody has missed it
	s.Run(5 * time.Second)
	s.demand(FullCopies, s.Await(repairTime, s.checkCopies))
}

func TestCopiesThatRotAreSoonReplaced(t *testing.T) {
	s := mostlyFull(t)
	m := s.Machines[3]
	for range 2 * len(s.Blobs) { // nearly all that it has
		m.Rot()
	}
	m.Scrub()
	s.Run(time.Second)
	if found := m.Process.Storage.Inventory.Bad; found < 50 {
		t.Fatalf("only %d bad copies were found", found)
	}
	s.demand(FullCopies, s.Await(repairTime, s.checkCopies))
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
		s.demand(FullCopies, s.Await(repairTime, s.checkCopies))
		fourth.StoreSize = 1
	}
	s.Machines[2].Destroy()
	s.Run(2 * time.Minute)
	s.Machines[3].StoreSize = 0
	s.demand(FullCopies, s.Await(repairTime, s.checkCopies))
}

// A poll would find them too, but it is dear.
func TestARecordLeadsAGetToCopiesBeyondThePreferenceList(t *testing.T) {
	s := story(t, shape{Size: peer.WindowSize + 8, Campuses: 1, AlwaysOn: 1})
	b := s.NewBlob(1 << 10)
	keepers := s.keepersFrom(b.Key)
	keepers[0].Put(b, func(whole.Answer) {})
	s.Run(5 * time.Second)
	for _, m := range keepers[:peer.WindowSize] {
		m.StoreSize = 1
	}
	for _, m := range b.Holders() {
		m.ShutDown()
		m.Wipe()
		m.Start()
		s.Run(5 * time.Second)
		s.demand(FullCopies, s.Await(repairTime, s.checkCopies))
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

// The only store of a third campus fills up. It must not delete what it has just taken, and then take it again.
func TestAFullStoreKeepsTheOnlyCopiesOfItsCampus(t *testing.T) {
	s := story(t, shape{Size: 8, Campuses: 2, AlwaysOn: 1})
	for range 60 {
		s.Machines[0].Put(s.NewBlob(32<<10), func(whole.Answer) {})
		s.Run(time.Second)
	}
	small := s.Add(whole.Spec{Campus: 2, AlwaysOn: true, StoreSize: 1 << 20}, s.Machines[0])
	small.Start()
	s.Run(2 * time.Minute)
	for range 120 {
		s.Run(time.Second)
		s.demand(FullCopies, s.checkCopies())
	}
}
