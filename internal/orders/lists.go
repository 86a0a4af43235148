package orders

import (
	"maps"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
)

// A takedown of many keys is one order that names a list. Every node stores the list beside the order, and fetches its sheets
// from any partner that has them. So a list needs no put, and lives for as long as any node has it.
//
// Sheets are upkeep. Those of a new list wait for nothing, since so few have it that the rest could not all ask them about each key.
// A node that was away fetches the others as there is room, and does ask meanwhile (query.go).

const (
	// maxWants is the sheets that may be on their way. They take a quarter of a second at 1 Mbit/s.
	maxWants = 32
	// wantLife is when a sheet may be asked for again. A partner that lacks it says nothing.
	wantLife = 2 * eagerPeriod
	// listPatience is how long no sheet may come before a node takes it that nobody in reach has one.
	listPatience = 3 * time.Second
	// newFor is how long a list is new: several times what it takes to reach every node.
	newFor = 30 * time.Second
)

type list struct {
	keys    []blob.Key // so far
	lacking []blob.Key // the sheets that have been named, and have not come

	holders []ring.ID // the other nodes that have said that they have it all
	pollAt  peer.Time
}

func (l *list) isWhole() bool { return l != nil && len(l.lacking) == 0 }

// lists is those that the book's orders name. Only the authority can add to it.
type lists struct {
	all     map[blob.Key]*list // by the key of the first sheet
	partial []*list            // oldest first
	sheets  map[blob.Key]member.Sheet
	filed   []member.Sheet        // the same, each after one that names it
	keys    int                   // on all of them
	leaves  map[tag][]blob.Key    // the sheets that list a key with that tag
	above   map[blob.Key]blob.Key // the sheet that first named each

	wantedAt    map[blob.Key]peer.Time
	seekAt      peer.Time
	eagerUntil  peer.Time
	behindUntil peer.Time
	newUntil    peer.Time
}

func newLists() lists {
	return lists{
		all: map[blob.Key]*list{}, sheets: map[blob.Key]member.Sheet{}, wantedAt: map[blob.Key]peer.Time{},
		leaves: map[tag][]blob.Key{}, above: map[blob.Key]blob.Key{},
	}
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

// catchUp is for a node that may have missed lists. It is behind for as long as there is a sign that their sheets will come.
func (ls *lists) catchUp(until peer.Time) { ls.behindUntil = max(ls.behindUntil, until) }

func (ls *lists) isBehind(now peer.Time) bool { return len(ls.partial) > 0 && now < ls.behindUntil }

func (ls *lists) expectMore(now peer.Time) {
	if ls.isBehind(now) {
		ls.behindUntil = now + promiseLife
	}
}

// hasRoomForSheets reports whether so many may be asked for.
func (g *Gossip) hasRoomForSheets(now peer.Time, count int) bool {
	return now < g.lists.newUntil || g.config.Ceiling.Fits(now, upkeep.Absence, count*peer.MaxDatagram)
}

func (ls *lists) file(key blob.Key, sheet member.Sheet) {
	ls.sheets[key] = slices.Clone(sheet)
	ls.filed = append(ls.filed, ls.sheets[key])
	for _, entry := range sheet.Entries() {
		_, named := ls.above[entry]
		switch t := tagOf(entry); {
		case sheet.IsLeaf() && !slices.Contains(ls.leaves[t], key):
			ls.leaves[t] = append(ls.leaves[t], key)
		case !sheet.IsLeaf() && !named:
			ls.above[entry] = key
		}
	}
}

// proofsOf returns the sheets that lead to the keys with a tag, each after the one that names it.
func (ls *lists) proofsOf(t tag) (sheets []member.Sheet) {
	var keys []blob.Key
	for _, leaf := range ls.leaves[t] {
		at := len(keys)
		for key, named := leaf, true; named && !slices.Contains(keys, key); key, named = ls.above[key] {
			keys = slices.Insert(keys, at, key)
		}
	}
	for _, key := range keys {
		sheets = append(sheets, ls.sheets[key])
	}
	return sheets
}

// receiveProof takes a sheet that answers a query, and reports whether the node has one under way.
func (g *Gossip) receiveProof(now peer.Time, sheet member.Sheet) bool {
	if g.takeSheet(now, sheet) != nil {
		g.config.KeepSheet(g.lists.sheets[sheet.Key()])
	}
	return len(g.catchUp.keys) > 0
}

// SubmitWrit is Submit for an order that comes from the authority, with its list.
func (g *Gossip) SubmitWrit(now peer.Time, writ member.Writ) bool {
	if !g.Submit(now, writ.Order) {
		return false
	}
	for _, sheet := range member.SheetsOf(writ.List) {
		if g.takeSheet(now, sheet) != nil {
			g.lists.newUntil = now + newFor
			g.config.KeepSheet(sheet)
		}
	}
	return true
}

// RestoreSheet takes back a sheet from an earlier run. Call it after Restore, in the order in which they were kept.
func (g *Gossip) RestoreSheet(now peer.Time, sheet member.Sheet) { g.takeSheet(now, sheet) }

// Sheets returns all that the node has, in an order that suits RestoreSheet. The caller must not change them.
func (g *Gossip) Sheets() []member.Sheet { return g.lists.filed }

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
			taker = l
			ls.file(key, sheet)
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
	if !g.hasRoomForSheets(now, 2) {
		ls.seekAt = now + pulse
		ls.expectMore(now)
		return
	}
	if now < ls.eagerUntil {
		ls.seekAt = now + eagerPeriod
	} else if ls.isBehind(now) {
		ls.seekAt = now + resumeAfter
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
			if len(ls.wantedAt) == most || !g.hasRoomForSheets(now, len(ls.wantedAt)+1) {
				return
			}
			if _, isWanted := ls.wantedAt[key]; !isWanted {
				ls.wantedAt[key] = now
				g.charge(now, g.config.Sender.Send(now, partner, encodeKey(kindWant, key)), false)
			}
		}
	}
}

// answerWant says nothing if the node lacks the sheet.
func (g *Gossip) answerWant(now peer.Time, asker peer.Contact, key blob.Key) {
	sheet := g.lists.sheets[key]
	switch {
	case sheet == nil:
	case now < g.lists.newUntil || g.config.Ceiling.FitsAnswer(now, upkeep.Routine, peer.MaxDatagram):
		g.charge(now, g.config.Sender.Send(now, asker, append([]byte{kindSheet}, sheet...)), false)
	default:
		g.charge(now, g.config.Sender.Send(now, asker, []byte{kindLater}), true)
	}
}

// receiveSheet reports whether the node lacked it.
func (g *Gossip) receiveSheet(now peer.Time, from peer.Identity, sheet member.Sheet) bool {
	ls, l := &g.lists, g.takeSheet(now, sheet)
	if l == nil {
		return false
	}
	g.config.KeepSheet(ls.sheets[sheet.Key()])
	g.charge(now, from.Cost, false)
	delete(ls.wantedAt, sheet.Key())
	ls.hurry(now)
	ls.expectMore(now)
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
	return len(l.holders)
}

func (g *Gossip) answerIsWhole(now peer.Time, asker peer.Contact, key blob.Key) {
	if g.lists.all[key].isWhole() {
		g.charge(now, g.config.Sender.Send(now, asker, encodeKey(kindWhole, key)), true)
	}
}

func (g *Gossip) receiveWhole(now peer.Time, holder ring.ID, key blob.Key) {
	if l := g.lists.all[key]; l != nil && now < l.pollAt+askLife && len(l.holders) < witnesses {
		l.holders = withID(l.holders, holder)
	}
}
