package presence

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/wire"
)

// StartingTime is how long a lab may take to come up after others have. Only an answer renews it.
const StartingTime = 5 * budget.Refresh

// An excuse is why a silent lab is away.
type excuse uint8

const (
	none excuse = iota
	dark
	starting

	excuses
)

// silence is all that is known of a peer since its last answer. Its times are the calendar's, so that no restart of the judge prolongs an excuse.
type silence struct {
	fellAt       time.Time // when it was first missed, or zero
	excuse       excuse
	startingFrom time.Time     // while that is its excuse
	startingUsed time.Duration // before that
	heardOfAt    time.Time     // when another node last heard it, if this one never has
	inDoubt      bool
}

// InDoubt reports whether a silent lab is neither known to be away nor known not to be. That takes a call to its campus, and seconds at most.
func (p *Peer) InDoubt() bool { return p.inDoubt }

// IsDark reports whether it is away because its campus is dark.
func (p *Peer) IsDark() bool { return p.State == Away && p.excuse == dark }

// LastAnswer is zero if nobody has told of one.
func (p *Peer) LastAnswer() time.Time {
	if p.HeardAt.IsZero() {
		return p.heardOfAt
	}
	return p.HeardAt
}

// Resume is for each peer that was restored. One that was there when the judge stopped may have been switched off with it.
func (p *Peer) Resume(now Moment) {
	if p.AbsentFrom == 0 && p.excuse == none && p.IsKnownLab() {
		p.excuse, p.startingFrom = starting, now.Wall
	}
}

// SaidAway takes another holder's word on a lab that has never answered here. It lasts no longer than if that answer had come here.
func (p *Peer) SaidAway(campus peer.Campus, answeredAt time.Time) {
	if p.LastAnswer().IsZero() && !p.fellAt.IsZero() {
		p.Campus, p.Keeper, p.heardOfAt, p.excuse, p.Unsaved = campus, true, answeredAt, dark, true
	}
}

func (p *Peer) setExcuse(now time.Time, e excuse) {
	if p.excuse == e {
		return
	}
	if p.excuse == starting {
		p.startingUsed = min(p.startingUsed+now.Sub(p.startingFrom).Abs(), StartingTime)
	}
	p.excuse, p.startingFrom, p.Unsaved = e, now, true
}

// mayBeAway is all that an excuse needs, but the excuse. A clock that has been set back ends it as one that was set forward does.
func (t *Table) mayBeAway(now time.Time, p *Peer) bool {
	return p.Stable && p.Keeper && !p.fellAt.IsZero() && !p.DiskGone && !p.WrittenOff && now.Sub(p.LastAnswer()).Abs() < t.OutAfter
}

func (t *Table) isExcused(now time.Time, p *Peer) bool {
	return t.mayBeAway(now, p) && (p.excuse == dark || p.excuse == starting && p.startingUsed+now.Sub(p.startingFrom).Abs() < StartingTime)
}

// HasSilence reports whether WriteSilence has anything to say.
func (p *Peer) HasSilence() bool { return p.DiskGone || !p.fellAt.IsZero() || p.excuse != none }

// WriteSilence saves what makes a peer away, or keeps it from being so.
func (p *Peer) WriteSilence(w *wire.Writer) {
	w.Flags(p.DiskGone)
	w.U8(uint8(p.excuse))
	w.Uvarint(uint64(p.startingUsed / time.Second))
	for _, at := range []time.Time{p.fellAt, p.startingFrom, p.heardOfAt} {
		w.Uvarint(uint64(max(0, at.Unix())))
	}
}

// ReadSilence takes what WriteSilence wrote, if the reader has more.
func (p *Peer) ReadSilence(r *wire.Reader) {
	if p.silence, p.DiskGone = (silence{}), false; !r.More() {
		return
	}
	r.Flags(&p.DiskGone)
	p.excuse = excuse(r.U8()) % excuses
	p.startingUsed = time.Duration(min(r.Uvarint(), uint64(StartingTime/time.Second))) * time.Second
	for _, at := range []*time.Time{&p.fellAt, &p.startingFrom, &p.heardOfAt} {
		if seconds := int64(r.Uvarint()); seconds > 0 {
			*at = time.Unix(seconds, 0)
		}
	}
}
