// Package verdict puts the fleet's sum into an operator's words: what is wrong, how badly, and what to do.
package verdict

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"driftwood/client"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/health"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

const (
	// maxNamed is how many machines a finding names.
	maxNamed = 8
	// A large fleet always has some machine down. One for every usuallyUp that run is no finding.
	usuallyUp = 50

	again = "ask again in a minute"
)

// ownTroubles are those of single keepers that no other finding covers.
var ownTroubles = map[string]string{
	"disk": "a failing disk", "clock": "a wrong clock", "cloned": "a credential that is also in use elsewhere", "run-folder": "no run folder",
	"unrenewed": "a credential that is running out", "mtu": "a link that drops large packets",
	"records": "almost no room left for key records",
	"denied":  "files in the store that the node may not read", "others": "problems of more kinds than can be listed",
}

// Alone is the health of a node that can tell nothing of the fleet.
func Alone(advice string) client.Health {
	r := report{Missed: 1, Campuses: []client.CampusHealth{}}
	r.find(client.Failing, "alone", "This node is out of touch with the network", advice)
	return r.conclude()
}

// On judges a sum. names spell out the campuses that it has no name for.
func On(sum health.Sum, names map[peer.Campus]string) client.Health {
	b := sum.Blobs
	r := report{
		AgeSeconds: math.Round(sum.Age.Seconds()*10) / 10, Missed: 1 - share(sum.Partitions),
		Blobs: client.BlobHealth{
			Total: b.Held() + b.None + b.Unsure, Lost: b.None, Awaited: b.Awaited, OneCopy: b.One, TwoCopies: b.Two, ThreeOrMore: b.More, Unsure: b.Unsure,
			Stranded: min(sum.Stranded, b.One+b.Two), Freed: sum.Freed,
		},
		Waiting: client.Waiting{Puts: share(sum.RefusingPuts), NotFound: share(sum.InDoubt), Vouch: share(sum.AwaitingVouch)},
	}
	var down []ring.ID
	for _, c := range sum.Campuses {
		campus := client.CampusHealth{
			Name: cmp.Or(c.Name, names[c.ID], fmt.Sprintf("campus %04x", c.ID)), Keepers: c.Keepers, Down: c.Down.Count, Closed: c.Closed, Dark: c.Dark && c.Keepers == 0,
			UsedBytes: c.Used, LimitBytes: c.Limit, Versions: map[string]int64{},
		}
		for _, v := range c.Versions {
			campus.Versions[v.Name] += v.Count
		}
		r.Campuses, down = append(r.Campuses, campus), append(down, c.Down.Some...)
	}
	slices.SortFunc(r.Campuses, func(a, b client.CampusHealth) int { return cmp.Compare(a.Name, b.Name) })
	r.judgeLosses()
	r.judgeWaits(slices.ContainsFunc(sum.Troubles, func(g health.Group) bool { return g.Name == "unfounded" }))
	if sum.Starting > 0 {
		r.find(client.Warning, "starting", "The keepers of "+percent(share(sum.Starting))+" of keys have just started, and cannot tell yet whether puts work", again)
	}
	r.judgeCampuses(down)
	r.judgeRoom(sum.Troubles)
	r.judgeCopies()
	for _, t := range sum.Troubles {
		if what := ownTroubles[t.Name]; what != "" {
			r.find(client.Warning, t.Name, count(t.Count, "keeper has", "keepers have")+" "+what, "run `driftwood doctor` there", t.Some...)
		} else if t.Name == "listing" && t.Count*usuallyUp > r.keepers() {
			r.find(client.Warning, t.Name, count(t.Count, "keeper has", "keepers have")+" just started, and may count copies whose files are gone", "ask again in a few minutes", t.Some...)
		}
	}
	return r.conclude()
}

type report client.Health

func (r *report) find(verdict client.Verdict, code, text, advice string, machines ...ring.ID) {
	finding := client.Finding{Code: code, Verdict: verdict, Text: text + ".", Advice: strings.ToUpper(advice[:1]) + advice[1:] + "."}
	for _, id := range machines[:min(len(machines), maxNamed)] {
		finding.Machines = append(finding.Machines, id.String())
	}
	r.Findings = append(r.Findings, finding)
}

func (r *report) conclude() client.Health {
	worstFirst := []client.Verdict{client.Failing, client.Warning}
	slices.SortStableFunc(r.Findings, func(a, b client.Finding) int {
		return slices.Index(worstFirst, a.Verdict) - slices.Index(worstFirst, b.Verdict)
	})
	if len(r.Findings) == 0 {
		r.Verdict, r.Findings = client.Well, []client.Finding{}
	} else {
		r.Verdict = r.Findings[0].Verdict
	}
	return client.Health(*r)
}

