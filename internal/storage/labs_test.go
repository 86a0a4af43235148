package storage

import (
	"encoding/binary"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/link/fake"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/outage"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/presence"
)

// restartInTurn restarts every host with what its node would have saved of the labs.
func (b *bench) restartInTurn(t *testing.T) {
	for _, h := range b.hosts {
		var labs []presence.Lab
		saved, _ := json.Marshal(h.Node.Labs.Saved())
		if err := json.Unmarshal(saved, &labs); err != nil {
			t.Fatal(err)
		}
		h.load()
		h.Role.Stable = true
		h.Node.Labs.Recall(labs)
		h.Start(b.now, Boot{})
		h.VouchAlways(1)
		b.run(5 * time.Second)
	}
	b.run(time.Minute)
}

// drainInVain begins a drain in which no copy can be made or given up.
func (b *bench) drainInVain(leaver *host) {
	b.tap = func(_, _ *host, frame []byte) []byte {
		if kind := rpc.Kind(frame[0] & 63); kind == rpc.Copy || kind == rpc.Vouch {
			return nil
		}
		return frame
	}
	leaver.Role.Draining = true
	b.run(time.Minute)
}

func TestALabWithNoPartnersIsDownThoughAllOthersHaveRestarted(t *testing.T) {
	b := benchOf(8, 4)
	b.restartWith(0, 0)
	b.switchOff(1)
	b.restartInTurn(t)
	if down, _ := absentIn(b.health()); down != 1 {
		t.Errorf("%d labs are down", down)
	}
}

func TestALabThatGoesOffInItsDrainIsDown(t *testing.T) {
	b := benchOf(8, 4)
	b.restartWith(8, 0)
	b.drainInVain(b.hosts[0])
	if down, _ := absentIn(b.health()); down != 0 {
		t.Errorf("while it runs, %d labs are down", down)
	}
	b.switchOff(1)
	b.restartInTurn(t)
	if down, _ := absentIn(b.health()); down != 1 {
		t.Errorf("%d labs are down", down)
	}
}

func TestADrainedLabIsNotMissedByAPartnerThatWasOff(t *testing.T) {
	b := benchOf(12, 4)
	b.restartWith(12, 0)
	leaver, partner := b.hosts[0], b.hosts[1]
	b.hosts = slices.Delete(slices.Clone(b.hosts), 1, 2)
	leaver.Role.Draining = true
	if b.run(5 * time.Minute); !leaver.Drained() {
		t.Fatal("the drain has not ended")
	}
	b.hosts[0] = partner
	b.restartInTurn(t)
	if h := b.health(); h.Verdict != client.Well {
		t.Errorf("%+v", h.Findings)
	}
}

func TestACampusIsNotWipedWithoutAskingALabThatDrains(t *testing.T) {
	b := benchOf(8, 8)
	b.restartWith(8, 0)
	leaver := b.hosts[0]
	b.drainInVain(leaver)
	ruling := answerTo(b, func(now peer.Time, done func(peer.Time, outage.Ruling)) {
		b.hosts[7].Outage.Ask(now, outage.Plan{Campus: leaver.self.Campus, ForGood: true}, done)
	})
	if ruling.Machines != 1 {
		t.Errorf("%+v", ruling)
	}
}

func TestNoReaderIsToldOfALossWhileALabIsOffInItsDrain(t *testing.T) {
	b := benchOf(8, 4)
	key := b.restartWith(1, 1)[0]
	get := func() error {
		return answerTo(b, func(now peer.Time, done func(peer.Time, error)) {
			b.hosts[6].Blobs.Get(now, key, func(now peer.Time, got blobs.Got) { done(now, got.Err) })
		})
	}
	expect := func(when string, lost bool) {
		_, err := b.where(key)
		if got := get(); (err == env.ErrLost) != lost || (got == env.ErrLost) != lost {
			t.Errorf("%s: %v, and a get: %v", when, err, got)
		}
	}
	leaver := b.hosts[0] // which the record does not name
	b.drainInVain(leaver)
	expect("while it runs", true)
	b.switchOff(1)
	b.restartInTurn(t)
	expect("while it is off", false)
	b.writeOff(leaver)
	b.run(time.Minute)
	expect("once it is written off", true)
}

func TestALabIsDownThoughAllWhoSawItHaveBeenReplaced(t *testing.T) {
	b := benchOf(8, 4)
	b.restartWith(8, 0)
	drained := b.hosts[1]
	drained.Role.Draining = true
	b.run(5 * time.Minute)
	dead := b.hosts[0].self.ID
	b.switchOff(2)
	for _, h := range b.hosts {
		h.wipe()
		b.run(time.Minute)
	}
	if down := answerTo(b, b.hosts[0].Health.Down); !slices.Equal(down, []ring.ID{dead}) {
		t.Errorf("%v are down, and %v has died", down, dead)
	}
}

