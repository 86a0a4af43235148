package blobs

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
)

// attest collects the proof of a note from its keepers, and then records it.
func (p *put) attest(now peer.Time, first, reserve rpc.Contacts) {
	proof, signed := p.Notary.Sign(p.key), map[ring.ID]bool{}
	poll := p.newPoll(p.key, rpc.Attest, rpc.Key(p.key))
	poll.heard = func(_ peer.Time, b ballot, _ rpc.Reply) {
		if id, ok := p.Notary.Witness(p.key, b.rider); ok && !signed[id] {
			proof, signed[id] = proof+b.rider, true
		}
	}
	poll.progress = func(now peer.Time) {
		switch {
		case len(signed) == blob.NoteWitnesses:
			poll.calls.Close()
			p.own, p.proof = nil, proof
			p.record(now)
		case poll.exhausted():
			poll.calls.Close()
			p.again(now, p.record)
		}
	}
	p.own = poll
	poll.startWith(now, first, reserve)
}

// claimPatience ends a witness's own listing before its caller gives up.
const claimPatience = budget.Call - budget.Answer

// serveAttest signs the key of a note for its author. Only a node that has the records of the label's partition
// does, since another would not know of an earlier claim.
func (s *Service) serveAttest(now peer.Time, from peer.Identity, m rpc.Key, respond rpc.Respond) {
	key := blob.Key(m)
	b := ballot{leads: s.leads(key)}
	_, filed := s.Index.Get(key)
	switch {
	case !key.IsNote() || !s.Index.MayFile(key, from.ID):
		s.Budget.Complain(now, from.ID, "it files a note as another member, or claims what another has claimed")
	case s.Index.Vote(partition.Of(key)).History.Empty():
	case !key.IsClaim() || filed:
		b.rider = s.Notary.Sign(key)
	case s.Budget.Grant(now, from.ID, budget.Claims, 1):
		// This node may be cut off, or no longer one of the label's keepers, so its own records do not show that the label is free.
		s.checkClaim(now, key, 0, func(now peer.Time, isFree bool) {
			if isFree {
				b.rider = s.Notary.Sign(key)
			}
			s.cast(now, key, b, respond)
		})
		return
	}
	s.cast(now, key, b, respond)
}

// checkClaim asks a quorum whether the label of a claim is free for its author. It reads on past a page of claims that are down.
func (s *Service) checkClaim(now peer.Time, claim blob.Key, from ring.ID, done func(now peer.Time, isFree bool)) {
	s.List(now, claim.Label().FirstKey(from), claimPatience, func(now peer.Time, page Page, _ error) {
		next := func(from blob.Key) blob.Key {
			return append(blob.NotesPage(from, slices.Clone(page.Keys)), blob.Key{})[0]
		}
		isFree := (page.Complete || page.Gap != nil) && blob.MayFile(claim, claim.Author(), next, s.Inventory.Banned)
		isOwn := slices.ContainsFunc(page.Keys, func(key blob.Key) bool { return key.Author() == claim.Author() })
		if isFree && !isOwn && len(page.Keys) == blob.NotesPerPage {
			if from = page.Keys[len(page.Keys)-1].Author() + 1; from != 0 {
				s.checkClaim(now, claim, from, done)
				return
			}
		}
		done(now, isFree)
	})
}
