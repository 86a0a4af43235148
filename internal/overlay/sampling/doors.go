package sampling

import (
	"net/netip"
	"slices"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// Each of a node's join addresses may lead to another ring, and no other node may have it. But a crowd may all have the same,
// and must not try them all. So a node names its addresses to the first that answers, which has the first few who name each try it.

const (
	// MaxDoors is how many addresses a shuffle can name, with a bit in the reply for each.
	MaxDoors = 16
	// triers are enough that some are neither guests nor soon gone.
	triers = 8
	// maxNamed is the addresses that a member counts for. It forgets the rarest first.
	maxNamed = 256
)

// A door is a join address that others have named, by its hash.
type door struct {
	hash   uint16
	triers []ring.ID
}

func writeDoors(w *wire.Writer, doors []netip.AddrPort) {
	for _, addr := range doors[:min(len(doors), MaxDoors)] {
		w.U16(gossip.AddrPrint(addr, 0))
	}
}

// assign ends the reply to a shuffle that names doors, with those that its sender should try.
func (v *View) assign(m *gossip.Message, w *wire.Writer) {
	if !m.Body.More() {
		return
	}
	var theirs uint16
	for i := 0; i < MaxDoors && m.Body.More(); i++ {
		d := v.door(m.Body.U16())
		if len(d.triers) < triers && !slices.Contains(d.triers, m.From.ID) {
			d.triers = append(d.triers, m.From.ID)
		}
		if slices.Contains(d.triers, m.From.ID) {
			theirs |= 1 << i
		}
	}
	w.U16(theirs)
}

func (v *View) door(hash uint16) *door {
	rarest := 0
	for i := range v.doors {
		if v.doors[i].hash == hash {
			return &v.doors[i]
		} else if len(v.doors[i].triers) < len(v.doors[rarest].triers) {
			rarest = i
		}
	}
	if len(v.doors) == maxNamed {
		v.doors = slices.Delete(v.doors, rarest, rarest+1)
	}
	v.doors = append(v.doors, door{hash: hash})
	return &v.doors[len(v.doors)-1]
}

// Assigned picks out the doors that a reply has left to this node. It comes after Read.
func Assigned(m *gossip.Message, doors []netip.AddrPort) (own []netip.AddrPort, told bool) {
	told = m.Body.More()
	bits := m.Body.U16()
	for i, addr := range doors[:min(len(doors), MaxDoors)] {
		if bits&(1<<i) != 0 {
			own = append(own, addr)
		}
	}
	return own, told && m.Body.OK()
}
