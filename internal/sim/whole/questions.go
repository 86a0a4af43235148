package whole

import "driftwood/internal/peer"

// Ask is Process.Do for an operator's question, whose messages are a client's and no upkeep.
func (m *Machine) Ask(call func(now peer.Time)) {
	m.w.clientsUntil = m.w.now + clientsLinger
	m.Process.Do(call)
}

// Warrant lets the machine ask for the names of lost blobs.
func (m *Machine) Warrant() []byte { return authority.Warrant(m.ID, m.w.Calendar().AddDate(0, 0, 1)) }
