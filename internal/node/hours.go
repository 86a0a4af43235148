package node

import (
	"time"

	"driftwood/internal/storage/placement"
)

// tellHours tells storage what kind of machine this is. The operator's hours overrule those that it has learnt.
func (n *Node) tellHours(uptime *placement.Uptime, now time.Time) {
	role, told := n.core.Storage.Role, n.config.OpenHours
	role.Closure = told.Closure(now)
	if told.IsSet() {
		role.Stable, role.Off, role.Closing = true, told.Off(now), told.Closing(now)
	} else {
		role.Stable, role.Off, role.Closing = uptime.Stable, uptime.Off(), uptime.Closing(now)
	}
}

// describeNight is client.Status.Night.
func (n *Node) describeNight() string {
	switch role := n.core.Storage.Role; {
	case role.Spared():
		return "spared"
	case role.HandedOver() && n.core.Storage.Released():
		return "handed-over"
	case role.HandedOver():
		return "handing-over"
	case role.Current().Nightly:
		return "keeping"
	}
	return ""
}
