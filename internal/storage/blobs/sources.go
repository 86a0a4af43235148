package blobs

import (
	"errors"
	"slices"
	"time"

	"driftwood/internal/admission"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

// A Source is one way to find nodes that may have a blob. A get turns to them in this order, the cheapest first.
// Only the last can lead to a 404, so one that is wrong or dead costs time, and never an answer.
type Source uint8

const (
	NoSource Source = iota
	// OwnCampus is the key's home on this campus, and the lenders that it names.
	OwnCampus
	// LikelyHolders are the keepers that rank first for the key, and the holders that those name.
	LikelyHolders
	// OtherLabs of this campus may have a copy that the home does not know of. They are for when the holders are out of reach.
	OtherLabs
	// SecondOpinions are the likely holders, as other nodes see the ring. They are for when no keeper has answered.
	SecondOpinions
	// AllKeepers are asked if the recorded holders are silent, since one may have a copy, or a record that is newer.
	AllKeepers
	// QuorumRead polls the keepers, which finds the blob or may prove it absent.
	QuorumRead
)

func (s Source) String() string {
	return [...]string{"no source", "its own campus", "likely holders", "other labs", "second opinions", "all keepers", "a quorum read"}[s]
}

// A need is why a get wants more nodes to ask.
type need uint8

const (
	overdue   need = iota // all who have yet to answer are late
	exhausted             // nobody is left to answer
)

const (
	// A quorum read that decides nothing may be repeated, for views mend within a second or two.
	maxReads = 3
	// readCalls is what one costs the budget for extra work.
	readCalls = peer.WindowSize
	// secondTryTime is for a search that the home has just made in vain. It succeeds only if the home alone is cut off.
	secondTryTime = 3 * budget.Answer / 2
)

var (
	// ErrLeftToReader ends a get for another node, when only a quorum read is left. A client that has joined it needs a get of its own.
	ErrLeftToReader = errors.New("the search was left to the node that wants the blob")

	errNoKeeper = errors.New("none of the machines that keep this key can be reached")
	errNoProof  = errors.New("the blob was not found, but the network is too busy to make sure that it does not exist")
)

// ReachedNobody reports whether a get has ended because the key's keepers, or the blob's holders, were silent.
func ReachedNobody(err error) bool { return errors.Is(err, errNoKeeper) || errors.Is(err, errNoHolder) }

// try reports whether a source has taken the turn. It must then see to it that the fetch is advanced or finished.
func (g *get) try(now peer.Time, source Source, why need) bool {
	switch source {
	case OwnCampus:
		g.reached = max(g.reached, OwnCampus)
		return g.visit.Try(now)
	case LikelyHolders:
		return g.tryLikelyHolders(now)
	case OtherLabs:
		return g.tryOtherLabs(now, why)
	case SecondOpinions:
		return g.trySecondOpinions(now)
	case AllKeepers:
		return g.tryAllKeepers(now, why)
	default:
		g.tryQuorumRead(now, why)
		return true
	}
}

// leaveCampus goes on with the other sources, of which the first may have been asked already.
func (g *get) leaveCampus(now peer.Time) {
	if g.visit.Missed() {
		g.fetch.Hopeless = true
		g.Alarms.SetUnless(now+secondTryTime, g.fetch.Over, g.endSecondTry)
	}
	if g.reached < LikelyHolders {
		g.turn(now, exhausted)
	} else {
		g.fetch.Advance(now)
	}
}

func (g *get) tryLikelyHolders(now peer.Time) bool {
	if g.reached >= LikelyHolders {
		return false
	}
	g.reached, g.searching = LikelyHolders, locating
	g.fetch.OffCampus = g.visit.TriedHolder()
	keepers := g.Directory.Guess(now, partition.Of(g.key))
	if g.visit.Denied() { // the home has just asked them
		g.keepers = keepers
		g.read(now)
		return true
	}
	if keepers != nil {
		g.guessed = true
		g.askLikely(now, directory.Located{Keepers: keepers})
		return true
	}
	g.Alarms.SetUnless(now+budget.Answer, func() bool { return g.searching != locating }, g.fetch.Slow)
	g.locate(now)
	return true
}

// endSecondTry ends a get that has heard from no holder, just like its home.
func (g *get) endSecondTry(now peer.Time) {
	unanswered := g.fetch.FirstOffer == 0 && !g.fetch.Denied() && !g.fetch.Disowned()
	if unanswered && g.phase() == asking && !g.fetch.Expecting() && !g.Peers.Congested(now) {
		g.fetch.Finish(now, errNoHolder)
	}
}

func (g *get) locate(now peer.Time) {
	g.lookups++
	g.Directory.Locate(now, partition.Of(g.key), func(now peer.Time, found directory.Located) {
		g.lookups--
		g.askLikely(now, found)
	})
}

func (g *get) askLikely(now peer.Time, found directory.Located) {
	if g.searching == locating {
		g.searching, g.result.Located = asking, now
	}
	g.keepers, g.result.Hops = found.Keepers, max(g.result.Hops, found.Hops)
	if record, known := g.Index.Get(g.key); known {
		g.fetch.Follow(g.Fetcher.Holders(now, record))
	}
	if g.fetch.FirstOffer == 0 {
		g.fetch.Guess(now, found.Keepers)
	}
	g.fetch.Advance(now)
}

// tryOtherLabs spends nothing on a key that is likely to be absent, or on holders that are likely to be only late.
func (g *get) tryOtherLabs(now peer.Time, why need) bool {
	if g.fetch.Denied() && g.searching != undecided || g.Peers.Congested(now) {
		return false
	}
	g.reached = max(g.reached, OtherLabs)
	return g.visit.AskLabs(now) && why == exhausted
}

func (g *get) trySecondOpinions(now peer.Time) bool {
	answered := g.fetch.Recorded() || g.fetch.Denied()
	if g.reached >= SecondOpinions || answered || g.visit.Missed() || g.Peers.Troubled(now) {
		return false
	}
	g.reached = SecondOpinions
	opinions := g.Directory.SecondOpinions(now, partition.Of(g.key), func(now peer.Time, keepers []peer.Info) {
		g.lookups--
		g.askLikely(now, directory.Located{Keepers: keepers})
	})
	g.lookups += opinions
	if opinions > 0 && g.guessed { // those are keepers, and may all be gone
		g.locate(now)
	}
	return g.lookups > 0
}

// tryAllKeepers asks those that are not known to be silent, but for laptops that rank too low to have been given a copy.
// That costs about what a proof does, and is shed with those.
func (g *get) tryAllKeepers(now peer.Time, why need) bool {
	if g.reached >= AllKeepers || !g.holdersAreSilent() || g.visit.Missed() {
		return false
	}
	if why == overdue && g.Peers.Congested(now) { // they are likely to be only late
		return false
	}
	g.reached = AllKeepers
	admitted := g.Door.Admit(now, admission.Proof)
	live := slices.DeleteFunc(slices.Clone(g.keepers), func(k peer.Info) bool { return g.Peers.Silent(now, k.ID) })
	likely := placement.Rank(g.key, live, nil, 2*placement.Copies)
	live = slices.DeleteFunc(live, func(k peer.Info) bool { return !k.Stable && !placement.Includes(likely, k.ID) })
	if admitted && !g.Peers.Afford(now, len(live)) {
		live = likely
	}
	for _, k := range live {
		if admitted {
			g.fetch.Ask(now, fetch.Referral{Contact: k.Contact})
		}
	}
	g.fetch.Advance(now)
	return true
}

// holdersAreSilent reports whether the key's record names holders, and none of them has denied it.
func (g *get) holdersAreSilent() bool { return g.fetch.Recorded() && !g.fetch.Denied() }

// tryQuorumRead reads at once if the blob was denied. Any other read is extra work, and is done only if nobody is left
// to answer and it can be afforded. As the last source, it ends a get that it cannot help.
func (g *get) tryQuorumRead(now peer.Time, why need) {
	if g.reached < QuorumRead && g.fetch.Denied() {
		g.read(now)
	}
	if why == overdue {
		return
	}
	switch g.searching {
	case locating, asking, undecided:
		g.readOrGiveUp(now)
	}
}

func (g *get) readOrGiveUp(now peer.Time) {
	switch {
	case g.holdersAreSilent() && !g.fetch.Disowned() && (!g.fetch.Missing() || g.visit.Missed()):
		g.fetch.Finish(now, errNoHolder)
	case g.searching != undecided && g.lookups > 0: // they may yet bring keepers
	case g.reads < maxReads && !g.Peers.Congested(now) && (g.reads == 0 && g.fetch.Disowned() || g.Peers.Afford(now, readCalls)): // only a read can show a loss
		g.reached, g.searching, g.proof = QuorumRead, pausing, nil
		g.Alarms.SetUnless(now+time.Duration(min(g.reads, 1))*budget.Answer, g.fetch.Over, g.read)
	case g.searching == undecided:
		g.fetch.Finish(now, g.doubt)
	case g.fetch.Recorded():
		g.fetch.Finish(now, errNoHolder)
	default:
		g.fetch.Finish(now, errNoKeeper)
	}
}

func (g *get) read(now peer.Time) {
	leaves := g.visit.IsForOneOther()
	if leaves || !g.fetch.Recorded() && g.fetch.Denied() {
		g.visit.Deny()
	}
	if leaves {
		g.fetch.Abandon(now, ErrLeftToReader)
		return
	}
	g.reached, g.searching = QuorumRead, provingAbsent
	g.reads++
	switch {
	case g.fetch.Recorded():
		g.prove(now, true)
	case g.Door.Admit(now, admission.Proof):
		g.awaitTurn(now, turnRequest{}, g.prove)
	default:
		g.prove(now, false)
	}
}

// prove begins the quorum read, if that has been admitted.
func (g *get) prove(now peer.Time, admitted bool) {
	if g.searching == finished {
		return
	}
	if !admitted {
		g.reads = maxReads
		g.conclude(now, errNoProof)
		return
	}
	g.proof = &search{
		Service: g.Service, question: fetch.Question{Key: g.key}, keepers: g.keepers, done: g.conclude,
		heard: func(now peer.Time, b ballot, reply rpc.Reply) {
			g.result.Hops = max(g.result.Hops, g.proof.poll.hops)
			g.fetch.Consider(now, b.answer, reply)
			g.fetch.Advance(now)
		},
	}
	g.proof.mayRecall, g.keepers = g.reads == 1, nil // a repeat finds them afresh
	g.proof.start(now)
}

// conclude takes the verdict of a quorum read.
func (g *get) conclude(now peer.Time, verdict error) {
	if g.searching == finished {
		return
	}
	if verdict == env.ErrFreed && g.fetch.FirstOffer == 0 {
		g.fetch.Abandon(now, verdict)
		return
	}
	if errors.Is(verdict, env.ErrNotFound) || env.InGap(verdict) {
		if g.fetch.FirstOffer == 0 && !g.fetch.Recorded() {
			g.fetch.Abandon(now, verdict)
			return
		}
		verdict = errNoHolder // somebody has offered it, or has its record
	}
	if g.proof != nil && g.proof.poll.isCut { // no view mends that within a get's time
		g.reads = maxReads
	}
	g.searching, g.doubt = undecided, verdict
	g.fetch.Advance(now)
}
