package scenario

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
)

func open(t *testing.T, name string) *Scenario {
	s, err := Open(name)
	if err != nil {
		t.Fatalf("%s: %v", name, err)
	}
	return s
}

func TestEveryBlobIsPutInItsPhaseAndInOrder(t *testing.T) {
	for _, name := range Names() {
		s := open(t, name)
		for i := range s.Phases {
			from, to := s.Span(i)
			for b := s.Due(from); b < s.Due(to); b += 1 + b/100 {
				if at := s.PutTime(i, b); at < from || at > to || s.Due(at) < b || s.Due(at) > b+1 {
					t.Fatalf("%s: blob %d is put at %v, when %d are due", name, b, at, s.Due(at))
				}
			}
		}
	}
}

func TestHostsShareTheFleetAndTheReadingBack(t *testing.T) {
	s := open(t, "consortium")
	const hosts = 253
	campuses, alwaysOn := map[int]int{}, 0
	for h := range hosts {
		share := Share{s, h, hosts}
		for i := range share.Nodes() {
			campus, on := share.Place(i)
			if campuses[campus]++; on {
				alwaysOn++
			}
		}
	}
	if len(campuses) != 40 || campuses[0] != 12000 || alwaysOn != 6000 {
		t.Errorf("%d campuses, the largest of %d; %d always on", len(campuses), campuses[0], alwaysOn)
	}
}

func TestSizesAndPopularityFollowTheScenario(t *testing.T) {
	s := open(t, "faults")
	at, _ := s.Span(2)
	const draws = 100_000
	var large, absent, top, next float64
	r := rand.New(rand.NewPCG(1, 1))
	for i := range Blob(draws) {
		if _, is := s.Size(i); is {
			large++
		}
		switch b := s.Choose(r, at).Blob; {
		case b >= s.Due(at):
			t.Fatalf("blob %d is not due yet", b)
		case b.Absent():
			absent++
		case b < 9:
			top++
		case b < 99:
			next++
		}
	}
	near := func(what string, got, want float64) {
		if math.Abs(got/want-1) > 0.06 {
			t.Errorf("%s: %v, want about %v", what, got, want)
		}
	}
	near("large", large/draws, s.Blobs.LargeShare)
	near("absent", absent/draws, 0.02)
	near("second decade of ranks over the first", next/top, math.Pow(10, 1-0.9))
}

func TestContentDependsOnSeedAndNumberAlone(t *testing.T) {
	a, b := open(t, "smoke"), open(t, "smoke")
	if a.Key(3) != b.Key(3) || a.Key(3) == a.Key(4) || a.Key(-3) == a.Key(-4) {
		t.Error("keys do not follow numbers")
	}
	if b.Seed++; a.Key(3) == b.Key(3) {
		t.Error("another seed gives the same blob")
	}
}

func TestMistakesAreRejected(t *testing.T) {
	text, _ := builtin.ReadFile("builtin/faults.json")
	for right, wrong := range map[string]string{
		"min_copies": "min_copys", `"pause"`: `"nap"`, `"old"`: `"new"`, `"at_s": 75`: `"at_s": 90`, `"share": 0.5`: `"share": 0`,
	} {
		if _, err := Parse([]byte(strings.Replace(string(text), right, wrong, 1))); err == nil {
			t.Errorf("accepted %s", wrong)
		}
	}
}

func FuzzParse(f *testing.F) {
	text, _ := builtin.ReadFile("builtin/smoke.json")
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		if s, err := Parse(text); err == nil {
			if size, _ := s.Size(s.Due(s.End())); size < stampBytes || size > 64<<20 {
				t.Errorf("a blob of %d bytes", size)
			}
		}
	})
}

func TestHostsWithNodesShareTheWholeReadBack(t *testing.T) {
	s, err := Parse([]byte(`{"fleet": {"nodes": 100, "campuses": 5, "survey_s": 1}, "blobs": {"small_bytes": 100, "large_bytes": 100},
		"phases": [{"seconds": 10, "load": {"puts_per_node_s": 0.1}},
			{"seconds": 10, "events": [{"at_s": 5, "do": "crash", "campus": 0, "share": 1}], "expect": {"read_back_by_hosts": 3}},
			{"seconds": 10, "expect": {"read_back_by_hosts": 3}}]}`))
	if err != nil {
		t.Fatal(err)
	}
	const hosts, before, after = 10, 1, 2
	for _, phase := range []int{before, after} {
		readers := map[Blob]int{}
		for h := range hosts {
			for _, b := range (Share{s, h, hosts}).ReadBack(phase) {
				if readers[b]++; phase == before && int(b)%hosts == h || phase == after && h < 2 {
					t.Errorf("in phase %d, host %d reads back blob %d", phase, h, b)
				}
			}
		}
		for b := range s.Due(s.End()) {
			if readers[b] != 3 {
				t.Errorf("in phase %d, blob %d has %d readers", phase, b, readers[b])
			}
		}
	}
}
