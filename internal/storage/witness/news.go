package witness

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

const (
	// A node tells so many members of each restart, one in every tellEvery. That passes over about one node in 3,000.
	tellings, tellEvery = 8, 100 * time.Millisecond
	// newsLife outlasts a keeper's wait for its witnesses. Each telling adds to the age, so no rumour goes round for ever.
	newsLife, ageUnit = budget.Settle, 100 * time.Millisecond
	// maxTold fits one datagram, and maxRumours is more than the budget lets a node pass on.
	maxTold, maxRumours = 32, 256
	// maxMark is the longest text of a mark.
	maxMark = 24
)

// A restart is word that a keeper has begun a run. It proves nothing, and only makes witnesses call.
type restart struct {
	ring.ID
	began rpc.Mark
	age   time.Duration
}

// news is a list of restarts.
type news []restart

func (m news) Write(w *wire.Writer) {
	w.Uvarint(uint64(len(m)))
	for _, r := range m {
		w.U64(uint64(r.ID))
		w.Bytes(r.began.Text())
		w.U8(uint8(r.age / ageUnit))
	}
}

func (m *news) Read(r *wire.Reader) {
	for range r.Count(maxTold) {
		*m = append(*m, restart{ring.ID(r.U64()), rpc.ReadMark(r.Raw(r.Count(maxMark))), time.Duration(r.U8()) * ageUnit})
	}
}

// greeting brings news, or asks for it, or only swaps stamps.
type greeting struct {
	reply, withNews bool
	news            news
}

func (m greeting) Write(w *wire.Writer) { w.Flags(m.reply, m.withNews); m.news.Write(w) }
func (m *greeting) Read(r *wire.Reader) { r.Flags(&m.reply, &m.withNews); m.news.Read(r) }

// Hello is a greeting that only draws a reply.
var Hello rpc.Message = greeting{reply: true}

// answer is the reply to a greeting. It has news only if that asked for it.
type answer struct {
	crowded bool          // its sender has lately had no room for rumours
	old     bool          // it has just found its own disk to be an old copy
	pause   time.Duration // before the next call for news
	news    news
}

func (m answer) Write(w *wire.Writer) {
	w.Flags(m.crowded, m.old)
	w.Uvarint(uint64(m.pause / ageUnit))
	m.news.Write(w)
}

func (m *answer) Read(r *wire.Reader) {
	r.Flags(&m.crowded, &m.old)
	m.pause = time.Duration(uint16(r.Uvarint())) * ageUnit
	m.news.Read(r)
}

// rumours is the restarts that a node has lately heard of.
type rumours struct {
	*env.Env
	list         []rumour
	telling      bool
	crowdedUntil peer.Time
}

// crowded reports whether some news may lately have found no room.
func (rs *rumours) crowded(now peer.Time) bool {
	if !rs.Budget.Allows(now, budget.Restarts) {
		rs.noteCrowd(now)
	}
	return now < rs.crowdedUntil
}

func (rs *rumours) noteCrowd(now peer.Time) { rs.crowdedUntil = now + newsLife }

type rumour struct {
	restart
	at   peer.Time // when its age was zero
	told int
}

func (rs *rumours) expire(now peer.Time) {
	rs.list = slices.DeleteFunc(rs.list, func(r rumour) bool { return now-r.at >= newsLife })
}

// add reports whether a restart is news.
func (rs *rumours) add(now peer.Time, r restart) bool {
	rs.expire(now)
	if r.age >= newsLife || slices.ContainsFunc(rs.list, func(had rumour) bool { return had.ID == r.ID && had.began == r.began }) {
		return false
	}
	if len(rs.list) < maxRumours {
		rs.list = append(rs.list, rumour{restart: r, at: now - r.age})
	}
	if !rs.telling && !rs.Overlay.Guest() {
		rs.telling = true
		rs.Alarms.Set(now, rs.tell)
	}
	return true
}

func (r rumour) asOf(now peer.Time) restart { return restart{r.ID, r.began, now - r.at + ageUnit} }

// latest is for a node that asks. If there is too much, each asker gets another part.
func (rs *rumours) latest(now peer.Time) (told news) {
	rs.expire(now)
	for _, i := range rs.Rand.Perm(len(rs.list))[:min(len(rs.list), maxTold)] {
		told = append(told, rs.list[i].asOf(now))
	}
	return told
}

func (rs *rumours) affordable(now peer.Time) bool {
	return rs.Budget.Allows(now, budget.Restarts) && rs.Ceiling.Fits(now, upkeep.Ring, 0)
}

// tell passes on those that it has told least often. What finds no room is left to others.
func (rs *rumours) tell(now peer.Time) {
	rs.expire(now)
	slices.SortStableFunc(rs.list, func(a, b rumour) int { return cmp.Compare(a.told, b.told) })
	to, ok := rs.Overlay.RandomMember()
	untold := ok && len(rs.list) > 0 && rs.list[0].told < tellings
	if rs.telling = untold && rs.affordable(now); !rs.telling {
		if untold {
			rs.noteCrowd(now)
		}
		return
	}
	var m greeting
	for i := range rs.list[:min(len(rs.list), maxTold)] {
		if r := &rs.list[i]; r.told < tellings {
			m.news = append(m.news, r.asOf(now))
			r.told++
		}
	}
	rs.Calls.Tell(now, to.Contact, rpc.Greet, m)
	rs.Budget.Spend(now, budget.Restarts, rpc.Size(m))
	rs.Alarms.Set(now+tellEvery, rs.tell)
}
