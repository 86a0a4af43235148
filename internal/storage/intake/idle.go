package intake

// Idle reports whether no copy is on its way.
func (n *Intake) Idle() bool { return n.puts.count+n.repairs.count == 0 }
