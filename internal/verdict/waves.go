package verdict

import (
	"maps"
	"slices"

	"driftwood/client"
)

// A Wave is lab machines of one campus that can reboot together.
type Wave struct {
	Campus   string        `json:"campus"`
	Whole    bool          `json:"whole"` // so can all else on that campus
	Machines []client.Peer `json:"machines"`
}

// Outage is the question to ask just before the wave begins.
func (w Wave) Outage() (outage client.Outage) {
	if w.Whole {
		return client.Outage{Campus: w.Campus}
	}
	for _, m := range w.Machines {
		outage.Machines = append(outage.Machines, m.ID)
	}
	return outage
}

// IsPassing reports whether a ruling was made while votes or copies change hands. It may then turn either way, so no plan can rest on it.
func IsPassing(ruling client.Ruling) bool {
	return slices.ContainsFunc(ruling.Findings, func(f client.Finding) bool { return f.Code == early || f.Code == unsettled })
}

// Waves gives each campus one, and halves those that will not be safe. The keepers are in ring order, and the halves take them by turns, since neighbours share most.
// It ends at a ruling that no halving can help, and returns that. ask is to wait for a while if a ruling IsPassing.
func Waves(keepers []client.Peer, ask func(client.Outage) (client.Ruling, error)) ([]Wave, client.Ruling, error) {
	labs := map[string][]client.Peer{}
	for _, k := range keepers {
		if k.Stable {
			labs[k.Campus] = append(labs[k.Campus], k)
		}
	}
	var untried []Wave
	for _, campus := range slices.Sorted(maps.Keys(labs)) {
		untried = append(untried, Wave{campus, true, labs[campus]})
		// Only a machine that is just back knows that it is. To the other campuses it is gone until it has its votes.
		if ruling, err := ask(client.Outage{Campus: campus}); err != nil || IsPassing(ruling) {
			return nil, ruling, err
		}
	}
	waves := []Wave{}
	for len(untried) > 0 {
		wave, ruling := untried[0], client.Ruling{Safety: client.Unsafe}
		untried = untried[1:]
		var err error
		if wave.Whole || len(wave.Machines) <= client.MaxStopped {
			ruling, err = ask(wave.Outage())
		}
		switch {
		case err == nil && ruling.Safety == client.Safe:
			waves = append(waves, wave)
		case err == nil && ruling.Safety == client.Unsafe && (wave.Whole || len(wave.Machines) > 1):
			untried = append(wave.halves(), untried...)
		default:
			return nil, ruling, err
		}
	}
	return waves, client.Ruling{Safety: client.Safe}, nil
}

func (w Wave) halves() []Wave {
	halves := []Wave{{Campus: w.Campus}, {Campus: w.Campus}}
	for i, m := range w.Machines {
		halves[i%2].Machines = append(halves[i%2].Machines, m)
	}
	return halves[:min(2, len(w.Machines))]
}
