package blobs

import (
	"slices"
	"time"

	"driftwood/internal/admission"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/wire"
)

// A put or a proof calls a dozen keepers or two, most of them strangers. Before that its node asks a nearby lab for a turn
// (admission.Turns). It always asks the same one, so a refusal costs two datagrams and no handshake.

const (
	// turnLasts lets a node's calls that come in a row share one turn.
	turnLasts = 100 * time.Millisecond
	// With wellInformed puts under way, a node hears enough from keepers to go by its door alone.
	wellInformed = 8
	// mostAsks span the second in which a lab finds out that it has a crowd.
	mostAsks = 3
	// turnPatience is what a dead lab costs one call. By then a lab that is only late has had the door shut.
	turnPatience = time.Second
)

// turns is a node's part in that for one class of calls, as the one that asks and as the lab.
type turns struct {
	admission.Turns
	until   peer.Time
	waiting []func(peer.Time, admission.Turn) // for the request that is under way
}

// A silentLab is asked for no turn for a while, unless its answer comes after all.
type silentLab struct {
	id    ring.ID
	until peer.Time
}

type turnRequest struct{ forPut, isRepeat bool }

func (m turnRequest) Write(w *wire.Writer) { w.Flags(m.forPut, m.isRepeat) }
func (m *turnRequest) Read(r *wire.Reader) { r.Flags(&m.forPut, &m.isRepeat) }

type turnReply admission.Turn

func (m turnReply) Write(w *wire.Writer) { w.U8(uint8(m)) }
func (m *turnReply) Read(r *wire.Reader) { *m = min(turnReply(r.U8()), turnReply(admission.Refused)) }

func (s *Service) turnsFor(m turnRequest) *turns {
	if m.forPut {
		return &s.putTurns
	}
	return &s.proofTurns
}

func (s *Service) serveTurn(now peer.Time, from peer.Identity, m turnRequest, respond rpc.Respond) {
	if from.MayPublish || !m.forPut {
		respond(now, turnReply(s.turnsFor(m).Ask(now, from.ID, m.isRepeat, s.Peers.Backlog(now))))
	}
}

// awaitTurn calls done once, perhaps at once.
func (s *Service) awaitTurn(now peer.Time, m turnRequest, done func(now peer.Time, granted bool)) {
	asks := 0
	var ask func(peer.Time)
	ask = func(now peer.Time) {
		m.isRepeat, asks = asks > 0, asks+1
		s.askTurn(now, m, func(now peer.Time, turn admission.Turn) {
			if turn == admission.Later && asks < mostAsks {
				s.Alarms.Set(now+knockGap, ask)
			} else {
				done(now, turn != admission.Refused)
			}
		})
	}
	ask(now)
}

// askTurn takes silence for a grant, unless processors lag, since no call may depend on one lab.
func (s *Service) askTurn(now peer.Time, m turnRequest, done func(peer.Time, admission.Turn)) {
	t := s.turnsFor(m)
	if now < t.until || m.forPut && s.puts >= wellInformed {
		done(now, admission.Granted)
		return
	}
	if t.waiting = append(t.waiting, done); len(t.waiting) > 1 {
		return
	}
	switch lab, found := s.labForTurns(now, m.forPut); {
	case !found:
		t.settle(now, admission.Granted)
	case lab.ID == s.Self.ID:
		t.settle(now, t.Ask(now, lab.ID, m.isRepeat, s.Peers.Backlog(now)))
	default:
		heard := func(now peer.Time, turn turnReply, reply rpc.Reply) {
			if !reply.OK && s.Peers.Lagging(now) {
				turn = turnReply(admission.Refused)
			} else if !reply.OK {
				s.silentLab = silentLab{lab.ID, now + budget.Refresh}
			}
			t.settle(now, admission.Turn(turn))
		}
		rpc.CallNearAndLinger(s.Calls, now, lab, rpc.Turn, turnPatience, m, heard, func(peer.Time, turnReply, rpc.Reply) { s.silentLab = silentLab{} })
	}
}

func (t *turns) settle(now peer.Time, turn admission.Turn) {
	if turn == admission.Granted {
		t.until = now + turnLasts
	}
	waiting := t.waiting
	t.waiting = nil
	for _, done := range waiting {
		done(now, turn)
	}
}

// labForTurns is this node if it is a lab, and else the home of its own id, which spreads a campus's nodes over its labs.
// On a campus with no lab a put asks one of those in its view. A proof is not worth that round trip.
func (s *Service) labForTurns(now peer.Time, forPut bool) (peer.Contact, bool) {
	if s.Overlay.Self().Stable {
		return s.Self.Contact, true
	}
	labs := s.Overlay.Homes(s.Self.ID)
	if forPut && (len(labs) == 0 || !labs[0].Stable) {
		labs = slices.DeleteFunc(slices.Clone(s.Overlay.Keepers().List), func(k peer.Info) bool { return !k.Stable })
		labs = labs[s.Self.ID%ring.ID(max(1, len(labs))):]
	}
	if len(labs) == 0 || !labs[0].Stable || labs[0].ID == s.silentLab.id && now < s.silentLab.until {
		return peer.Contact{}, false
	}
	return labs[0].Contact, true
}
