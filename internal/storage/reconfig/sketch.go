package reconfig

import (
	"crypto/sha256"
	"math"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/wire"
)

// A claim is a configuration's id, and a hash of its members.
type claim struct {
	quorum.ConfigID
	members [16]byte
}

func claimOf(c quorum.Config) claim {
	var w wire.Writer
	quorum.History{Active: []quorum.Config{{Members: c.Members, Marginless: c.Marginless}}}.Write(&w, quorum.Known{})
	sum := sha256.Sum256(w)
	return claim{c.ConfigID, [16]byte(sum[:])}
}

func (c claim) write(w *wire.Writer) { c.ConfigID.Write(w); w.Raw(c.members[:]) }

func readClaim(r *wire.Reader) (c claim) {
	c.ConfigID = quorum.ReadID(r)
	r.Fill(c.members[:])
	return c
}

// A keeper's configurations have nearly the same members, and it has met most of them. So a leader first sends
// a sketch, in a quarter of the bytes, which names each member by its incarnation alone. If the reader cannot
// make out them all, it says so, and is sent them in full.

// worthSketching lists the configurations that differ much from the one before them, and are not known.
func worthSketching(runs []run, known quorum.Known) (configs []quorum.Config) {
	const few = 5
	for _, run := range runs {
		var before quorum.Config
		for _, c := range run.Value.History.Active {
			_, has := known[c.ConfigID]
			if !has && !c.Marginless && len(slices.DeleteFunc(slices.Clone(c.Members), before.Includes)) > few {
				configs, known[c.ConfigID] = append(configs, c), c
			}
			before = c
		}
	}
	return configs
}

func writeSketch(w *wire.Writer, c quorum.Config) {
	claimOf(c).write(w)
	w.Uvarint(uint64(c.AsOf))
	w.Uvarint(uint64(len(c.Members)))
	for _, m := range c.Members {
		w.U32(m.Incarnation)
	}
}

// readSketch adds a configuration to those that are known, if its members are among the familiar ones.
func readSketch(r *wire.Reader, familiar map[uint32]quorum.Member, known quorum.Known) {
	claimed := readClaim(r)
	c := quorum.Config{ConfigID: claimed.ConfigID, AsOf: int64(r.Uvarint() & math.MaxInt64)}
	for range r.Count(peer.WindowSize) {
		if m, found := familiar[r.U32()]; found && !slices.ContainsFunc(c.Members, m.IsNode) {
			c.Members = append(c.Members, m)
		}
	}
	if known[c.ConfigID].Members == nil && claimOf(c) == claimed {
		known[c.ConfigID] = c
	}
}
