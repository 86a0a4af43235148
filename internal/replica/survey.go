package replica

import (
	"errors"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/call"
	"driftwood/internal/replica/placement"
)

// Holder is a node that says it has a durable copy.
type Holder struct {
	peer.Identity
	Size int64
}

// Where finds the nodes that have a durable copy of a blob. It calls done once.
func (n *Node) Where(now peer.Time, key blob.Key, done func(peer.Time, []Holder, error)) {
	var holders []Holder
	named, until := false, now+searchLimit
	n.survey(now, until, kindInquire, key, func(_ peer.Time, t testimony, reply call.Reply) {
		named = named || len(t.names) > 0
		if t.answer.durable && !slices.ContainsFunc(holders, func(h Holder) bool { return h.ID == reply.From.ID }) {
			holders = append(holders, Holder{reply.From, t.answer.offer.Size})
		}
	}, func(now peer.Time, doubt error) {
		switch {
		case n.banned[key]:
			done(now, nil, ErrGone)
		case named || len(holders) > 0:
			done(now, holders, nil)
		case doubt != nil:
			done(now, nil, doubt)
		default:
			n.consultAnnex(now, until, key, func(now peer.Time, verdict error) { done(now, nil, verdict) })
		}
	})
}

// consultAnnex has the last word on a key that its own slice does not know, since a put may have registered
// its alias instead. The verdict is ErrNotFound, or why that cannot be said. It calls done once.
func (n *Node) consultAnnex(now, until peer.Time, key blob.Key, done func(now peer.Time, verdict error)) {
	named := false
	n.survey(now, until, kindInquire, placement.Alias(key), func(_ peer.Time, t testimony, _ call.Reply) {
		named = named || len(t.names) > 0
	}, func(now peer.Time, doubt error) {
		switch {
		case named:
			done(now, errNoHolder)
		case doubt != nil:
			done(now, undecided(doubt.Error()))
		default:
			done(now, ErrNotFound)
		}
	})
}

// Notes lists one page (blob.NotesPage) of the keys of a label's notes, as those who answered know
// them. complete says that a quorum proves that no acknowledged note is missing from it. It fails only
// if nobody answered, and calls done once.
func (n *Node) Notes(now peer.Time, from blob.Key, done func(now peer.Time, keys []blob.Key, complete bool, err error)) {
	var keys []blob.Key
	answered := false
	n.survey(now, now+searchLimit, kindNotes, from, func(_ peer.Time, t testimony, _ call.Reply) {
		keys, answered = blob.NotesPage(from, append(keys, t.names...)), true
	}, func(now peer.Time, doubt error) {
		if answered {
			done(now, keys, doubt == nil, nil)
		} else {
			done(now, nil, false, doubt)
		}
	})
}

// survey runs one poll to its end, or until a time. The error says why it may have missed something.
func (n *Node) survey(now, until peer.Time, kind call.Kind, key blob.Key, heard func(peer.Time, testimony, call.Reply), done func(peer.Time, error)) {
	p := n.newPoll(kind, question{key: key})
	end := func(now peer.Time) {
		if p.closed {
			return
		}
		if p.closed = true; p.conclusive(now) {
			done(now, nil)
		} else {
			done(now, errors.New(p.doubt()))
		}
	}
	p.heard = heard
	p.progress = func(now peer.Time) {
		if p.exhausted() || p.conclusive(now) {
			end(now)
		}
	}
	n.alarms.Set(until, end)
	p.start(now)
}