func (r *report) judgeLosses() {
	if lost := r.Blobs.Lost - r.Blobs.Awaited; lost > 0 {
		r.find(client.Failing, "lost", count(lost, "blob has", "blobs have")+" lost every copy",
			"`driftwood authority lost DIR` names them and their courses, and publishing those again mends them")
	}
	if r.Blobs.Awaited > 0 {
		r.find(client.Failing, "out-of-reach", count(r.Blobs.Awaited, "blob has", "blobs have")+" no copy on a running machine",
			"bring back the machines and disks that are down, and wipe none of them; `driftwood authority lost DIR` names the blobs")
	}
}

func (r *report) keepers() (count int64) {
	for _, c := range r.Campuses {
		count += c.Keepers
	}
	return count
}

func (r *report) judgeWaits(unfounded bool) {
	keepers := r.keepers()
	advice := "wait a minute if machines have just come or gone, or else bring back those that are down; " + env.WriteOffAdvice
	switch {
	case unfounded:
		advice = "found the network: `driftwood status` on a lab machine says how"
	case r.Waiting.Vouch > 0:
		advice = "many keepers have rebooted at once: " + env.VouchAdvice
	}
	if keepers < placement.SafeCopies && r.Missed == 0 {
		r.find(client.Failing, "few-keepers", "Puts are refused, since only "+count(keepers, "keeper is", "keepers are")+" in reach", "run at least three machines that may store")
	} else if r.Waiting.Puts > 0 {
		r.find(client.Failing, "puts", "Puts are refused by the keepers of "+percent(r.Waiting.Puts)+" of keys", advice)
		advice = "this ends in the same way"
	}
	if waiting := max(r.Waiting.NotFound, r.Waiting.Vouch); waiting > 0 {
		r.find(client.Warning, "not-found", "The keepers of "+percent(waiting)+" of keys say 503 in place of 404", advice)
	}
}

func (r *report) judgeCampuses(someDown []ring.ID) {
	var silent, dark []string
	var down int64
	for _, c := range r.Campuses {
		if c.Keepers == 0 && c.Down > 0 {
			silent = append(silent, c.Name)
		}
		if c.Dark {
			dark = append(dark, c.Name)
		}
		down += c.Down
	}
	if len(silent) > 0 {
		r.find(client.Warning, "campus-down", "No keeper answers on "+english.WordSeries(silent, "and"), "check the power and the link there")
	}
	if len(dark) > 0 {
		r.find(client.Warning, "dark", "The copies on "+english.WordSeries(dark, "and")+" count as away for up to 12 hours, since those campuses went dark together",
			"write their labs off only if they are destroyed, and then do so at once (`driftwood authority write-off --help`)")
	}
	if down*usuallyUp > r.keepers() {
		r.find(client.Warning, "down", count(down, "lab machine is", "lab machines are")+" down",
			"bring them back, or write off those that are gone for good (`driftwood authority write-off --help`)", someDown...)
	}
}

func (r *report) judgeRoom(troubles health.Groups) {
	const advice = "add lab machines, free their disks, or raise --store-size"
	var used, limit float64
	for _, c := range r.Campuses {
		used, limit = used+float64(c.UsedBytes), limit+float64(c.LimitBytes)
	}
	leavesFew := func(g health.Group) bool {
		return g.Name == health.NoRoom && r.keepers()-g.Count < placement.SafeCopies
	}
	switch fill := used / max(limit, 1); {
	case fill >= placement.Brimful || limit == 0:
		r.find(client.Failing, "full", "The stores are 100% full", advice)
	case slices.ContainsFunc(troubles, leavesFew):
		r.find(client.Failing, "full", "Large files are refused, since under three keepers have room", advice)
	case fill >= placement.Full:
		r.find(client.Warning, "full", "The stores are "+percent(fill)+" full", advice)
	}
}

func (r *report) judgeCopies() {
	if few := r.Blobs.OneCopy + r.Blobs.TwoCopies - r.Blobs.Stranded; few > 0 {
		r.find(client.Warning, "few-copies", count(few, "blob has", "blobs have")+" under three copies",
			"switch nothing off until repair has ended; if the number does not fall, add machines with room")
	}
	if r.Blobs.Stranded > 0 {
		r.find(client.Warning, "stranded", count(r.Blobs.Stranded, "blob is", "blobs are")+" stranded, with under three copies in reach and the others away",
			"switch nothing off until the labs that are away are back; only some of these blobs are copied meanwhile")
	}
	if r.Blobs.Unsure > 0 {
		r.find(client.Warning, "unsure", count(r.Blobs.Unsure, "blob", "blobs")+" could not be counted, since their holders disagree", again)
	}
	if r.Missed > 0 {
		r.find(client.Warning, "incomplete", "These figures miss "+percent(r.Missed)+" of keys, whose keepers did not answer in time", again)
	}
}

func share(partitions int64) float64 {
	return min(1, float64(partitions)/float64(partition.Everything.Len()))
}

// percent rounds up, so that a little is not nothing.
func percent(share float64) string { return humanize.Ftoa(math.Ceil(share*1000)/10) + "%" }

func count(n int64, one, many string) string {
	return humanize.Comma(n) + " " + english.PluralWord(int(n), one, many)
}
