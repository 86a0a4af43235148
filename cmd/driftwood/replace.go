package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"driftwood/client"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/ring"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/rollcall"
)

// A replacement is the second half of a write-off. It brings puts back where a quorum or a whole history is lost,
// if every machine that may store is accounted for: see quorum.Roll.
type replacement struct {
	issuer      *authority.Authority
	node        *client.Client
	nodeID      string
	notRestored bool

	named   []ring.ID // by the write-off
	date    time.Time // of its last order
	keepers client.Roll
	call    *rollcall.Call
}

// holdUp is why puts go on waiting after a write-off. The zero value says that they do not.
type holdUp struct {
	machines []ring.ID
	failing  []string // keepers that run, and can store no order
	cause    error    // if it is not, or not only, machines
}

var errNobodyAnswered = errors.New("no machine that may store has answered: start some, or upgrade them to this version, and give the write-off again")

// survey calls the roll, and signs nothing. It asks only the keepers, unless they know of a loss.
func (r *replacement) survey(ctx context.Context) (rollcall.Verdict, holdUp, error) {
	var cause error
	byCampus, err := r.issuer.MayStore()
	if errors.Is(err, fs.ErrNotExist) {
		cause = err
	} else if err != nil {
		return rollcall.Verdict{}, holdUp{}, err
	}
	gone, err := writtenOff(r.issuer)
	if err != nil {
		return rollcall.Verdict{}, holdUp{}, err
	}
	for _, id := range r.named { // in a dry run that is not signed
		gone[id] = r.date.UnixMilli()
	}
	// One that has just answered as a keeper still runs, so its name accounts for nothing. A failing disk may be mended, and keeps its votes.
	running := parseIDs(union(without(r.keepers.Present, r.keepers.Replaced), r.keepers.Failing))
	silent := slices.DeleteFunc(slices.Clone(r.named), func(id ring.ID) bool { return slices.Contains(running, id) })
	r.call = rollcall.New(slices.Concat(append(slices.Collect(maps.Values(byCampus)), running)...), silent, gone)

	err = r.ask(ctx, parseIDs(union(r.keepers.Present, r.keepers.Replaced)))
	v := r.call.Verdict()
	if err == nil && v.FindsLoss() {
		err = r.ask(ctx, r.call.Unheard())
		v = r.call.Verdict()
	}
	switch {
	case !v.FindsLoss():
		cause = nil
	case len(r.call.Runs()) == 0:
		cause = errNobodyAnswered
	case cause == nil && !r.notRestored && (r.call.MetStrangers() || !r.issuer.IsOriginal()):
		cause = fmt.Errorf("%w: if it lacks no member that may store, give the write-off with --not-restored", authority.ErrMayBeACopy)
	}
	return v, holdUp{slices.Concat(v.Absent, v.Awaited), r.keepers.Failing, cause}, err
}

// run signs what the roll allows.
func (r *replacement) run(ctx context.Context) (holdUp, error) {
	v, held, err := r.survey(ctx)
	if err != nil || held.cause != nil {
		return held, err
	}
	if len(v.Absent) > 0 {
		if v, err = r.summonGuests(ctx); err != nil {
			return held, err
		}
		held.machines = slices.Concat(v.Absent, v.Awaited)
	}
	if len(v.Abandoned()) == 0 {
		return held, nil
	}
	if err := r.sign(ctx, member.NamingRuns(member.Abandon, partition.Pack(v.Abandoned()))...); err != nil {
		return held, err
	}
	lacking, mayReplace := r.call.WithoutGap(v)
	for began := time.Now(); !mayReplace; lacking, mayReplace = r.call.WithoutGap(v) {
		if time.Since(began) > rollcall.Patience {
			return holdUp{machines: append(held.machines, lacking...)}, nil
		}
		if err := r.askAgain(ctx, lacking); err != nil {
			return held, err
		}
	}
	return held, r.sign(ctx, member.Replacements(partition.Pack(v.Lost), partition.Pack(v.Blank), r.call.Runs())...)
}

// summonGuests gives the absent some more chances to answer. Those that are guests can do so only once they have called the node.
func (r *replacement) summonGuests(ctx context.Context) (rollcall.Verdict, error) {
	err := summon(ctx, r.issuer, r.node, r.call, 2*rollcall.GuestsTime, func() []ring.ID { return r.call.Verdict().Absent })
	return r.call.Verdict(), err
}

func (r *replacement) sign(ctx context.Context, orders ...member.Order) error {
	return signAll(ctx, r.issuer, r.node, orders, r.date)
}

func (r *replacement) askAgain(ctx context.Context, ids []ring.ID) error {
	if err := pause(ctx, rollcall.AskEvery); err != nil {
		return err
	}
	return r.ask(ctx, ids)
}

func (r *replacement) ask(ctx context.Context, ids []ring.ID) error {
	return takeStatements(ctx, r.node, r.call, ids)
}

func (h holdUp) ids() []string { return without(idStrings(h.machines)) }

func (h holdUp) print(out io.Writer) {
	if ids := h.ids(); len(ids) > 0 {
		fmt.Fprintf(out, "Puts will go on waiting for these %d machines, which are keepers or may be:\n  %s\n"+
			"Bring them back and give the write-off again. If some are gone or have lost their disks, give it again with their ids too, all in one command.\n",
			len(ids), strings.Join(ids, " "))
	}
	if len(h.failing) > 0 {
		fmt.Fprintf(out, "These keepers run on disks that take no writes, so they cannot take the order, and puts may wait for them: %s\n"+
			"Mend their disks. Or stop them for good, and then give the write-off again with their ids.\n", strings.Join(h.failing, " "))
	}
	if h.cause != nil {
		fmt.Fprintf(out, "Puts will go on waiting: %v.\n", h.cause)
	}
}

// parseIDs is for those that a node has given.
func parseIDs(texts []string) []ring.ID {
	ids := make([]ring.ID, len(texts))
	for i, text := range texts {
		ids[i], _ = ring.ParseID(text)
	}
	return ids
}

func idStrings(ids []ring.ID) []string {
	texts := make([]string, len(ids))
	for i, id := range ids {
		texts[i] = id.String()
	}
	return texts
}
