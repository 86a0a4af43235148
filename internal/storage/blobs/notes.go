package blobs

import (
	"errors"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/wire"
)

// Page is one page (blob.NotesPage) of the keys of a label's notes, as those who answered know them.
type Page struct {
	Keys     []blob.Key
	Complete bool // a quorum proves that no acknowledged note is missing
	// Gap says why the page is not complete, if a quorum has answered and no more could make it so.
	Gap error
	// Doubt says what the page waits for, if it is not complete and has no Gap.
	Doubt string
	// WriteOffs is how many the authority has given. Beside a Gap, no keeper that answered knows of more.
	WriteOffs int
	// FirstPervades says that the first key is in every later page that is Quorate, and has room for it.
	FirstPervades, Quorate bool
}

// Notes is List, with all the time that a call may take, for the keys alone.
func (s *Service) Notes(now peer.Time, from blob.Key, done func(now peer.Time, keys []blob.Key, complete bool, err error)) {
	s.List(now, from, timeLimit, func(now peer.Time, page Page, err error) { done(now, page.Keys, page.Complete, err) })
}

// List asks a label's keepers for a page, and makes do with what it has heard when its patience ends. Unless a quorum answers,
// it adds the notes of the courses that the campus's lab machines follow. It fails only if nobody answered, and calls done once.
func (s *Service) List(now peer.Time, from blob.Key, patience time.Duration, done func(peer.Time, Page, error)) {
	s.ListEagerly(now, from, patience, nil, done)
}

// ListEagerly is List, but passes the first key that any keeper names to rumoured, which may be nil. That is only one keeper's word.
func (s *Service) ListEagerly(now peer.Time, from blob.Key, patience time.Duration, rumoured func(blob.Key), done func(peer.Time, Page, error)) {
	switch wait := s.Door.Pauses.Ends(from.Label()) - now; {
	case wait <= 0 || s.Door.Precedence.Lasts(now):
		s.listNow(now, from, patience, rumoured, done)
	case wait+budget.Call <= patience:
		s.Alarms.Set(now+wait, func(now peer.Time) { s.listNow(now, from, patience-wait, rumoured, done) })
	default:
		done(now, Page{}, errKeepersBusy)
	}
}

func (s *Service) listNow(now peer.Time, from blob.Key, patience time.Duration, rumoured func(blob.Key), done func(peer.Time, Page, error)) {
	var followed []blob.Key
	var asked, awaitsLabs, over bool
	until, finish := now+min(patience-budget.Answer, timeLimit), func(peer.Time) {}
	askLabs := func(now peer.Time) {
		if asked || s.Peers.Congested(now) {
			return
		}
		asked, awaitsLabs = true, s.Campus.AskForNotes(now, from, func(now peer.Time, keys []blob.Key, isLast bool) {
			followed = append(followed, keys...)
			if awaitsLabs = !isLast; isLast {
				finish(now)
			}
		})
	}
	s.Alarms.SetUnless(now+budget.Call/2, func() bool { return over }, askLabs)
	s.list(now, listing{first: from}, until, rumoured, func(now peer.Time, page Page, err error) {
		if over = page.Complete || page.Gap != nil; over {
			done(now, page, err)
			return
		}
		finish = func(now peer.Time) {
			over, finish = true, func(peer.Time) {}
			if len(followed) > 0 && err != nil {
				page.Doubt, err = err.Error(), nil
			}
			page.Keys = blob.NotesPage(from, append(page.Keys, followed...))
			done(now, page, err)
		}
		if askLabs(now); !awaitsLabs || now >= until {
			finish(now)
		} else {
			s.Alarms.SetUnless(until, func() bool { return over }, finish)
		}
	})
}

// Prove asks a note's keepers for its countersignatures. It calls done once.
func (s *Service) Prove(now peer.Time, note blob.Key, done func(now peer.Time, proof string, err error)) {
	var proof string
	p := s.newPoll(note, rpc.Notes, listing{note, true})
	end := func(now peer.Time) {
		if p.calls.Close(); proof == "" {
			done(now, "", errNoKeeper)
		} else {
			done(now, proof, nil)
		}
	}
	p.heard = func(now peer.Time, b ballot, reply rpc.Reply) {
		if len(b.records) > 0 && b.records[0].Key == note && s.Index.Genuine(now, reply.From.ID, b.records[0]) {
			proof = b.records[0].Proof
		}
	}
	p.progress = func(now peer.Time) {
		if proof != "" || p.exhausted() {
			end(now)
		}
	}
	s.Alarms.SetUnless(now+budget.Call, p.calls.Closed, end)
	p.start(now, nil)
}

