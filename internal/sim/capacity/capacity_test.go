package capacity

import "testing"

// small is a two-hundredth of the consortium, with as much on each machine.
func small() Config {
	c := Consortium
	c.Nodes, c.Catalogue, c.Sample, c.Days = 300, 2e12, 400, 1
	return c
}

func TestLabsKeepTheCatalogueThroughTheLossOfACampus(t *testing.T) {
	c := small()
	c.Event = CampusLost
	if r := Run(c); !r.Holds() || r.Keepers > 40 || r.FullestDisk > c.LabDisk {
		t.Errorf("%+v", r)
	}
}

func TestLaptopsAloneCannot(t *testing.T) {
	c := small()
	c.LabShare, c.Nodes, c.Catalogue, c.Sample = 0, 30, 0.2e12, 75
	if r := Run(c); r.Holds() || r.Keepers < r.Live/2 {
		t.Errorf("%+v", r)
	}
}
