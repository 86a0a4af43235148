package check

import (
	"fmt"
	"slices"
	"time"

	"driftwood/internal/lab/record"
	"driftwood/internal/lab/scenario"
)

const (
	minHolders = 3
	// answerWithin is the promised ten seconds, and one for the lab's own delays.
	answerWithin = 11 * time.Second
	// slowestWire, in bytes a second, gives a body its time on top of that: a
	// tenth of a laptop's link.
	slowestWire = 1_250_000
	maxRoundMS  = 2000
	// ownClockSkew covers the rounding of stored times.
	ownClockSkew = time.Millisecond
)

func isOverdue(s *scenario.Scenario, e record.Entry) bool {
	if e.Wait-e.Lag <= answerWithin {
		return false
	}
	size, _ := s.Size(e.Blob)
	return e.Wait-e.Lag > answerWithin+time.Duration(size)*time.Second/slowestWire
}

// excused says whether a request's own node or host was hit under it.
func excused(h *host, e record.Entry) bool {
	return e.Flags.Has(record.Touched) || h.excuses(span{e.At, e.Done()})
}

// owed says whether the blob was certainly acknowledged before the request left.
func (j *judge) owed(h *host, e record.Entry) bool {
	a, ok := j.acks[e.Blob]
	if a.host == h.number {
		return ok && a.at+ownClockSkew <= e.Sent()
	}
	return ok && a.at+j.clockSkew <= e.Sent()
}

func (j *judge) describe(h *host, e record.Entry) string {
	return fmt.Sprintf("%.3f s, host %d node %d, key %x: %s after %v %s",
		e.Sent().Seconds(), h.number, e.Node, j.Key(e.Blob), e.Outcome, e.Wait-e.Lag, e.Text)
}

// answers judges what must hold of every answer, whatever has failed.
func (j *judge) answers() {
	bytes, notFound, contract := j.promise(RightBytes), j.promise(NoFalseNotFound), j.promise(Contract)
	var tooClose int
	j.each(func(h *host, e record.Entry) {
		isRead := e.Kind == record.Get || e.Kind == record.ReadBack
		_, acked := j.acks[e.Blob]
		switch {
		case e.Outcome == record.WrongBytes:
			bytes.fail("%s", j.describe(h, e))
		case e.Outcome == record.NotFound && isRead && j.owed(h, e):
			a := j.acks[e.Blob]
			notFound.fail("%s(acknowledged at %.3f s on host %d)", j.describe(h, e), a.at.Seconds(), a.host)
		case e.Outcome == record.NotFound && isRead && acked && j.acks[e.Blob].at < e.Sent():
			tooClose++
		case e.Outcome == record.Malformed, (e.Outcome == record.Silence || isOverdue(j.Scenario, e)) && !excused(h, e):
			contract.fail("%s", j.describe(h, e))
		}
	}, record.Get, record.Put, record.Lookup, record.ReadBack, record.Probe)
	if tooClose > 0 {
		notFound.Evidence = fmt.Sprintf("%d were within the clocks' skew of an acknowledgement, and cannot be judged", tooClose)
	}
	j.each(func(h *host, e record.Entry) {
		switch {
		case e.Kind == record.Exited && !h.excuses(span{e.At, e.At}):
			contract.fail("%.3f s, host %d node %d exited by itself: %s", e.At.Seconds(), h.number, e.Node, e.Text)
		case e.Kind == record.Status && (e.Outcome == record.Malformed || e.Outcome == record.OK && (e.N <= 0 || e.N > maxRoundMS)):
			contract.fail("%.3f s, host %d node %d: status %s, round_ms %d", e.At.Seconds(), h.number, e.Node, e.Outcome, e.N)
		}
	}, record.Exited, record.Status)
}

// acknowledgements judges that each names three live nodes, which have the blob.
func (j *judge) acknowledgements() {
	v := j.promise(ThreeCopies)
	var probes int
	j.each(func(h *host, e record.Entry) {
		switch {
		case e.Kind == record.Probe && e.Outcome == record.OK:
			probes++
		case e.Kind == record.Probe && e.Outcome == record.NotFound && !excused(h, e) && !h.node(e.Node).damagedIn(span{j.acks[e.Blob].at - answerWithin, e.Done()}):
			v.fail("%s(at a holder just named)", j.describe(h, e))
		case e.Kind == record.Probe || e.Outcome != record.OK:
		case e.N < minHolders:
			v.fail("%s(%d distinct holders)", j.describe(h, e), e.N)
		case slices.ContainsFunc(e.IDs[:], func(id record.ID) bool { return j.deadDuring(id, span{e.At, e.Done()}) }):
			v.fail("%s(one of the holders %016x did not run during the put)", j.describe(h, e), e.IDs)
		}
	}, record.Put, record.Probe)
	v.Evidence = fmt.Sprintf("%d blobs acknowledged; %d copies read from their holders' disks at once", len(j.acks), probes)
}

func (n *node) damagedIn(s span) bool {
	return slices.ContainsFunc(n.damages, func(at time.Duration) bool { return s.overlaps(span{at, at}) })
}

