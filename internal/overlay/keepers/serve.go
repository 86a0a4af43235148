package keepers

import (
	"hash/crc32"
	"math"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/wire"
)

// This file is the two messages of copying, and the keeper's side of them.

const (
	// copySize is a window and three spares. With IPv6 it is all that a message can hold.
	copySize = peer.WindowSize + 3

	// A keeper tells its followers how long to pause between polls, so that it gets one in each pollGap
	// (350 B/s) however many they are.
	pollGap  = 400 * time.Millisecond
	minPause = 2 * time.Second
	maxPause = 2 * time.Minute
)

// poll asks a keeper for the keepers after the sender.
type poll struct {
	digest uint32        // of the list that the sender has
	pause  time.Duration // since it last polled, or zero if it does not mean to follow this keeper
}

func (p *poll) write(w *wire.Writer) {
	w.U32(p.digest)
	writePause(w, p.pause)
}

// listing answers a poll.
type listing struct {
	covers    bool // the keeper knows that part of the ring; if not, list has its nearest
	whole     bool // list has every keeper
	unchanged bool // the digest was right, so list is left out
	pause     time.Duration
	list      []peer.Info
}

func (l *listing) write(w *wire.Writer) {
	w.Flags(l.covers, l.whole, l.unchanged)
	writePause(w, l.pause)
	w.Uvarint(uint64(len(l.list)))
	for _, keeper := range l.list {
		keeper.Write(w)
	}
}

func readListing(r *wire.Reader) (l listing, ok bool) {
	r.Flags(&l.covers, &l.whole, &l.unchanged)
	l.pause = max(readPause(r), minPause)
	for range r.Count(copySize) {
		l.list = append(l.list, peer.ReadInfo(r))
	}
	return l, r.OK()
}

func writePause(w *wire.Writer, pause time.Duration) {
	w.U8(uint8(pause.Round(time.Second) / time.Second))
}

func readPause(r *wire.Reader) time.Duration {
	return min(time.Duration(r.U8())*time.Second, maxPause)
}

func digest(list []peer.Info) uint32 {
	w := make(wire.Writer, 0, peer.MaxMessage)
	for _, keeper := range list {
		keeper.Write(&w)
	}
	return crc32.ChecksumIEEE(w)
}

func (k *Keepers) serveCopy(now peer.Time, m *gossip.Message) {
	p := poll{digest: m.Body.U32(), pause: readPause(&m.Body)}
	if !m.Body.OK() {
		return
	}
	l := listing{pause: k.followers.count(now, p.pause)}
	picture, asker := k.Current(), m.From.ID
	switch {
	case len(picture.List) == 0:
	case k.view == nil || !picture.Arc.Contains(asker):
		l.list = []peer.Info{picture.List[0], picture.List[len(picture.List)-1]}
	default:
		l.covers, l.list = true, picture.From(asker, copySize)
		l.whole = picture.Arc.IsWhole() && len(l.list) == len(picture.List)
		if digest(l.list) == p.digest {
			l.unchanged, l.list = true, nil
		}
	}
	k.port.Reply(now, m, l.write)
}

// followers estimates how many nodes copy from this one, without listing them. A follower that polls
// every p seconds adds p each time, which is one a second; the sum decays.
type followers struct {
	estimate float64
	at       peer.Time
}

const followerMemory = 30 * time.Second

// count notes a poll, and returns the pause that would keep the polls to one in each pollGap.
func (f *followers) count(now peer.Time, pause time.Duration) time.Duration {
	if f.estimate > 0 {
		f.estimate *= math.Exp(-(now - f.at).Seconds() / followerMemory.Seconds())
	}
	f.estimate, f.at = f.estimate+pause.Seconds()/followerMemory.Seconds(), now
	return max(minPause, min(time.Duration(f.estimate*float64(pollGap)), maxPause))
}
