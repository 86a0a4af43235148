package intake

// Idle reports whether no copy is on its way.
func (n *Intake) Idle() bool { return len(n.arriving) == 0 }
