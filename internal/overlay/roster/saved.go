package roster

import (
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/wire"
)

// This file is how a roster outlasts a restart. The next process is then where this one would be after a sleep of the same length:
// it believes its copy for as long as the campus remembers whom it has struck, and after that starts afresh.

// Saved is a roster on disk. The zero Saved is none.
type Saved struct {
	// Heard is when a member of the campus last spoke of the roster.
	Heard  time.Time   `json:"heard"`
	Campus peer.Campus `json:"campus"`
	Words  []byte      `json:"words"`
}

const (
	// saveGap is the least time between two saves for a change of the labs.
	saveGap = 30 * time.Second
	// Machines that restart together come up within startTime. Until then a restarted node strikes nobody.
	// Its first poll is by lot, from firstPoll to a little before that.
	startTime, firstPoll = 15 * time.Second, 3 * time.Second
)

// HasUnsavedLabs reports whether the labs have changed since the last Save, and that is long enough ago.
func (r *Roster) HasUnsavedLabs(now peer.Time) bool {
	return r.labsChanged && now >= r.saveAt
}

// Save returns the roster for Recall. It is told the calendar's time.
func (r *Roster) Save(now peer.Time, date time.Time) Saved {
	r.labsChanged, r.saveAt = false, now+saveGap
	var words []word
	for e := range r.list.all() {
		words = append(words, e.word())
	}
	var w wire.Writer
	writeWords(&w, words)
	return Saved{Heard: date.Add(r.heardAt - now), Campus: r.port.Self.Campus, Words: w}
}

// Recall takes an earlier process's roster, unless that is too old, damaged, or of another campus, as a cloned disk's may be.
func (r *Roster) Recall(now peer.Time, date time.Time, s Saved) {
	m := gossip.Message{Body: *wire.NewReader(s.Words)}
	words, age := readWords(&m, most[lab]+most[standIn]+most[struck]), date.Sub(s.Heard)
	if !m.Body.OK() || m.Body.More() || age < 0 || age > memory || s.Campus != r.port.Self.Campus {
		return
	}
	for _, w := range words {
		r.list.set(w, agreed)
	}
	if r.lonely() {
		r.list = list{}
		return
	}
	if own := r.list.find(r.port.Self.ID); own != nil && own.post != struck { // it may have been struck since
		own.accord = owed
	}
	pollAt := now + firstPoll + time.Duration(r.port.Rand.Int64N(int64(startTime-2*firstPoll)))
	r.upstream.informed, r.upstream.nextAt, r.upstream.restUntil = true, pollAt, pollAt
	r.heardAt, r.patientUntil, r.watchAt = now-age, now+startTime, pollAt+watchPause
}
