package belief

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
)

// meetingTime is how long a new process may take to meet the keepers that are there.
const meetingTime = budget.Settle

// A Rumour is a run of a report that fails the second or the third rule, and so is merged only if witnesses confirm it.
type Rumour struct {
	report.Run
	Teller  ring.ID
	Configs []quorum.Config // those that need confirming
	Gap     bool            // it tells of a write-off's gap, which this node's orders do not explain

	Witnesses []Witness
	Needed    int // how many more of them must confirm it

	ByLeader    bool // of the list
	Dispensable bool // this node's own history can be retired without the teller

	had        quorum.History // by this node
	present    []quorum.Member
	needy      bool            // this node's own history is not sound
	contested  bool            // a witness has a sound one, without the configurations
	strange    []quorum.Config // those of Configs that need members of whom this node knows nothing. They may be made up
	byOutsider bool            // so a witness must have all of it
	presumes   bool            // see Judge.helpers
	inFullList bool
}

// A Witness is another keeper of a rumour's list.
type Witness struct {
	peer.Contact
	named   bool // in one of the configurations
	present bool // see Judge.present
}

// RumourIn returns the first that a report has, or nil if all of it may be merged.
func (j *Judge) RumourIn(now peer.Time, theirs *report.Report) *Rumour {
	presumes := j.Growth.Lately(now, budget.Refresh)
	for _, told := range theirs.Runs {
		for _, mine := range j.Index.In(told.Span) {
			hasGap := told.Value.History.WrittenOff || told.Value.History.Rivals(mine.Value.History)
			if theirs.IsReply && j.isAtBirth(now, mine.Value.History) && !hasGap {
				continue
			}
			if r := j.weigh(now, mine.Value.History, report.Run{Span: mine.Span, Value: told.Value}, theirs, presumes); r != nil {
				return r
			}
		}
	}
	return nil
}

// isAtBirth reports whether a history still waits for a network's first few keepers, while many more arrive.
// Only they know what has been proposed to them, so nobody could confirm it.
func (j *Judge) isAtBirth(now peer.Time, h quorum.History) bool {
	size := len(neighbours.Oldest(h).Members)
	return j.Growth.Lately(now, neighbours.GrowthTime) && size > 0 && size < neighbours.SmallestConfig
}

// weigh returns the rumour that a run is to a node with some history, or nil if it needs no witness.
func (j *Judge) weigh(now peer.Time, had quorum.History, told report.Run, in *report.Report, presumes bool) *Rumour {
	merged, teller := had.Merge(told.Value.History), in.Member
	if !merged.Complete() || merged.Equal(had) {
		return nil
	}
	list, complete := placement.BlockList(j.Overlay.Keepers(), told.First)
	// Far from a partition, the members in view are those that have left its list, and know no more.
	r := &Rumour{Run: told, Teller: teller.ID, had: had, presumes: presumes && complete, inFullList: len(list) == peer.WindowSize}
	r.present = j.helpers(r, had.Current())
	r.ByLeader, r.needy = len(list) > 0 && neighbours.LeaderOf(list).ID == teller.ID, !r.isSound(had, r.present)
	r.Dispensable = !r.needy && j.canOutbid(had, r.present, teller)
	r.byOutsider = !r.needy && j.isFromOutsider(in, had)
	r.Configs = j.doubtful(r, merged)
	r.Gap = merged.WrittenOff && !had.WrittenOff && !j.believesGap(r)
	j.findWitnesses(r, list)
	r.strange = j.strangeIn(now, r)
	if !r.Gap { // a list that is too short has all of its keepers asked, and strangers need somebody's word
		r.Needed = max(min(r.Needed, len(r.Witnesses)), min(1, len(r.strange)))
	}
	if r.Needed == 0 || !r.hasDoubts() {
		return nil
	}
	return r
}

// strangeIn lists a rumour's configurations that need members of whom this node knows nothing. None is strange to a node that has
// no history, once it has had the time to meet its witnesses. If they have none either, only the teller can show whom a write-off must name.
func (j *Judge) strangeIn(now peer.Time, r *Rumour) []quorum.Config {
	if r.had.Empty() && now-j.StartedAt >= meetingTime {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.Configs), func(c quorum.Config) bool { return c.RetirableBy(j.real(c, r.presumes)) })
}

func (r *Rumour) hasDoubts() bool { return len(r.Configs) > 0 || r.Gap || r.byOutsider }

// isFromOutsider reports whether a report has come unasked from a member that is no keeper, and for which a history does not wait.
func (j *Judge) isFromOutsider(theirs *report.Report, had quorum.History) bool {
	return !theirs.IsReply && j.HasLeftView(theirs.Member.ID) && !j.Overlay.Keepers().Copied && !had.Includes(theirs.Member)
}

// isSound leaves out the configurations of a network's first few keepers once there are many. Those have met too few of them to judge.
func (r *Rumour) isSound(h quorum.History, among []quorum.Member) bool {
	isEarly := r.inFullList && len(h.Current().Members) < neighbours.SmallestConfig/2
	return h.SoundAmong(among) && !isEarly
}

// doubtful lists the new configurations of a merged history that fail the second rule.
func (j *Judge) doubtful(r *Rumour, merged quorum.History) (configs []quorum.Config) {
	gone := j.Index.Orders.Gone
	for _, c := range merged.Active {
		if r.had.Knows(c.ConfigID) {
			continue
		}
		helpers := j.couldRetire(r, c)
		if r.needy || r.had.WrittenOff || !gone.WereQuorum(c) {
			c.HandedOff |= gone.Among(c)
		} else { // it would bring about a gap for ever
			c.Inherited, c.GivenUp = 0, 0
		}
		// One that is dated ahead would be beyond the reach of write-offs.
		if r.byOutsider || !c.RetirableBy(helpers) || c.AsOf > j.WriteOffs.AsOf() {
			configs = append(configs, c)
		}
	}
	return configs
}

// couldRetire lists the nodes that may be counted on to hand off a rumour's configuration.
// Nobody can confirm a leader's new proposal, and a teller that is needed cannot be outbid. So their members need only be real nodes.
func (j *Judge) couldRetire(r *Rumour, c quorum.Config) []quorum.Member {
	if !r.ByLeader && (r.Dispensable || r.needy) {
		return j.helpers(r, c)
	}
	real := j.real(c, r.presumes)
	if !r.needy && c.Quorum() == 1 || r.Dispensable && !j.outlasts(c, real, r.Teller) {
		return nil
	}
	return real
}

// findWitnesses demands two keepers of the list. The teller counts as one, unless this node's own history is not sound.
func (j *Judge) findWitnesses(r *Rumour, list []peer.Info) {
	for _, m := range r.present {
		if k, _ := j.Directory.InView(m.ID); m.ID != j.Self.ID {
			named := slices.ContainsFunc(r.Configs, func(c quorum.Config) bool { return c.Includes(m) })
			r.Witnesses = append(r.Witnesses, Witness{Contact: k.Contact, named: named, present: true})
		}
	}
	for _, k := range list {
		if k.ID != r.Teller && !neighbours.HasID(r.present, k.ID) {
			r.Witnesses = append(r.Witnesses, Witness{Contact: k.Contact})
		}
	}
	if r.Needed = 2; placement.Includes(list, r.Teller) && !r.needy {
		r.Needed--
	}
}
