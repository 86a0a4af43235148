package rpc

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// Witness lets nodes show each other what they have lived through. Every message opens with its sender's stamp,
// and with the stamps that it holds of the receiver. A node that is shown a stamp of its own from later
// than its disk remembers knows that the disk was rolled back, before it answers.
//
// A witness holds the furthest stamp of each of a peer's runs. It lets one go only when a later run has answered
// that its own stamps prove as much. A run on another disk never does, for the first disk may yet come back.
type Witness struct {
	// Stamp is this node's, or nil if it has nothing to forget. It is a Mark and a seal.
	Stamp func() []byte
	// Shown is given each stamp that a peer says was this node's. It reports whether Stamp now proves all that it does.
	// It is late if the peer, by its own clock, heard it after this node's present generation had begun.
	Shown func(now peer.Time, stamp []byte, late bool) (superseded bool)
	// Restarted is told when a peer's stamp shows a new start.
	Restarted func(now peer.Time, id ring.ID)
	// Wall reads the calendar clock.
	Wall func(now peer.Time) time.Time

	recent, older map[ring.ID]held
	unsaved       bool
}

// held is one peer's stamps, that of the run which spoke last first. It is never changed in place.
type held []sighting

// A sighting is a stamp, and when it first came by this node's clock, in Unix seconds.
type sighting struct {
	stamp []byte
	at    uint32
}

func (s sighting) mark() Mark { return MarkOf(s.stamp) }

func (s sighting) same(other sighting) bool { return bytes.Equal(s.stamp, other.stamp) }

// outlived reports whether a run was heard after a later generation of its disk had begun. Its own date may hide that.
func (s sighting) outlived(m Mark) bool {
	return s.mark().Generation < m.Generation && uint64(s.at) > m.Generation+lateBy
}

// usual is those that every message shows.
func (h held) usual() held { return h[:min(len(h), maxShown)] }

// late has a bit for each stamp that outlived the generation of the run which spoke last.
func (h held) late() (bits uint8) {
	for i, s := range h.usual() {
		if s.outlived(h[0].mark()) {
			bits |= 1 << i
		}
	}
	return bits
}

// A Mark is how far the log of one run had got.
type Mark struct {
	Run        uint32 // new at each start
	Synced     uint64
	Generation uint64 // raised when the disk is found to be old
	// Life is when the last run that wrote to the disk began, by its clock, but always later than the run before.
	// It tells apart two lives that went on from one image, of which the older may have the longer log.
	Life uint32
}

// After reports whether m has something that another mark of the same disk lacks. Across a fork each may be after the other.
func (m Mark) After(other Mark) bool {
	return m.Life > other.Life || m.Generation > other.Generation || m.Generation == other.Generation && m.Synced > other.Synced
}

// Text is what a stamp seals.
func (m Mark) Text() (w wire.Writer) {
	w.U32(m.Run)
	if w.Uvarint(m.Synced); m.Generation != 0 || m.Life != 0 {
		w.Uvarint(m.Generation)
	}
	if m.Life != 0 {
		w.U32(m.Life)
	}
	return w
}

// ReadMark takes what Text returned.
func ReadMark(text []byte) Mark {
	r := wire.NewReader(text)
	m := Mark{Run: r.U32(), Synced: r.Uvarint()}
	if r.More() {
		m.Generation = r.Uvarint()
	}
	if r.More() {
		m.Life = r.U32()
	}
	return m
}

// MarkOf is what a stamp says. Only its maker can tell whether it is true.
func MarkOf(stamp []byte) Mark { return ReadMark(stamp[:max(0, len(stamp)-SealSize)]) }

const (
	// SaveStampsEvery is how often the host saves the stamps, so that a witness of ten seconds ago is one after a power cut.
	SaveStampsEvery = 4 * time.Second
	// SealSize makes a forged stamp one chance in 2^48.
	SealSize = 6

	minStamp, maxStamp = 5 + SealSize, 28
	// maxShown runs go with every message, and each has a bit there. A greeting shows all that are held.
	// Each replaced disk leaves one for good, and with more the saved stamps could pass a megabyte.
	maxShown, maxHeld = 4, 12
	// maxWitnessed peers fill the recent stamps, which then become the older ones.
	maxWitnessed = 1024
	// skew is the seconds by which right clocks may differ.
	skew = 3
	// lateBy seconds are less than two restores take, and more than most clocks are ahead.
	lateBy = 30
)

func (w *Witness) of(id ring.ID) held {
	if stamps := w.recent[id]; stamps != nil {
		return stamps
	}
	return w.older[id]
}

// LastRun is the run of a peer that this node last had a stamp from.
func (w *Witness) LastRun(id ring.ID) (run uint32, known bool) {
	if stamps := w.of(id); stamps != nil {
		return stamps[0].mark().Run, true
	}
	return 0, false
}

// HasLate reports whether this node has yet to tell a peer that one of its runs outlived its generation.
func (w *Witness) HasLate(id ring.ID) bool { return w.of(id).late() != 0 }

// HasStamps reports whether this node is anybody's witness.
func (w *Witness) HasStamps() bool { return len(w.recent)+len(w.older) > 0 }

// Witnessed lists the peers of which it holds a stamp.
func (w *Witness) Witnessed() []ring.ID {
	all := slices.AppendSeq(slices.Collect(maps.Keys(w.recent)), maps.Keys(w.older))
	slices.Sort(all)
	return slices.Compact(all)
}

