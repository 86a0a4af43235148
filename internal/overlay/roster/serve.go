package roster

import (
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/wire"
)

// This file is a parent's dealings with its followers.

const (
	// calmPause is between a follower's polls. They only make up for lost news.
	calmPause = 40 * time.Second
	// maxFollowers are told of news at once. Any more must wait for their polls, which come after longPause.
	maxFollowers, longPause = 64, 4 * time.Minute
)

type follower struct {
	peer.Contact
	serial uint32 // up to which it has been sent the changes
	until  peer.Time
	isLab  bool
	remind bool // it has been sent urgent news once, and a second page would show it if that was lost
}

func (r *Roster) servePoll(now peer.Time, m *gossip.Message) {
	p, ok := readPoll(m)
	if !ok {
		return
	}
	switch p.epoch { // a new follower will see from the digest whether it has all
	case 0:
		p.serial = r.list.serialOf(p.serial)
	case r.epoch:
	default:
		p.serial = r.list.serial
	}
	answer := page{busy: true}
	if r.mayAnswer(now, m, r.lacks(p.serial)) {
		r.takeReports(now, m, p)
		answer = r.pageFor(now, m, p)
	}
	var w wire.Writer
	answer.write(&w)
	r.port.Reply(now, m, w)
}

// mayAnswer refuses no short answer. That would save next to nothing, and send the follower to shake hands with another parent.
func (r *Roster) mayAnswer(now peer.Time, m *gossip.Message, words int) bool {
	const short = pageSize / 2
	return words <= short || r.takeTurnFor(now, m.From.Stable, words)
}

// lacks is the most words that a follower's next page can have.
func (r *Roster) lacks(serial uint32) int { return int(min(r.list.serial-serial, pageSize)) }

// takeReports believes a follower, but checks what one that may only read says of labs.
// It also checks a laptop's strike of a lab: laptops strike them while all are off, and that word outlasts their restart.
func (r *Roster) takeReports(now peer.Time, m *gossip.Message, p poll) {
	if r.lonely() { // then somebody must begin
		r.upstream.informed = true
	}
	for _, w := range p.offers {
		if e := r.list.find(w.ID); e == nil {
			p.words = append(p.words, w)
		} else if e.word() != w && r.isBranch() { // another laptop is as likely to be behind as the follower
			r.list.repeat(w.ID)
		}
	}
	for _, w := range p.words {
		listed := r.list.wordOn(w.ID)
		believed := m.MayStore && (m.From.Stable || w.post == lab || w.ID == m.From.ID)
		switch {
		case believed || w.post != lab && listed.post != lab:
			r.report(now, w)
		case w == listed:
		case w.post == lab:
			r.noteStranger(r.describe(w), now)
		default:
			r.suspect(now, w.ID)
			r.list.repeat(w.ID)
		}
	}
	for _, id := range p.suspects {
		r.suspect(now, id)
	}
	r.trim(now)
	r.claimPost(now)
}

func (r *Roster) pageFor(now peer.Time, m *gossip.Message, p poll) page {
	answer := r.pageFrom(p.serial)
	answer.words = slices.DeleteFunc(answer.words, func(w word) bool { return slices.Contains(p.words, w) || slices.Contains(p.offers, w) }) // it has just said those
	r.followers = slices.DeleteFunc(r.followers, func(f follower) bool { return f.ID == m.From.ID || now >= f.until })
	answer.pause = longPause
	if len(r.followers) < maxFollowers {
		answer.pause = calmPause
		r.followers = append(r.followers, follower{Contact: m.ReplyTo, serial: answer.serial, until: now + calmPause*5/4, isLab: m.From.Stable})
	}
	return answer
}

func (r *Roster) pageFrom(serial uint32) page {
	words, upTo := r.list.since(serial, pageSize)
	return page{bookmark: bookmark{r.epoch, upTo}, from: serial, digest: r.list.digest, more: upTo < r.list.serial, words: words}
}

// push tells followers of changes. Those that are no homes can wait for their polls to hear of stand-ins, while there are labs enough.
func (r *Roster) push(now peer.Time) {
	if now < r.pushAt {
		r.port.WakeAt(r.pushAt)
		return
	}
	r.pushAt = peer.Never
	r.pushes.step(now)
	for i := range r.followers {
		f := &r.followers[i]
		needs := f.remind || f.serial < r.urgent || f.serial < r.list.serial && r.list.has(f.ID)
		if !needs || now >= f.until {
			continue
		}
		if !r.takeTurnFor(now, f.isLab, r.lacks(f.serial)) {
			r.pushAt = min(r.pushAt, now+r.port.Round)
			continue
		}
		r.port.Send(now, f.Contact, gossip.RosterNews, r.pageFrom(f.serial).write)
		f.remind = f.serial < r.urgent
		f.serial = r.list.serial // it polls for whatever did not fit
		if f.remind {
			r.pushAt = r.pushes.next(now + r.port.Patience(r.port.Self.Campus))
		}
	}
	r.port.WakeAt(r.pushAt)
}
