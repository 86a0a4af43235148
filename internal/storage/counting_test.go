package storage

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/env"
)

// firstBlob is on the first four hosts after restartWith.
var firstBlob = blob.KeyOf([]byte("0"))

func (b *bench) where(key blob.Key) (holders []blobs.Holder, err error) {
	err = answerTo(b, func(now peer.Time, done func(peer.Time, error)) {
		b.hosts[len(b.hosts)-1].Blobs.Where(now, key, func(now peer.Time, found []blobs.Holder, err error) { holders = found; done(now, err) })
	})
	return holders, err
}

func (h *host) loseDisk() { h.Role.Unreadable, h.readsHang = true, true }

// diskFaults leave a copy in its holder's inventory, though it cannot be read.
var diskFaults = map[string]func(*host){
	"dead":                      (*host).loseDisk,
	"hung, and not yet noticed": func(h *host) { h.readsHang = true },
	"rotten":                    func(h *host) { h.readsFail = true },
}

func TestWhereListsOnlyCopiesThatCanBeRead(t *testing.T) {
	for name, fault := range diskFaults {
		b := benchOf(8, 4)
		b.restartWith(1, 0)
		for i, h := range b.hosts[:4] {
			if holders, err := b.where(firstBlob); len(holders) != 4-i {
				t.Errorf("with %d disks %s, it lists %d: %v", i, name, len(holders), err)
			}
			b.only(rpc.Read)
			fault(h)
		}
		if holders, err := b.where(firstBlob); len(holders) > 0 || err == nil || err == env.ErrLost {
			t.Errorf("with all disks %s, it lists %d: %v", name, len(holders), err)
		}
	}
}

// only drops all other calls from now on.
func (b *bench) only(kinds ...rpc.Kind) {
	b.tap = func(_, _ *host, frame []byte) []byte {
		if !slices.Contains(kinds, rpc.Kind(frame[0]&63)) {
			return nil
		}
		return frame
	}
}

// A laptop that is no keeper is otherwise taken to be giving its copies away, and they count as live.
func TestRepairDoesNotCountTheDeadDisksOfLaptops(t *testing.T) {
	b := benchOf(16, 4)
	b.restartWith(1, 0)
	all := b.tap
	b.only(rpc.Heartbeat)
	for _, h := range b.hosts[:3] {
		h.Role.Stable = false
	}
	b.run(time.Minute)
	for _, h := range b.hosts[:3] {
		h.loseDisk()
	}
	b.tap = all
	b.run(2 * time.Minute)
	copies, _ := b.hosts[3].partners.Others(firstBlob, nil)
	for _, c := range copies {
		if slices.ContainsFunc(b.hosts[:3], func(h *host) bool { return h.self.ID == c.ID }) {
			t.Errorf("it counts %+v", c)
		}
	}
	if holders, err := b.where(firstBlob); len(holders) < 4 {
		t.Errorf("%d copies can be read: %v", len(holders), err)
	}
}

func TestNoMachineMayStopOnACopyThatIsOnADeadDisk(t *testing.T) {
	b := benchOf(16, 4)
	b.restartWith(100, 0)
	b.hosts[3].loseDisk()
	b.run(time.Minute)
	if ruling := b.okToStop(b.hosts[:3]...); len(ruling.Objections) == 0 {
		t.Error("they may stop")
	}
}
