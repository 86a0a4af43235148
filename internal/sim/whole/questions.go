package whole

import (
	"time"

	"driftwood/internal/peer"
)

// Ask is Process.Do for an operator's question, whose messages are a client's and no upkeep.
func (m *Machine) Ask(call func(now peer.Time)) {
	const answerTime = 10 * time.Second
	m.w.clientsUntil = max(m.w.clientsUntil, m.w.now+answerTime)
	m.Process.Do(call)
}