// deadDuring says whether id is certainly not of a node that ran during s.
func (j *judge) deadDuring(id record.ID, s span) bool {
	n := j.byID[id]
	if n == nil {
		return id != 0 && j.knowsEveryID // a digest names nobody
	}
	return !n.liveIn(span{s.from - outageSlack, s.to + outageSlack})
}

// readBack judges that every blob acknowledged before a phase could be read in it.
func (j *judge) readBack(phase int) {
	p := j.Phases[phase]
	from, to := j.Span(phase)
	v := j.promise(NothingLost + " (" + p.Name + ")")
	read := map[scenario.Blob]bool{}
	last := map[scenario.Blob]record.Outcome{}
	j.each(func(_ *host, e record.Entry) {
		if from <= e.At && e.At < to {
			read[e.Blob] = read[e.Blob] || e.Outcome == record.OK
			last[e.Blob] = e.Outcome
		}
	}, record.ReadBack)
	var found, doomed, atRisk int
	for b, end := scenario.Blob(0), j.Due(from); b < end; b++ {
		a, acked := j.acks[b]
		outcome, asked := last[b]
		switch {
		case !acked || a.at >= from:
		case read[b]:
			found++
			if j.lostPowerAtOnce(a) {
				atRisk++
			}
		case p.Expect.BeyondTwoCrashes && j.allHoldersDamaged(a):
			doomed++
		case !asked:
			v.fail("key %x was never asked for", j.Key(b))
		default:
			v.fail("key %x, acknowledged at %.3f s by %016x: last answer %s", j.Key(b), a.at.Seconds(), a.holders, outcome)
		}
	}
	if found == 0 {
		v.fail("no blob was read back")
	}
	v.Evidence = fmt.Sprintf("%d read back", found)
	if atRisk > 0 {
		v.Evidence += fmt.Sprintf(", of which %d had all three holders lose power within %v of the acknowledgement", atRisk, justAfter)
	}
	if doomed > 0 {
		v.Evidence += fmt.Sprintf("; %d LOST with the disks of all three holders, which is beyond the promise", doomed)
	}
}

// justAfter is well inside the half minute for which Linux keeps writes unsynced.
const justAfter = 2 * time.Second

func (j *judge) lostPowerAtOnce(a ack) bool {
	return j.allHolders(a, func(n *node) bool {
		return slices.ContainsFunc(n.host.deaths, func(at time.Duration) bool { return a.at-j.clockSkew <= at && at <= a.at+justAfter })
	})
}

func (j *judge) allHoldersDamaged(a ack) bool {
	return j.allHolders(a, func(n *node) bool { return n.damagedIn(span{a.at - answerWithin, forever}) })
}

func (j *judge) allHolders(a ack, are func(*node) bool) bool {
	return !slices.ContainsFunc(a.holders[:], func(id record.ID) bool { return j.byID[id] == nil || !are(j.byID[id]) })
}

// copies judges that repair has brought a sample of blobs back to strength.
func (j *judge) copies(phase int) {
	p := j.Phases[phase]
	from, _ := j.Span(phase)
	v := j.promise(Repaired + " (" + p.Name + ")")
	count := map[scenario.Blob]int{}
	j.each(func(_ *host, e record.Entry) {
		if e.At == from {
			count[e.Blob] += int(e.N)
		}
	}, record.Copies)
	var counts []int
	for _, b := range j.Census(phase) {
		a, acked := j.acks[b]
		if !acked || count[b] == 0 && p.Expect.BeyondTwoCrashes && j.allHoldersDamaged(a) {
			continue
		}
		if counts = append(counts, count[b]); count[b] < p.Expect.MinCopies {
			v.fail("key %x is on %d running nodes' disks", j.Key(b), count[b])
		}
	}
	if len(counts) == 0 {
		v.fail("no blob was counted")
		return
	}
	v.Evidence = fmt.Sprintf("%d blobs, with %d to %d copies", len(counts), slices.Min(counts), slices.Max(counts))
}

// wholeRun judges the run itself: a fault that never came proves nothing.
func (j *judge) wholeRun() {
	v := j.promise(WholeRun)
	if missing := j.header.Hosts - len(j.hosts); missing > 0 {
		v.fail("%d of %d hosts have no record", missing, j.header.Hosts)
	}
	for _, h := range j.hosts {
		if !h.finished && !h.destroyed {
			v.fail("host %d did not finish, and no mark says that it was destroyed", h.number)
		}
	}
	victims := map[int]int64{}
	j.each(func(_ *host, e record.Entry) { victims[e.Node] += e.N }, record.Fault)
	for _, e := range j.Events() {
		if victims[e.Number] < int64(max(1, e.Count)) {
			v.fail("the %s at %v hit only %d nodes", e.Do, e.Due, victims[e.Number])
		}
	}
	v.Evidence = fmt.Sprintf("%d hosts, %d nodes in all, %d events, %d marks", len(j.hosts), len(j.ring), len(j.Events()), len(j.marks))
}
