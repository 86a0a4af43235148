// Package neighbours is what a keeper knows of the keepers around it: which run each was when they last spoke, who has left
// its view, who leads a block's list, and whether they are multiplying. It sends nothing. All of it is hints,
// which decide who acts when, and whom to believe. No proof of absence rests on them.
package neighbours

import (
	"iter"
	"maps"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/role"
)

// maxMet is well above the keepers in a view.
const maxMet = 512

// Table is one node's.
type Table struct {
	*env.Env
	Index     *keyindex.Index
	Role      *role.Role
	Directory *directory.Directory

	// StartedAt is when this process began. ReadyAt is when it first took part in reconfiguration, or zero.
	StartedAt, ReadyAt peer.Time
	Growth             Growth

	met   map[ring.ID]quorum.Member
	cards map[ring.ID]peer.Card // as last read
}

// New returns a table of a node that has met nobody.
func New(e *env.Env, index *keyindex.Index, own *role.Role, dir *directory.Directory) *Table {
	return &Table{Env: e, Index: index, Role: own, Directory: dir, met: map[ring.ID]quorum.Member{}}
}

// Meet notes a keeper's own word on which run it is, and reports whether it was another before.
func (t *Table) Meet(m quorum.Member) (changed bool) {
	if len(t.met) >= maxMet {
		maps.DeleteFunc(t.met, func(id ring.ID, _ quorum.Member) bool { return !t.InView(id) })
	}
	before, known := t.met[m.ID]
	t.met[m.ID] = m
	return known && before != m
}

// ReadCards meets each keeper that has shown a new card, and returns those that were another run before.
// A card that has not changed may be older than that keeper's last report.
func (t *Table) ReadCards() (renewed []quorum.Member) {
	view := t.Overlay.Keepers()
	cards := make(map[ring.ID]peer.Card, len(view.List))
	for _, k := range view.List {
		card := view.Cards[k.ID]
		m := quorum.Member{ID: k.ID, Campus: k.Campus, Disk: card.Disk, Incarnation: card.Incarnation}
		if cards[k.ID] = card; card.NamesRun() && card != t.cards[k.ID] && t.Meet(m) {
			renewed = append(renewed, m)
		}
	}
	t.cards = cards
	return renewed
}

// Met returns the run that a keeper last said it was, or the zero Member.
func (t *Table) Met(id ring.ID) (latest quorum.Member, met bool) {
	latest, met = t.met[id]
	return latest, met
}

// AllMet yields those runs, in no order.
func (t *Table) AllMet() iter.Seq[quorum.Member] { return maps.Values(t.met) }

// HasMetHeirOf reports whether a member is known to have rebooted.
func (t *Table) HasMetHeirOf(m quorum.Member) bool { return t.met[m.ID].HeirOf(m) }

// HasRebooted reports whether some member of the current configuration is known to have.
func (t *Table) HasRebooted(h quorum.History) bool {
	return slices.ContainsFunc(h.Current().Members, t.HasMetHeirOf)
}

// AsMembers puts the members of a configuration in the places of those of their heirs that are vouched for.
func (t *Table) AsMembers(c quorum.Config, voters []quorum.Member) []quorum.Member {
	members, orders := slices.Clone(voters), t.Index.Orders
	for i, voter := range voters {
		if place := slices.IndexFunc(c.Members, voter.HeirOf); place >= 0 && (orders.Standing || orders.Vouched[voter.Incarnation]) {
			members[i] = c.Members[place]
		}
	}
	return members
}

// InView reports whether a node is a keeper in this node's view.
func (t *Table) InView(id ring.ID) bool {
	_, inView := t.Directory.InView(id)
	return inView
}

// HasLeftView reports whether this node's view would show a node if it were a keeper, and does not.
func (t *Table) HasLeftView(id ring.ID) bool {
	return !t.InView(id) && t.Overlay.Keepers().Arc.Contains(id)
}

// CountGone counts the members that have left the view.
func (t *Table) CountGone(members []quorum.Member) int {
	return len(slices.DeleteFunc(slices.Clone(members), func(m quorum.Member) bool { return !t.HasLeftView(m.ID) }))
}

// IsBack reports whether a keeper in the view has been out of it, as in a split.
func (t *Table) IsBack(k peer.Info) bool { return t.Directory.WasLost(k.ID) }

// Keeps reports whether this node is on a partition's list.
func (t *Table) Keeps(p partition.ID) bool { return t.Role.Ranges().At(p) != nil }

// AnyHistory reports whether this node's history of some partition of a span passes a test.
func (t *Table) AnyHistory(span partition.Span, test func(quorum.History) bool) bool {
	return slices.ContainsFunc(t.Index.In(span), func(mine partition.Run[keyindex.State]) bool { return test(mine.Value.History) })
}
