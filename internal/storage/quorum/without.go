package quorum

// Without tells how the configurations that have some member would fare if machines stopped. running are the runs that have just answered.
// records says that the newest can still record keys, and retires that all can be retired with no word of the operator's.
func (h History) Without(member Member, stops func(Member) bool, running []Member, o Orders) (records, retires bool) {
	records, retires, o.allVouched = true, true, o.Standing
	for _, c := range h.Active {
		if c.Settled() || !c.Includes(member) {
			continue
		}
		stopping := c.where(stops)
		var staying Set
		for _, run := range running {
			place, _ := Vote{Member: run, History: h}.place(c, o)
			staying |= place &^ stopping
		}
		superseded := c.Compare(h.Current().ConfigID) < 0
		records = records && (superseded || c.rule().quorum(staying))
		handedOff := c.HandedOff &^ stopping // a hand-off may be on its member's disk alone
		retires = retires && !c.rule().quorum(c.all()&^staying&^handedOff)
	}
	return records, retires
}