// list believes a key on two keepers' word. If only one names it, all are asked again, for the proofs.
func (s *Service) list(now peer.Time, l listing, until peer.Time, rumoured func(blob.Key), done func(peer.Time, Page, error)) {
	var keys []blob.Key
	from, tellers, writeOffs, readers := l.first, map[blob.Key][]ring.ID{}, 0, 0
	p := s.newPoll(from, rpc.Notes, l)
	end := func(now peer.Time) {
		s.Door.Pauses.Note(now, from.Label(), s.Peers.KeepersBehind(now), readers, s.Rand)
		switch p.calls.Close(); {
		case p.tally.Len() == 0:
			done(now, Page{}, errors.New(p.doubt()))
		case !l.proved && slices.ContainsFunc(keys, func(key blob.Key) bool { return len(tellers[key]) == 1 }):
			s.list(now, listing{from, true}, max(until, now+budget.Answer), nil, done)
		default:
			done(now, s.pageOf(p, s.withOwnNotes(from, keys), tellers, writeOffs), nil)
		}
	}
	p.heard = func(now peer.Time, b ballot, reply rpc.Reply) {
		rider := wire.NewReader([]byte(b.rider))
		writeOffs, readers = max(writeOffs, int(rider.U32())), max(readers, int(rider.U16()))
		for _, record := range b.records[:min(len(b.records), blob.NotesPerPage)] {
			before := tellers[record.Key]
			if slices.Contains(before, reply.From.ID) || before == nil && l.proved && !s.Index.Genuine(now, reply.From.ID, record) {
				continue
			}
			if tellers[record.Key] = append(before, reply.From.ID); before == nil {
				keys = append(keys, record.Key)
			}
		}
		if keys = blob.NotesPage(from, keys); rumoured != nil && len(keys) > 0 {
			rumoured(keys[0])
			rumoured = nil
		}
	}
	p.progress = func(now peer.Time) {
		if p.exhausted() || p.conclusive() {
			end(now)
		}
	}
	s.Alarms.SetUnless(max(until, now), p.calls.Closed, end)
	p.start(now, nil)
}

// withOwnNotes adds to a page those that this node has recorded. It was not asked if it keeps the label no more.
func (s *Service) withOwnNotes(from blob.Key, keys []blob.Key) []blob.Key {
	heard := len(keys)
	for record := range s.Index.From(from, from.Position()) {
		if record.Key.Label() != from.Label() || len(keys) == heard+blob.NotesPerPage {
			break
		}
		keys = append(keys, record.Key)
	}
	return blob.NotesPage(from, keys)
}

// pageOf says what a poll has proved of the keys that it brought. writeOffs is the most that any voter has heard of.
func (s *Service) pageOf(p *poll, keys []blob.Key, tellers map[blob.Key][]ring.ID, writeOffs int) Page {
	page := Page{Keys: keys, WriteOffs: s.WriteOffs, Quorate: p.tally.Quorate(), FirstPervades: len(keys) > 0 && p.tally.Pervades(tellers[keys[0]])}
	switch gap := gapError(p.tally.Gap()); {
	case !p.conclusive() && p.tally.Gap() == quorum.GapAfterReboots: // it takes a vouch, whoever else answers
		page.Doubt = gap.Error()
	case !p.conclusive():
		page.Doubt = p.doubt()
	case gap == nil:
		page.Complete = true
	case writeOffs > page.WriteOffs:
		page.Doubt = "this node has yet to hear of a write-off that has left a gap"
	default:
		page.Gap = gap
	}
	return page
}

// listingsRider is how many write-offs this node has heard of, and how many readers the label has, for a ballot to carry.
func (s *Service) listingsRider(now peer.Time, label blob.Label, reader ring.ID) string {
	var w wire.Writer
	w.U32(uint32(s.WriteOffs))
	w.U16(uint16(s.Door.Readers.Add(now, label, reader)))
	return string(w)
}
