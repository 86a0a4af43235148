package keyindex

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/wal"
)

// A machine is a journal and a run folder, and the index of its latest process.
type machine struct {
	*Index
	random        *rand.Rand
	disk, written [][]byte
	note          []byte
	noteFailure   error
}

func (m *machine) Append(record []byte)     { m.written = append(m.written, record) }
func (m *machine) Rewrite(records [][]byte) { m.written = records }

func (m *machine) Sync(done func(peer.Time, error)) {
	m.disk = slices.Clone(m.written)
	done(0, nil)
}

func (m *machine) Write(note []byte) error {
	if m.noteFailure == nil {
		m.note = note
	}
	return m.noteFailure
}

func newMachine(seed uint64) *machine {
	m := &machine{random: rand.New(rand.NewPCG(seed, 0))}
	m.start()
	return m
}

func (m *machine) start() Start {
	m.written = slices.Clone(m.disk)
	m.Index = New(&env.Env{Rand: m.random, RunNote: m}, wal.New(m))
	for _, record := range m.disk {
		m.log.Restore(record)
	}
	m.Open(m.note, NoFounder)
	return m.Start
}

func (m *machine) mayVote() (may bool) {
	m.log.Durably(0, func(_ peer.Time, synced bool) { may = synced })
	return may
}

// record logs a new key, and reports whether the node may say so.
func (m *machine) record() (key blob.Key, acknowledged bool) {
	for i := range key {
		key[i] = byte(m.random.Int())
	}
	m.put(Record{Key: key})
	m.log.Append(RecordsEntry(Records{{Key: key}}))
	return key, m.mayVote()
}

func (m *machine) dieBetweenSyncAndNote() {
	before := m.note
	m.record()
	m.note = before
}

func TestOnlyALogWithAllThatWasSyncedGoesOnAsTheSameRun(t *testing.T) {
	for name, c := range map[string]struct {
		befall func(*machine)
		want   Start
	}{
		"a kill":                {func(*machine) {}, Restart},
		"a crash loop":          {func(m *machine) { m.start(); m.start(); m.start() }, Restart},
		"a compaction":          {func(m *machine) { m.start(); m.log.Rewrite(); m.mayVote() }, Restart},
		"a kill ahead of notes": {func(m *machine) { m.start(); m.dieBetweenSyncAndNote(); m.start(); m.dieBetweenSyncAndNote() }, Restart},
		"a power cut":           {func(m *machine) { m.note = nil }, Reboot},
		"a short note":          {func(m *machine) { m.note = m.note[1:] }, Reboot},
		"a damaged log":         {func(m *machine) { m.disk = append(m.disk, []byte{0}) }, Reboot},
		"an emptied disk":       {func(m *machine) { m.disk = nil }, FirstStart},
		"a disk put back":       {func(m *machine) { image := m.disk; m.record(); m.disk = image }, Reboot},
		"a longer log that went on from the same copy": {func(m *machine) {
			image := m.disk
			m.start()
			m.dieBetweenSyncAndNote()
			m.dieBetweenSyncAndNote()
			longer := m.disk
			m.disk = image
			m.start()
			m.record()
			m.disk = longer
		}, Reboot},
		"a process that had no run folder": {func(m *machine) {
			left := m.note
			m.note = nil
			m.start()
			m.record()
			m.note = left
		}, Reboot},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(1)
			m.record()
			was := m.Member
			c.befall(m)
			if got := m.start(); got != c.want || m.Member.Is(was) != (c.want == Restart) {
				t.Errorf("%v goes on as %v after a %v, want a %v", was, m.Member, got, c.want)
			}
		})
	}
}

func TestNoRunEverForgetsWhatItHasAcknowledged(t *testing.T) {
	for seed := range uint64(200) {
		m := newMachine(seed)
		acknowledged, images := map[uint32][]blob.Key{}, [][][]byte{nil}
		for range 60 {
			switch m.random.IntN(7) {
			case 0, 1:
				key, _ := m.record()
				acknowledged[m.Member.Incarnation] = append(acknowledged[m.Member.Incarnation], key)
			case 2:
				m.log.Rewrite()
			case 3:
				m.dieBetweenSyncAndNote()
				m.start()
			case 4:
				m.disk = images[max(0, len(images)-1-m.random.IntN(6))]
				m.start()
			default:
				m.start()
			}
			images = append(images, m.disk)
			for _, key := range acknowledged[m.Member.Incarnation] {
				if _, found := m.Get(key); !found {
					t.Fatalf("seed %d: a run has forgotten a key", seed)
				}
			}
		}
	}
}

func TestANodeWhoseNoteIsStaleDoesNotVote(t *testing.T) {
	m := newMachine(1)
	m.noteFailure = errors.New("read-only file system")
	if _, acknowledged := m.record(); acknowledged || m.log.Healthy() {
		t.Error("it votes")
	}
	m.noteFailure = nil
	if !m.mayVote() {
		t.Error("it does not vote once the note can be written")
	}
}

func TestARestartVotesWithoutAWrite(t *testing.T) {
	m := newMachine(1)
	m.record()
	records := len(m.disk)
	m.start()
	if !m.mayVote() || len(m.written) != records {
		t.Errorf("the log went from %d records to %d", records, len(m.written))
	}
}

func TestAWriteOffIsObeyedOnce(t *testing.T) {
	m := newMachine(1)
	first := m.Member.Disk
	m.Resign(5)
	m.mayVote()
	second := m.Member.Disk
	for _, note := range [][]byte{m.note, nil} {
		m.note = note
		m.start()
		m.Resign(5)
		if second == first || m.Member.Disk != second {
			t.Errorf("its disks are %d, %d and, after a %v, %d", first, second, m.Start, m.Member.Disk)
		}
	}
}
