package sampling

import (
	"net/netip"
	"slices"

	"driftwood/internal/overlay/gossip"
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
	triers []netip.AddrPort
}

// Doors has a bit for each of the join addresses that a node has named.
type Doors uint16

// Has reports whether the i'th is among them.
func (d Doors) Has(i int) bool { return i >= 0 && d>>i&1 != 0 }

// DoorPrints is how a node names its join addresses.
func DoorPrints(doors []netip.AddrPort) (w wire.Writer) {
	for _, addr := range doors[:min(len(doors), MaxDoors)] {
		w.U16(gossip.AddrPrint(addr, 0))
	}
	return w
}

// Assign picks those of a node's join addresses that it should try.
func (v *View) Assign(asker netip.AddrPort, prints []byte) (theirs Doors) {
	r := wire.NewReader(prints)
	for i := 0; i < MaxDoors && r.More(); i++ {
		d := v.door(r.U16())
		if len(d.triers) < triers && !slices.Contains(d.triers, asker) {
			d.triers = append(d.triers, asker)
		}
		if slices.Contains(d.triers, asker) {
			theirs |= 1 << i
		}
	}
	return theirs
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
func Assigned(m *gossip.Message) (own Doors, told bool) {
	told = m.Body.More()
	own = Doors(m.Body.U16())
	return own, told && m.Body.OK()
}
