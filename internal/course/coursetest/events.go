package coursetest

import (
	"maps"
	"slices"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/ring"
)

func (n *network) change(event func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	event()
}

// Keys returns the keys that the machines in reach have recorded, in order.
func (n *network) Keys() (keys []blob.Key) {
	n.change(func() { keys = slices.SortedFunc(maps.Keys(n.copies), blob.Key.Compare) })
	return keys
}

// SetCopies leaves a recorded key with so many copies. With none, it is lost.
func (n *network) SetCopies(key blob.Key, copies int) { n.change(func() { n.copies[key] = copies }) }

// Outage ends every quorum, and takes away the machines that know of some keys.
func (n *network) Outage(keys ...blob.Key) {
	n.change(func() {
		n.noQuorum = true
		for _, key := range keys {
			n.away[key] = n.copies[key]
			delete(n.copies, key)
		}
	})
}

// WriteOff gives up the machines that are away, so that the others make a quorum.
func (n *network) WriteOff() { n.change(func() { n.noQuorum, n.writeOffs = false, n.writeOffs+1 }) }

// LeaveGap is a WriteOff after which no listing is complete again.
func (n *network) LeaveGap() {
	n.WriteOff()
	n.change(func() { n.gap = client.ErrGapAfterWriteOff })
}

// Return brings back the machines that are away, even if they were written off.
func (n *network) Return() {
	n.change(func() {
		for key, copies := range n.away {
			n.copies[key] = max(n.copies[key], copies)
		}
		clear(n.away)
		n.noQuorum = false
	})
}

// ReachQuota refuses every put that a quota may refuse.
func (n *network) ReachQuota() { n.change(func() { n.atQuota = true }) }

// TakeDown bans keys.
func (n *network) TakeDown(keys ...blob.Key) {
	for _, key := range keys {
		n.change(func() { n.banned[key] = true })
	}
}

// Revoke expels a member. Its notes find no witnesses from now on.
func (n *network) Revoke(id ring.ID) { n.change(func() { n.revoked[id] = time.Now() }) }

// RevokedAt implements names.Node.
func (n *network) RevokedAt(id ring.ID) (at time.Time) {
	n.change(func() { at = n.revoked[id] })
	return at
}

// NetworkTime implements names.Node.
func (n *network) NetworkTime() time.Time { return time.Now() }

// CutOff says whether nodes know that they hear nobody. It fails no call by itself.
func (n *network) CutOff(is bool) { n.change(func() { n.isCutOff = is }) }

// WasCutOff implements names.Node.
func (n *network) WasCutOff(time.Time) (is bool) {
	n.change(func() { is = n.isCutOff })
	return is
}

// RevokeAsOf is Revoke by an authority whose clock says that.
func (n *network) RevokeAsOf(id ring.ID, date time.Time) { n.change(func() { n.revoked[id] = date }) }

// DelayTakedowns leaves every node unsure of them, unless it asks about a whole key.
func (n *network) DelayTakedowns() { n.change(func() { n.isBehind = true }) }

// HasTakedownOf implements names.Node.
func (n *network) HasTakedownOf(stub blob.Key) (has, isSure bool) {
	n.change(func() {
		isSure = !n.isBehind
		for key := range n.banned {
			has = has || isSure && key.Stub() == stub
		}
	})
	return has, isSure
}