// SawBeyond reports whether another run of a peer had got further than where this one began. So it may have if its life is dated
// earlier, and yet was still going on when the disk's last began, or that is dated in the future: one of the peer's clocks was wrong.
func (w *Witness) SawBeyond(now peer.Time, id ring.ID, began Mark) bool {
	return slices.ContainsFunc(w.of(id).but(began.Run), func(s sighting) bool {
		return s.mark().After(began) || s.mark().Life < began.Life && (s.at > began.Life+skew || w.clock(now)+skew < began.Life)
	})
}

func (w *Witness) clock(now peer.Time) uint32 {
	if w.Wall == nil {
		return 0
	}
	return uint32(max(0, w.Wall(now).Unix()))
}

func (h held) but(run uint32) held {
	return slices.DeleteFunc(slices.Clone(h), func(s sighting) bool { return s.mark().Run == run })
}

// Unsaved returns all the stamps for the host to save, or nil if none has changed since the last call.
func (w *Witness) Unsaved() (saved wire.Writer) {
	if !w.unsaved {
		return nil
	}
	w.unsaved = false
	var times wire.Writer // come last, for older files have none
	for _, peers := range []map[ring.ID]held{w.recent, w.older} {
		var entries wire.Writer
		count := 0
		for _, id := range slices.Sorted(maps.Keys(peers)) {
			for _, s := range peers[id] {
				entries.U64(uint64(id))
				entries.Bytes(s.stamp)
				times.U32(s.at)
				count++
			}
		}
		saved.Uvarint(uint64(count))
		saved.Raw(entries)
	}
	saved.Raw(times)
	return saved
}

// Load takes back what Unsaved returned. Damage does no harm, for only a stamp's maker believes it, by its seal.
func (w *Witness) Load(saved []byte) {
	r := wire.NewReader(saved)
	w.recent, w.older = map[ring.ID]held{}, map[ring.ID]held{}
	type entry struct {
		peers map[ring.ID]held
		id    ring.ID
		stamp []byte
	}
	var entries []entry
	for _, peers := range []map[ring.ID]held{w.recent, w.older} {
		for range r.Count(maxWitnessed * maxHeld) {
			entries = append(entries, entry{peers, ring.ID(r.U64()), r.Raw(r.Count(maxStamp))})
		}
	}
	for _, e := range entries {
		if at := r.U32(); len(e.stamp) >= minStamp && len(e.peers[e.id]) < maxHeld {
			e.peers[e.id] = append(e.peers[e.id], sighting{e.stamp, at})
		}
	}
}

// begin opens a message. A request has a bit for each of its stamps that is late, and the reply for each of those that is superseded.
func (w *Witness) begin(theirs held, bits uint8) (message wire.Writer) {
	var own []byte
	if w.Stamp != nil {
		own = w.Stamp()
	}
	message.Bytes(own)
	message.U8(bits<<maxShown | uint8(len(theirs)))
	for _, s := range theirs {
		message.Bytes(s.stamp)
	}
	return message
}

// take reads what begin wrote, in a request or in the reply to one that showed some stamps. It returns what a reply should say.
func (w *Witness) take(now peer.Time, from peer.Identity, r *wire.Reader, isRequest bool, showed held) (former held, superseded uint8) {
	theirs, counts := r.Raw(r.Count(maxStamp)), r.U8()
	for i := range min(counts%(1<<maxShown), maxHeld) {
		late := isRequest && counts>>maxShown&(1<<i) != 0
		if own := r.Raw(r.Count(maxStamp)); w.Shown != nil && w.Shown(now, own, late) {
			superseded |= 1 << i
		}
	}
	had := w.of(from.ID)
	if len(theirs) < minStamp || !from.MayStore {
		return had, superseded
	}
	mark := MarkOf(theirs)
	var latest sighting
	if i := slices.IndexFunc(had, func(s sighting) bool { return s.mark().Run == mark.Run }); i >= 0 && !mark.After(had[i].mark()) {
		latest = had[i] // a message may be repeated, or overtaken
	} else {
		latest = sighting{bytes.Clone(theirs), w.clock(now)}
	}
	former = slices.DeleteFunc(had.but(mark.Run), func(s sighting) bool {
		i := slices.IndexFunc(showed, s.same)
		return i >= 0 && counts>>maxShown&(1<<i) != 0 && (!s.outlived(mark) || showed.late()&(1<<i) != 0)
	})
	w.hold(from.ID, append(held{latest}, former...))
	if had != nil && had[0].mark().Run != mark.Run && w.Restarted != nil {
		w.Restarted(now, from.ID)
	}
	return former, superseded
}

// hold makes room by dropping the former run that had got least far, so a crash loop on an empty disk pushes no proof out.
// The earliest always stays, since all the others may have stood in for its disk.
func (w *Witness) hold(id ring.ID, stamps held) {
	if len(stamps) > maxHeld {
		least := len(stamps) - 2
		for i := least - 1; i > 0; i-- {
			if stamps[least].mark().After(stamps[i].mark()) {
				least = i
			}
		}
		stamps = slices.Delete(stamps, least, least+1)
	}
	w.unsaved = w.unsaved || !slices.EqualFunc(w.of(id), stamps, sighting.same)
	if w.recent == nil || len(w.recent) >= maxWitnessed {
		w.recent, w.older = map[ring.ID]held{}, w.recent
	}
	w.recent[id] = stamps
}
