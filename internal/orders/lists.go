package orders

import (
	"maps"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// A takedown of many keys is one order that names a list. Every node stores the list beside the order, and fetches its sheets
// from any partner that has them. So a list needs no put, and lives for as long as any node has it.
// Sheets are the operator's request and no maintenance, and the ceiling does not hold them back.

const (
	// maxWants is the sheets that may be on their way. They take a quarter of a second at 1 Mbit/s.
	maxWants = 32
	// wantLife is when a sheet may be asked for again. A partner that lacks it says nothing.
	wantLife = 2 * eagerPeriod
	// listPatience is how long no sheet may come before a node takes it that nobody in reach has one.
	listPatience = 3 * time.Second
)

type list struct {
	keys    []blob.Key // so far
	lacking []blob.Key // the sheets that have been named, and have not come

	holders tally // the other nodes that have said that they have it all
	pollAt  peer.Time
}

func (l *list) isWhole() bool { return l != nil && len(l.lacking) == 0 }

// lists is those that the book's orders name. Only the authority can add to it.
type lists struct {
	all     map[blob.Key]*list // by the key of the first sheet
	partial []*list            // oldest first
	sheets  map[blob.Key]member.Sheet
	keys    int // on all of them

	wantedAt   map[blob.Key]peer.Time
	seekAt     peer.Time
	eagerUntil peer.Time
	holdUntil  peer.Time
}

func newLists() lists {
	return lists{all: map[blob.Key]*list{}, sheets: map[blob.Key]member.Sheet{}, wantedAt: map[blob.Key]peer.Time{}}
}

func (ls *lists) deadline() peer.Time {
	if len(ls.partial) == 0 {
		return peer.Never
	}
	return ls.seekAt
}

func (ls *lists) hurry(now peer.Time) {
	ls.eagerUntil, ls.seekAt = now+listPatience, min(ls.seekAt, now+eagerPeriod)
}

// holdFrom makes a node that is catching up serve nothing while its lists are coming.
func (ls *lists) holdFrom(now peer.Time) { ls.holdUntil = now + listPatience }

func (ls *lists) holdUp(now peer.Time) bool { return len(ls.partial) > 0 && now < ls.holdUntil }

// SubmitWrit is Submit for an order that comes from the authority, with its list.
func (g *Gossip) SubmitWrit(now peer.Time, writ member.Writ) bool {
	if !g.Submit(now, writ.Order) {
		return false
	}
	for _, sheet := range member.SheetsOf(writ.List) {
		if g.takeSheet(now, sheet) != nil {
			g.config.KeepSheet(sheet)
		}
	}
	return true
}

// RestoreSheet takes back a sheet from an earlier run. Call it after Restore, in the order in which they were kept.
func (g *Gossip) RestoreSheet(now peer.Time, sheet member.Sheet) { g.takeSheet(now, sheet) }

// List returns the keys of a list that have come, which the caller must not change, and whether that is all of them.
func (g *Gossip) List(key blob.Key) (keys []blob.Key, whole bool) {
	if l := g.lists.all[key]; l != nil {
		return l.keys, l.isWhole()
	}
	return nil, false
}

func (g *Gossip) beginList(now peer.Time, key blob.Key) {
	if g.lists.all[key] != nil {
		return
	}
	l := new(list)
	g.lists.all[key] = l
	g.include(now, l, key)
	if !l.isWhole() {
		g.lists.partial = append(g.lists.partial, l)
		g.lists.hurry(now)
	}
}

// include adds all that is below a sheet to a list, as far as the node has it.
func (g *Gossip) include(now peer.Time, l *list, key blob.Key) {
	switch sheet := g.lists.sheets[key]; {
	case sheet == nil:
		l.lacking = append(l.lacking, key)
	case sheet.IsLeaf():
		keys := sheet.Entries()
		l.keys, g.lists.keys = append(l.keys, keys...), g.lists.keys+len(keys)
		g.config.Obey(now, member.TakedownOf(keys...))
	default:
		for _, lower := range sheet.Entries() {
			g.include(now, l, lower)
		}
	}
}

// takeSheet returns a list that lacked the sheet, or nil if none did.
func (g *Gossip) takeSheet(now peer.Time, sheet member.Sheet) (taker *list) {
	ls, key := &g.lists, sheet.Key()
	for _, l := range ls.partial {
		if slices.Contains(l.lacking, key) {
			l.lacking = slices.DeleteFunc(l.lacking, func(other blob.Key) bool { return other == key })
			ls.sheets[key], taker = slices.Clone(sheet), l
			g.include(now, l, key)
		}
	}
	ls.partial = slices.DeleteFunc(ls.partial, (*list).isWhole)
	return taker
}

// seekSheets tries partners by lot until one has a sheet. That one is then asked for more with each that it sends.
func (g *Gossip) seekSheets(now peer.Time) {
	ls := &g.lists
	if now < ls.deadline() {
		return
	}
	ls.seekAt = now + calmPeriod
	if now < ls.eagerUntil || ls.holdUp(now) {
		ls.seekAt = now + eagerPeriod
	}
	// Partners that are fetching too have the first sheets soonest. The second want keeps a sheet that nobody has from hiding the rest.
	newest, some := ls.partial[len(ls.partial)-1], ls.partial[g.config.Rand.IntN(len(ls.partial))]
	for _, key := range []blob.Key{newest.lacking[0], some.lacking[g.config.Rand.IntN(len(some.lacking))]} {
		if partner, ok := g.config.Partner(); ok {
			g.charge(now, g.config.Sender.Send(now, partner.Contact, encodeKey(kindWant, key)), false)
		}
	}
}

// askForMoreSheets asks for two, so that the sheets under way double with each round trip. One list's go before the others'.
func (g *Gossip) askForMoreSheets(now peer.Time, partner peer.Contact, first *list) {
	ls := &g.lists
	maps.DeleteFunc(ls.wantedAt, func(_ blob.Key, at peer.Time) bool { return now-at >= wantLife })
	most := min(len(ls.wantedAt)+2, maxWants)
	for _, l := range append([]*list{first}, ls.partial...) {
		for _, key := range l.lacking {
			if len(ls.wantedAt) == most {
				return
			}
			if _, isWanted := ls.wantedAt[key]; !isWanted {
				ls.wantedAt[key] = now
				g.clientBytes += int64(g.config.Sender.Send(now, partner, encodeKey(kindWant, key)))
			}
		}
	}
}

// answerWant reports whether the node has the sheet.
func (g *Gossip) answerWant(now peer.Time, asker peer.Identity, key blob.Key) bool {
	sheet := g.lists.sheets[key]
	if sheet != nil {
		g.clientBytes += int64(asker.Cost + g.config.Sender.Send(now, asker.Contact, append([]byte{kindSheet}, sheet...)))
	}
	return sheet != nil
}

// receiveSheet reports whether the node lacked it.
func (g *Gossip) receiveSheet(now peer.Time, from peer.Identity, sheet member.Sheet) bool {
	ls, l := &g.lists, g.takeSheet(now, sheet)
	if l == nil {
		return false
	}
	g.config.KeepSheet(ls.sheets[sheet.Key()])
	g.clientBytes += int64(from.Cost)
	delete(ls.wantedAt, sheet.Key())
	ls.hurry(now)
	if ls.holdUp(now) {
		ls.holdFrom(now)
	}
	g.askForMoreSheets(now, from.Contact, l)
	return true
}

// Holders counts the other nodes that are known to have a whole list, up to three. It tries to find more, so the caller should soon call again.
func (g *Gossip) Holders(now peer.Time, key blob.Key) int {
	l := g.lists.all[key]
	if l == nil {
		return 0
	}
	if now >= l.pollAt {
		l.pollAt = now + eagerPeriod
		for range witnesses {
			if partner, ok := g.config.Partner(); ok {
				g.clientBytes += int64(g.config.Sender.Send(now, partner.Contact, encodeKey(kindIsWhole, key)))
			}
		}
	}
	return len(l.holders.ids)
}

func (g *Gossip) answerIsWhole(now peer.Time, asker peer.Contact, key blob.Key) {
	if g.lists.all[key].isWhole() {
		g.charge(now, g.config.Sender.Send(now, asker, encodeKey(kindWhole, key)), true)
	}
}

func (g *Gossip) receiveWhole(now peer.Time, holder ring.ID, key blob.Key) {
	if l := g.lists.all[key]; l != nil && now < l.pollAt+askLife {
		l.holders.add(now, holder)
	}
}
