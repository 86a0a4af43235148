package node

import (
	"encoding/json"
	"net/netip"
	"time"

	"driftwood/internal/disk/vfs"
	"driftwood/internal/overlay"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/presence"
	"driftwood/internal/upkeep"
)

const (
	memoryFile    = "memory.json"
	maxMemoryFile = 1 << 20
)

// memory is what a node remembers of itself and of others between runs. Losing it costs a restart its
// head start and no more: what safety depends on is in the journal.
type memory struct {
	Saved   time.Time           `json:"saved"`
	Uptime  placement.Uptime    `json:"uptime"`
	Members []acquaintance      `json:"members"`
	Labs    []presence.Lab      `json:"labs,omitempty"`
	Spent   upkeep.Statement    `json:"upkeep,omitzero"`
	Roster  overlay.SavedRoster `json:"roster,omitzero"`
	// BeganEmpty says that the journal may not tell of all the copies that the machine has had.
	BeganEmpty bool `json:"began_empty,omitempty"`
	// BeganNew says that the machine knew of no earlier run then.
	BeganNew bool `json:"began_new,omitempty"`
}

type acquaintance struct {
	ID     string         `json:"id"`
	Addr   netip.AddrPort `json:"addr"`
	Campus peer.Campus    `json:"campus"`
	Stable bool           `json:"stable,omitempty"`
	Keeper bool           `json:"keeper,omitempty"`
}

// recall counts the time since the last save as time spent down.
func recall(fsys vfs.FS, alwaysOn bool, now time.Time) (m memory) {
	if text, err := vfs.ReadFile(fsys, memoryFile, maxMemoryFile); err != nil || json.Unmarshal(text, &m) != nil {
		m = memory{}
	}
	m.Uptime.Pass(now, now.Sub(m.Saved), false)
	m.Uptime.Hint(alwaysOn)
	return m
}

func (m memory) save(fsys vfs.FS, now time.Time) error {
	m.Saved = now
	text, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return vfs.WriteFile(fsys, memoryFile, text)
}

// meet replaces the members, but never with nobody: a node that is cut off must still find its way back.
func (m *memory) meet(members []peer.Info) {
	if len(members) > 0 {
		m.Members = nil
	}
	for _, info := range members {
		m.Members = append(m.Members, acquaintance{info.ID.String(), info.Addr, info.Campus, info.Stable, info.Keeper})
	}
}

func (m memory) members() (members []peer.Info) {
	for _, a := range m.Members {
		if id, err := ring.ParseID(a.ID); err == nil && a.Addr.IsValid() {
			members = append(members, peer.Info{Contact: peer.Contact{ID: id, Addr: a.Addr}, Campus: a.Campus, Role: peer.Role{Stable: a.Stable, Keeper: a.Keeper}})
		}
	}
	return members
}