func TestADrainedLabIsAwaitedByNoKeeperOfALargeFleet(t *testing.T) {
	b := benchOf(60, 3)
	b.restartWith(0, 0)
	leaver := b.hosts[0]
	leaver.Role.Draining = true
	for end := b.now + 5*time.Minute; !leaver.Drained(); b.run(time.Second) {
		if b.now > end {
			t.Fatal("the drain has not ended")
		}
	}
	b.switchOff(1)
	b.run(time.Second)
	for _, h := range b.hosts {
		key := blob.Key{}
		binary.BigEndian.PutUint64(key[:], uint64(h.self.ID))
		if !answerTo(b, func(now peer.Time, done func(peer.Time, bool)) { h.Health.IsFinal(now, key, done) }) {
			t.Fatalf("no blob near %v can be called lost", h.self.ID)
		}
	}
}

func TestACampusWithoutCopiesIsClosedOnlyInTheHoursThatItWasTold(t *testing.T) {
	for closesIn, wantDown := range map[time.Duration]int64{6 * time.Hour: 2, 5 * time.Minute: 0} {
		b := benchOf(8, 4)
		b.restartWith(0, 0)
		campus, from := b.hosts[0].self.Campus, uint32(fake.Wall(b.now+closesIn).Unix()/60)
		isThere := func(h *host) bool { return h.self.Campus == campus }
		for _, h := range b.hosts {
			if isThere(h) {
				h.Role.Off, h.Role.Closure = 1, placement.Closure{From: from, Until: from + 600}
			}
		}
		b.run(time.Minute)
		each(b.hosts, func(h *host) { h.directory.Follow(b.now, true) }) // the bench tells of no change of a role
		b.hosts = slices.DeleteFunc(slices.Clone(b.hosts), isThere)
		b.run(time.Minute)
		if down, closed := absentIn(b.health()); down != wantDown || closed != 2-wantDown {
			t.Errorf("%v before closing time, %d are down and %d closed", closesIn, down, closed)
		}
	}
}

// mustMiss holds what `status` says at each host against what `write-off` finds.
func (b *bench) mustMiss(t *testing.T, when string, want ...ring.ID) {
	t.Helper()
	for _, h := range b.hosts {
		if missing := h.Missing(); h.Role.Current().Keeper && !slices.Equal(missing, want) {
			t.Errorf("%s, %v lists %v as missing, and not %v", when, h.self.ID, missing, want)
		}
	}
	if down := answerTo(b, b.hosts[len(b.hosts)-1].Health.Down); !slices.Equal(down, want) {
		t.Errorf("%s, %v are down, and not %v", when, down, want)
	}
}

func TestAllKeepersListALabThatDiedInItsDrain(t *testing.T) {
	b := benchOf(8, 4)
	b.restartWith(8, 0)
	leaver := b.hosts[0]
	b.seenToDrain = []ring.ID{leaver.self.ID}
	b.drainInVain(leaver)
	b.run(2 * time.Minute)
	b.mustMiss(t, "while it drains")
	b.switchOff(1)
	b.run(90 * time.Second)
	b.mustMiss(t, "once it is off", leaver.self.ID)
	b.writeOff(leaver)
	b.run(time.Second)
	b.mustMiss(t, "once it is written off")
}

func TestAllKeepersListALabThatDiedBeforeTheyStarted(t *testing.T) {
	b := benchOf(8, 4)
	b.restartWith(0, 0)
	dead := b.hosts[0].self.ID
	b.switchOff(1)
	b.run(time.Minute)
	b.restartInTurn(t)
	b.mustMiss(t, "after the restarts", dead)
}

func TestALabThatIsClosedIsNotListedAsMissing(t *testing.T) {
	b := benchOf(8, 4)
	b.restartWith(0, 0)
	closing, from := b.hosts[0], uint32(fake.Wall(b.now+2*time.Minute).Unix()/60)
	closing.Role.Off, closing.Role.Closure = 1, placement.Closure{From: from, Until: from + 600}
	b.run(time.Minute)
	each(b.hosts, func(h *host) { h.directory.Follow(b.now, true) })
	b.switchOff(1)
	b.run(5 * time.Minute)
	b.mustMiss(t, "at night")
}

// The text is as v0.3.1 wrote it in memory.json.
func TestTheLabsThatAnEarlierReleaseSavedAreRecalled(t *testing.T) {
	const saved = `[{"ID":7,"Addr":"192.0.2.1:7000","Campus":3,"Nightly":true,"At":1790000000,"Told":{"From":29833340,"Until":29833940},"LeftAt":1790000400},` +
		`{"ID":9,"Addr":"192.0.2.1:7000","Campus":4,"Laptop":true,"At":1790000500,"Empty":true}]`
	var labs []presence.Lab
	if err := json.Unmarshal([]byte(saved), &labs); err != nil {
		t.Fatal(err)
	}
	var table presence.Labs
	table.Recall(labs)
	if again, err := json.Marshal(table.Saved()); err != nil || string(again) != saved {
		t.Errorf("they are saved as %s (%v)", again, err)
	}
}
