package member

import (
	"testing"
	"time"
)

func TestAWarrantHoldsForOneNodeOfOneNetworkUntilItEnds(t *testing.T) {
	issuer, now := Issuer(NewKey()), time.Unix(1e9, 0)
	network, warrant := issuer.Network(), issuer.Warrant(7, now.Add(time.Hour))
	if !network.Warranted(warrant, 7, now) {
		t.Error("a good one is refused")
	}
	for what, holds := range map[string]bool{
		"another node's":    network.Warranted(warrant, 8, now),
		"another network's": Issuer(NewKey()).Network().Warranted(warrant, 7, now),
		"an old one":        network.Warranted(warrant, 7, now.Add(time.Hour)),
		"a prolonged one":   network.Warranted(append(Warrant{1}, warrant[1:]...), 7, now),
		"none":              network.Warranted(nil, 7, now),
	} {
		if holds {
			t.Error(what, "is taken")
		}
	}
}
