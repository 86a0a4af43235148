package quorum

// Backers returns the first of some nodes that could record a key or a proposal by themselves, if they can.
// Whatever they all know, every read that is covered hears of.
func (c Config) Backers(nodes []Member) (backers []Member, enough bool) {
	rule := c.rule()
	var members Set
	for i, m := range nodes {
		members |= c.where(m.Is)
		if rule.quorum(members) {
			return nodes[:i+1], true
		}
	}
	return nodes, false
}

// WorksWith reports whether these nodes are enough for the configuration's writes and for its reads.
func (c Config) WorksWith(nodes []Member) bool {
	_, writes := c.Backers(nodes)
	return writes && c.RetirableBy(nodes)
}
