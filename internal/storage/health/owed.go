package health

import (
	"iter"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/placement"
)

// Owed visits the blobs that this node lacks, though by their records it may have held them. Its own log may have gone with them,
// so it asks the leaders before it on the ring. With onlyNamed, it leaves out those for which it is only next in line. It calls done once.
func (s *Service) Owed(now peer.Time, onlyNamed bool, visit func(blob.Key), done func(now peer.Time, complete bool)) {
	view := s.Overlay.Keepers()
	rest := ring.Arc{First: view.Arc.First, Last: s.Self.ID}
	if view.Arc.IsWhole() {
		rest = ring.Whole
	}
	var ask func(peer.Time)
	ask = func(now peer.Time) {
		q := lossQuery{arc: rest, own: true}
		if rest.Last < rest.First {
			q.arc.Last = ring.Whole.Last
		}
		s.askLeader(now, q, func(now peer.Time, page Losses) {
			for _, named := range page.Losses {
				if !s.Inventory.Has(named.Key) && (named.Awaited || !onlyNamed) {
					visit(named.Key)
				}
			}
			if rest.First = page.Last + 1; page.OK && page.Last != rest.Last {
				ask(now)
			} else {
				done(now, page.OK)
			}
		})
	}
	ask(now)
}

// serveOwn lists the first records on an arc whose blobs a machine may hold, as Awaited if they name it. The arc has one preference list.
func (s *Service) serveOwn(now peer.Time, from peer.Identity, keepers []peer.Info, arc ring.Arc, respond rpc.Respond) {
	if !placement.Includes(keepers, from.ID) { // it has begun to drain
		keepers = append(keepers, peer.Info{Contact: from.Contact, Campus: from.Campus, Role: keepers[0].Role})
	}
	page, scanned := Losses{OK: true, Last: arc.Last}, 0
	untilFull := func(first blob.Key, _ ring.ID) iter.Seq2[blob.Key, keyindex.Location] {
		return s.records(first, page.Last)
	}
	visit := func(key blob.Key, at keyindex.Location) {
		if scanned++; !at.IsFreed() && key.Position() <= page.Last && len(page.Losses) < maxLosses && mayHold(from.ID, key, at.Holders(), keepers) {
			if page.Losses = append(page.Losses, Loss{key, slices.Contains(at.Holders(), from.ID)}); len(page.Losses) == maxLosses/2 {
				page.Last = key.Position()
			}
		}
	}
	env.Scan(s.Env, now, untilFull, arc, visit, func(now peer.Time) {
		s.Budget.Charge(now, from.ID, budget.Scans, scanned)
		respond(now, page)
	})
}

// mayHold reports whether a keeper is named by a record, or is next in line. A put makes its record before the fourth copy.
func mayHold(id ring.ID, key blob.Key, named []ring.ID, keepers []peer.Info) bool {
	if isNamed := slices.Contains(named, id); isNamed || len(named) == placement.Copies {
		return isNamed
	}
	holders := slices.DeleteFunc(slices.Clone(keepers), func(k peer.Info) bool { return !slices.Contains(named, k.ID) })
	return placement.Includes(placement.Rank(key, keepers, holders, 1), id)
}
