package capacity

import (
	"reflect"
	"testing"
)

// small is a fortieth of the consortium's lab machines, with as much on each, and a few laptops.
func small() Config {
	c := Consortium
	c.Nodes, c.LabShare, c.Catalogue, c.Sample, c.Days = 300, 0.5, 10e12, 20_000, 2
	return c
}

func TestUnequalDisksFillEvenlyThroughTheLossOfACampus(t *testing.T) {
	t.Parallel()
	c := small()
	c.Event, c.Unequal = CampusLost, true
	r := Run(c)
	if total := r.Total(); !r.Holds() || total.Uneven > 1.5 || total.FirstGuess < 0.98 || total.Stored < 3.95*c.Catalogue {
		t.Errorf("%d lost; %+v", r.Lost, total)
	}
}

func TestNoDiskOverflowsInATightFleet(t *testing.T) {
	t.Parallel()
	c := small()
	c.Event, c.LabDisk = CampusLost, 0.42e12
	r := Run(c)
	if total := r.Total(); !r.Holds() || total.MeanFill < 0.75 || total.Fullest > 0.95 {
		t.Errorf("%d lost; %+v", r.Lost, total)
	}
}

func TestRepairFollowsWhatIsDestroyed(t *testing.T) {
	t.Parallel()
	c := small()
	c.Nodes, c.LabShare, c.Catalogue, c.Days = 600, 1, 40e12, 4
	if total := Run(c).Total(); total.Moved < total.Destroyed/2 || total.Moved > 3*total.Destroyed {
		t.Errorf("%+v", total)
	}
}

func TestNightsCostLittleAfterAWeek(t *testing.T) {
	t.Parallel()
	c := small()
	c.Nights, c.Calm, c.Days = true, true, 7
	r := Run(c)
	if first, last := r.Days[0], r.Days[7]; first.WorstAvailable > 0.99 || last.WorstAvailable < 0.999 || last.Moved > 0.01*c.Catalogue {
		t.Errorf("the first night: %+v\nthe eighth: %+v", first, last)
	}
}

func TestACampusOfFiveIsAwayForFree(t *testing.T) {
	t.Parallel()
	c := small()
	c.Campuses, c.Calm, c.Event, c.Days = 5, true, CampusMinutes, 1
	if r := Run(c); r.Total().Moved >= 0.01*r.CampusHeld {
		t.Errorf("%+v", r)
	}
	c.Campuses = 3
	if r := Run(c); r.Aftermath < 0.01*r.CampusHeld {
		t.Errorf("one of three should not be: %+v", r)
	}
}

func TestLaptopsAloneCannotKeepIt(t *testing.T) {
	t.Parallel()
	c := small()
	c.LabShare, c.Nodes, c.Catalogue, c.Sample, c.Days = 0, 30, 0.2e12, 200, 1
	if r := Run(c); r.Holds() || r.Keepers < r.Live/2 {
		t.Errorf("%+v", r)
	}
}

func TestASeedReplays(t *testing.T) {
	t.Parallel()
	c := small()
	c.Sample, c.Days = 2000, 1
	if a, b := Run(c), Run(c); !reflect.DeepEqual(a, b) {
		t.Errorf("%+v, and then %+v", a, b)
	}
}
