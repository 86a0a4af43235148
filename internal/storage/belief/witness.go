package belief

import (
	"cmp"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/quorum"
)

// maxAsked is the most witnesses that are asked, one by one, about a rumour.
const maxAsked = 4

// OrderWitnesses draws the order in which they are asked. The likeliest to know go first: one that is named in the rumour,
// and before that, for a node whose own history is not sound, the first of the list. That one has a history if any has.
// Those that are unlikely to answer go last.
func (j *Judge) OrderWitnesses(now peer.Time, r *Rumour) {
	rank := func(w Witness) int {
		switch {
		case j.Peers.Silent(now, w.ID):
			return 2
		case !w.present:
			return 1
		}
		return 0
	}
	rest := r.Witnesses
	if r.needy && len(rest) > 0 && rank(rest[0]) < 2 {
		rest = rest[1:]
	}
	j.Rand.Shuffle(len(rest), func(a, b int) { rest[a], rest[b] = rest[b], rest[a] })
	slices.SortStableFunc(rest, func(a, b Witness) int { return cmp.Compare(rank(a), rank(b)) })
	if i := slices.IndexFunc(rest, func(w Witness) bool { return w.named && rank(w) == 0 }); i >= 0 {
		rest[0], rest[i] = rest[i], rest[0]
	}
}

// Asked is the witnesses that an inquiry may call.
func (r *Rumour) Asked() []Witness { return r.Witnesses[:min(len(r.Witnesses), maxAsked)] }

// Hear takes the history with which a witness has answered, of the rumour's first partition. That may lower Needed.
func (j *Judge) Hear(r *Rumour, h quorum.History) {
	confirmed := r.confirmedBy(h)
	r.contested = r.contested || !confirmed && r.isSound(h, j.helpers(r, h.Current()))
	unopposed := r.needy && !r.contested && len(r.strange) == 0
	if (confirmed || unopposed) && (!r.Gap || h.WrittenOff || h.Rivals(r.had)) {
		r.Needed--
	}
}

// confirmedBy reports whether a history has every one of the configurations, or has retired it.
func (r *Rumour) confirmedBy(h quorum.History) bool {
	if r.byOutsider && !h.Merge(r.had).Equal(h.Merge(r.had).Merge(r.Value.History)) {
		return false
	}
	return !slices.ContainsFunc(r.Configs, func(c quorum.Config) bool {
		known, active := h.Find(c.ConfigID)
		return active && !slices.Equal(known.Members, c.Members) || !active && h.With(c).Knows(c.ConfigID)
	})
}

// Unproved returns the configurations that are taken though no witness knows them, if enough of their members answer to retire them.
// Those are the strange ones that a node may need, and that nobody has opposed. Or it is a rumour's one configuration, if that never opened,
// has been outbid, and is told by a member for which an older one waits. No floor can pass that meanwhile.
func (j *Judge) Unproved(r *Rumour) []quorum.Config {
	switch {
	case r.Gap:
		return nil
	case r.needy && !r.contested && len(r.strange) > 0:
		return r.strange
	case len(r.Configs) != 1:
		return nil
	}
	c := r.Configs[0]
	isLive := c.Open || c.Compare(r.had.Current().ConfigID) > 0 || c.AsOf > j.WriteOffs.AsOf()
	if isLive || !neighbours.HasID(neighbours.Oldest(r.had).Pending(), r.Teller) {
		return nil
	}
	return r.Configs
}

// SaysTheSameAs reports whether two rumours are of the same configurations, on some of the same partitions.
func (r *Rumour) SaysTheSameAs(other *Rumour) bool {
	return other.Overlaps(r.Span) && slices.EqualFunc(r.Configs, other.Configs, func(a, b quorum.Config) bool { return a.ConfigID == b.ConfigID })
}
