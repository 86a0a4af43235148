package scenario

import (
	"bytes"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
)

//go:embed builtin/*.json
var builtin embed.FS

// maxMeanBytes keeps the largest size, half as much again, within a blob's 64 MiB.
const maxMeanBytes = 64 << 20 * 2 / 3

// Names lists the built-in scenarios.
func Names() []string {
	files, _ := builtin.ReadDir("builtin") // embedded, so it cannot fail
	var names []string
	for _, f := range files {
		names = append(names, strings.TrimSuffix(f.Name(), ".json"))
	}
	return names
}

// Open reads the built-in scenario of that name, or else the file.
func Open(name string) (*Scenario, error) {
	text, err := builtin.ReadFile("builtin/" + name + ".json")
	if err != nil {
		text, err = os.ReadFile(name)
	}
	if err != nil {
		return nil, fmt.Errorf("%w (built in: %s)", err, strings.Join(Names(), ", "))
	}
	return Parse(text)
}

// Parse rejects unknown fields, so that a misspelt limit is not silently unjudged.
func Parse(text []byte) (*Scenario, error) {
	d := json.NewDecoder(bytes.NewReader(text))
	d.DisallowUnknownFields()
	s := new(Scenario)
	if err := d.Decode(s); err != nil {
		return nil, fmt.Errorf("scenario: %w", err)
	}
	return s, s.Validate()
}

// Validate says why s cannot be run.
func (s *Scenario) Validate() error {
	f, b := s.Fleet, s.Blobs
	switch {
	case f.Nodes < 3 || f.Campuses < 1:
		return errors.New("a fleet needs three nodes and a campus")
	case f.Survey.Duration() <= 0:
		return errors.New("survey_s must be positive")
	case !shares(f.AlwaysOnShare, f.LargestCampusShare, b.LargeShare):
		return errors.New("a share is from 0 to 1")
	case min(b.SmallBytes, b.LargeBytes) < 2*stampBytes || max(b.SmallBytes, b.LargeBytes) > maxMeanBytes:
		return fmt.Errorf("mean sizes are from %d to %d bytes", 2*stampBytes, maxMeanBytes)
	case len(s.Phases) == 0:
		return errors.New("no phases")
	}
	hasCalm := slices.ContainsFunc(s.Phases, func(p Phase) bool { return p.Name == Calm })
	for _, p := range s.Phases {
		if p.Expect.Datagrams > 0 && !hasCalm {
			return fmt.Errorf("datagrams_times_calm needs a phase named %q", Calm)
		}
		if f.Evening <= 0 && slices.ContainsFunc(p.Events, func(e Event) bool { return e.Closing }) {
			return errors.New("closing needs the fleet's evening_s")
		}
		if err := p.validate(); err != nil {
			return fmt.Errorf("phase %q: %w", p.Name, err)
		}
	}
	return nil
}

func (p Phase) validate() error {
	l, c := p.Load, p.Churn
	switch {
	case p.Length.Duration() <= 0:
		return errors.New("seconds must be positive")
	case min(l.Gets, l.Puts, l.PutsInFlight, l.Lookups, l.Zipf, c.PercentPerMin) < 0:
		return errors.New("a rate is negative")
	case !shares(l.ClassShare, l.AbsentShare+l.RecentShare+l.ClassShare, c.SleepShare+c.RestartShare):
		return errors.New("shares add up to 1 at most")
	case l.ClassShare > 0 && l.ClassSize < 1:
		return errors.New("class_share needs a class_size")
	}
	for _, e := range p.Events {
		switch {
		case !slices.Contains([]Action{Join, Crash, Roll, Pause, Corrupt, KillHolders}, e.Do):
			return fmt.Errorf("unknown action %q", e.Do)
		case !slices.Contains([]Disk{Kept, Empty, Old}, e.Disk):
			return fmt.Errorf("unknown disk %q", e.Disk)
		case e.At < 0 || e.At >= p.Length:
			return fmt.Errorf("%s is outside its phase", e.Do)
		case (e.Count > 0) == (e.Share > 0) || !shares(e.Share):
			return fmt.Errorf("%s needs either a count or a share", e.Do)
		case e.Do == KillHolders && (e.Count == 0 || l.Puts == 0):
			return errors.New("kill_holders needs a count, and puts")
		case e.For <= 0 && (e.Do == Pause || e.Do == Roll || e.Disk != Kept || e.NewAddress):
			return fmt.Errorf("this %s needs for_s", e.Do)
		}
	}
	return nil
}

func shares(all ...float64) bool { return slices.Min(all) >= 0 && slices.Max(all) <= 1 }
