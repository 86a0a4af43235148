package pull

import (
	"testing"

	"driftwood/internal/blob"
)

// ration gives a source the spool's files, and returns a count of those that are open.
func ration(s *Server) (open func() int) {
	open = func() (bodies int) {
		for _, u := range s.uploads {
			if u.sent > 0 {
				bodies++
			}
		}
		return bodies
	}
	s.Short, s.RunningOut = func() bool { return open() > 224 }, func() bool { return open() >= 252 }
	return open
}

// They ask for a chunk of each body so often that none is idle.
func TestBusyReadersCannotKeepAllOfASourcesBodiesOpen(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	source := n.add(lab, 0)
	s, open := source.server, ration(source.server)
	readers := []*node{n.add(lab, 0), n.add(lab, 0), n.add(lab, 0)}
	tickets, pulls := make([]ticket, len(readers)*maxUploadsEach), make([]uint32, len(readers)*maxUploadsEach)
	full := 0
	for round := range 200 {
		for i := range min(4*round, len(tickets)) {
			if g := s.grants[tickets[i].name]; g == nil || g.closed {
				tickets[i], _ = parseTicket(s.Grant(n.now, blob.Key{}, 20_000, readers[i%len(readers)].contact()))
				pulls[i] = 0
			}
			source.receive(sealedPull(tickets[i], 1+pulls[i], encode(pull{firstAsk: pulls[i], runs: []run{{0, 1, false}}})))
			pulls[i]++
		}
		if n.runFor(20 * ms); round >= 100 && open() >= 256 {
			full++
		}
	}
	if full > 20 { // the test's source lets them open any number at once, as each pause ends
		t.Errorf("all files were taken at %d moments of 100", full)
	}
}

// Five readers pull fifty bodies each, as fast as they are served. The source has files for all, and nobody else wants one.
func TestHonestReadersAreNotTrimmedWhileNobodyWaits(t *testing.T) {
	const readers, each = 5, 50
	n := newNetwork(1)
	source := n.add(laptop, 0)
	ration(source.server)
	var transfers []*transfer
	for range readers {
		reader := n.add(laptop, 0)
		for range each {
			transfers = append(transfers, reader.get(200_000, source))
		}
	}
	cut := 0
	for _, transfer := range transfers {
		if !transfer.wait().whole() {
			cut++
		}
	}
	if cut > 0 {
		t.Errorf("%d of %d transfers were cut off", cut, len(transfers))
	}
}
