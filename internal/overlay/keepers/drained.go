package keepers

import (
	"slices"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// drained is the lab machines that have left a picture by their own word, as they were in it, the latest last.
// They are not missing.
type drained []peer.Info

func (d *drained) add(was peer.Info) {
	d.remove(was.ID)
	*d = append((*d)[max(0, len(*d)+1-2*side):], was)
}

func (d *drained) remove(id ring.ID) {
	*d = slices.DeleteFunc(*d, func(was peer.Info) bool { return was.ID == id })
}

func (d drained) ids() (ids []ring.ID) {
	for _, was := range d {
		ids = append(ids, was.ID)
	}
	return ids
}

// among gives their places among the fingerprints of a poll. Where two are the same it gives both: the asker sees which is still listed.
func (d drained) among(theirs []uint16, salt uint16) (places []byte) {
	prints := fingerprints(d, salt)
	for at, print := range theirs {
		if slices.Contains(prints, print) {
			places = append(places, byte(at))
		}
	}
	return places
}

// noteDrain takes a peer's word on itself, before the view does. A lab machine that only rests still says that it is one.
func (k *Keepers) noteDrain(m *gossip.Message) {
	if m.From.Stable {
		k.copier.drained.remove(m.From.ID)
	} else if was := k.Members().Find(k.port.Self.ID, m.From.ID); was != nil && was.Stable && !m.From.Keeper {
		k.copier.drained.add(was.Info)
	}
}
