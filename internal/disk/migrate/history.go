package migrate

import (
	"maps"
	"math/bits"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/wire"
)

// This file has the encoding and the quorums of formats 2 to 4. They must stay as they are, whatever package quorum comes to do.

const (
	maxMembers  = 24
	maxActive   = 128
	maxRetired  = 16 * maxActive
	maxRestarts = 32
)

// readHistory returns one that proves no key absent which the old one could not.
func readHistory(r *wire.Reader, unmarkedWriteOff bool) quorum.History {
	const isWrittenOff, perRestart = 1 << 32, 1 << 33 // both were added to the floor
	head := r.Uvarint()
	h := quorum.History{Floor: uint32(head), WrittenOff: head&isWrittenOff != 0}
	restarts, lastRestart := min(head/perRestart, maxRestarts), uint32(0)
	for range restarts {
		r.Uvarint() // its epoch
		lastRestart = r.U32()
	}

	var before []quorum.Member
	for range r.Count(maxActive) {
		old := readConfig(r, before)
		if old.standbys > 0 {
			h.Active = append(h.Active, old.shadow())
		}
		h.Active, before = append(h.Active, old.translate()), old.Members
		// The lists that such a write-off retired are forgotten. Any may have been of three machines, where one was a quorum.
		h.WrittenOff = h.WrittenOff || unmarkedWriteOff && old.format < 4
	}
	for range r.Count(maxRetired) {
		h.Retired = append(h.Retired, readID(r))
	}
	if !r.OK() {
		return quorum.History{}
	}
	if restarts > 0 { // a gap that waited for a vouch, and did not say whose heirs had left it
		return h.WithStandIn(lastRestart, h.Newest().AsOf)
	}
	return h
}

type oldConfig struct {
	quorum.Config
	format int // the one under which it was proposed
	// Keepers that were away had no vote, but made a quorum need two campuses. A standby could be that second campus.
	away, standbys int
}

// readConfig takes a configuration whose members are given as changes to those of the one before.
func readConfig(r *wire.Reader, before []quorum.Member) oldConfig {
	c := oldConfig{Config: quorum.Config{ConfigID: readID(r)}, format: 2}
	var onlyInMessages, sinceFormat3, sinceFormat4, hasHeirs, hasAway, hasLabs bool
	r.Flags(&c.Open, &onlyInMessages, &sinceFormat3, &hasHeirs, &sinceFormat4, &onlyInMessages, &hasAway, &hasLabs)
	if sinceFormat4 {
		c.format = 4
	} else if sinceFormat3 {
		c.format = 3
	}
	c.HandedOff, c.Inherited = quorum.Set(r.Uvarint()), quorum.Set(r.Uvarint())
	if hasHeirs {
		r.Raw(4 * r.Count(maxRestarts))
	}
	c.AsOf = int64(r.Uvarint())
	for range r.Count(maxMembers) {
		switch place := int(r.U8()); {
		case place == 0:
			c.Members = append(c.Members, quorum.Member{ID: ring.ID(r.U64()), Campus: peer.Campus(r.U16()), Disk: r.U32(), Incarnation: r.U32()})
		case place <= len(before):
			c.Members = append(c.Members, before[place-1])
		default:
			r.Fail()
		}
	}
	if hasAway {
		c.away, c.standbys = skipKeepers(r), skipKeepers(r)
	}
	if hasLabs {
		r.Uvarint()
	}
	return c
}

func skipKeepers(r *wire.Reader) (count int) {
	const idCampusAndDisk = 8 + 2 + 4
	count = r.Count(maxMembers)
	r.Raw(count * idCampusAndDisk)
	return count
}

func readID(r *wire.Reader) quorum.ConfigID {
	const hasLine = 1 << 32
	epoch := r.Uvarint()
	id := quorum.ConfigID{Epoch: uint32(epoch), Nonce: r.U32()}
	if epoch >= hasLine {
		id.Line = r.U32()
	}
	return id
}

func (old oldConfig) translate() quorum.Config {
	c := old.Config
	members := quorum.Set(1)<<len(c.Members) - 1 // the bits beyond them were the standbys'
	c.HandedOff &= members
	c.Inherited &= members &^ c.HandedOff
	// Nothing says which run was whose heir. Every node gives them the same name, which the next vouch signs.
	c.Heirs = slices.Repeat([]uint32{c.Nonce | 1}, bits.OnesCount32(uint32(c.Inherited)))
	c.Fixed = old.threshold()
	return c
}

// shadow stands for the standbys, with one of whom a single campus could open a successor. It is never open, so it records
// nothing, but reads must meet its quorums, which have no margin.
func (old oldConfig) shadow() quorum.Config {
	c := old.translate()
	c.Nonce, c.Open, c.Fixed.Margin = c.Nonce-1, false, 0
	return c
}

// threshold is the least that could write to the configuration, which is what every read of it must meet.
func (c oldConfig) threshold() quorum.Threshold {
	n := len(c.Members)
	size := min(max((n+1)/3, 3), 7)
	if n < 3 || n == 3 && c.format < 4 {
		size = 1
	} else if n <= 4 {
		size = 2
	}

	counts := map[peer.Campus]int{}
	for _, m := range c.Members {
		counts[m.Campus]++
	}
	campuses := slices.Sorted(maps.Values(counts))
	slices.Reverse(campuses)

	margin := 0
	if spread := n > 3 && len(campuses) > 2 && n-campuses[0] >= size; spread && c.format > 2 {
		margin = min(3, size/2, (n-campuses[0]-campuses[1]+1)/2)
	}
	if c.away+c.standbys > 0 && len(campuses) > 1 {
		margin = max(margin, 1)
	}
	if margin == 3 {
		size = min(size, n-campuses[0]-2)
	}
	return quorum.Threshold{Size: uint8(size), Margin: uint8(margin)}
}
