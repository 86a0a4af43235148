package keepers

import (
	"maps"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// Each request and reply of the view ends in its sender's card, so a keeper knows the run of every other that it has met.

// noCard stands for a keeper that answers without one. Each of its partitions has a list of its own.
var noCard = peer.Card{Grain: peer.FinestGrain}

// noteCard follows the view's own Heard. A keeper that has come into the view by another kind of message is asked for its card.
func (k *Keepers) noteCard(now peer.Time, m *gossip.Message) {
	id := m.From.ID
	if m.Standing != gossip.Member || k.Members().Find(k.port.Self.ID, id) == nil {
		return
	}
	was, known := k.cards[id]
	card := m.Card
	switch {
	case m.HasCard:
	case m.Kind == gossip.KeeperReply:
		card = noCard
	case known:
		return
	default:
		k.view.Doubt(now, id)
		return
	}
	if !known || card != was {
		k.setCard(id, card)
	}
}

func (k *Keepers) setCard(id ring.ID, card peer.Card) {
	self := k.port.Self.ID
	k.cards = maps.Clone(k.cards) // a picture has the old one
	maps.DeleteFunc(k.cards, func(id ring.ID, _ peer.Card) bool { return id != self && k.Members().Find(self, id) == nil })
	k.cards[id] = card
	k.cardChanges++
}

// takesCard is false of a keeper that would read a card as part of the request's filter.
func (k *Keepers) takesCard(id ring.ID) bool { return k.cards[id] != noCard }

// Show takes the node's own card. Unless that is urgent, each keeper in view sees it at their next exchange.
func (k *Keepers) Show(now peer.Time, card peer.Card, urgent bool) {
	k.port.Card = card
	if k.setCard(k.port.Self.ID, card); urgent && k.view != nil {
		k.view.Refresh(now)
	}
}
