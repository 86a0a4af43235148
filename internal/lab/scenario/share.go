package scenario

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// A Share is one host's part of a scenario.
type Share struct {
	*Scenario
	Host, Hosts int
}

// Rand returns this host's random stream for one purpose. Streams are apart so
// that what one part of a run draws cannot shift another's schedule.
func (s Share) Rand(purpose string, number int) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, s.Seed, s.Host, " ", purpose, " ", number))))
}

// Part returns this host's part of n things; the parts add up to n. Different
// turns give the remainder to different hosts.
func (s Share) Part(n, turn int) int {
	h := (s.Host + turn) % s.Hosts
	return n*(h+1)/s.Hosts - n*h/s.Hosts
}

// Nodes returns how many nodes this host starts with.
func (s Share) Nodes() int { return s.Part(s.Fleet.Nodes, 0) }

// Rate turns a rate for each node into this host's.
func (s Share) Rate(perNode float64) float64 { return perNode * float64(s.Nodes()) }

// Place returns the campus and kind of this host's i-th first node. Campuses
// are runs of neighbouring hosts, so that a site of machines can be one.
func (s Share) Place(i int) (campus int, alwaysOn bool) {
	f := s.Fleet
	n := f.Nodes*s.Host/s.Hosts + i
	alwaysOn = math.Ceil(float64(n+1)*f.AlwaysOnShare) > math.Ceil(float64(n)*f.AlwaysOnShare)
	largest := int(math.Round(f.LargestCampusShare * float64(f.Nodes)))
	switch {
	case largest == 0:
		return n * f.Campuses / f.Nodes, alwaysOn
	case n < largest || f.Campuses == 1:
		return 0, alwaysOn
	}
	return 1 + (n-largest)*(f.Campuses-1)/(f.Nodes-largest), alwaysOn
}

// ReadBack returns this host's part of the blobs that a phase reads back. Their readers start after
// the host that put them, and are spread evenly round the hosts that have nodes left.
func (s Share) ReadBack(phase int) (blobs []Blob) {
	from, _ := s.Span(phase)
	var manned []int
	for host := range s.Hosts {
		if !(Share{s.Scenario, host, s.Hosts}).desertedAt(from) {
			manned = append(manned, host)
		}
	}
	readers := s.Phases[phase].Expect.ReadBack
	for b, end := Blob(0), s.Due(from); b < end; b++ {
		for k := range min(readers, len(manned)) {
			if manned[(int(b)+1+k*len(manned)/readers)%len(manned)] == s.Host {
				blobs = append(blobs, b)
				break
			}
		}
	}
	return blobs
}

// desertedAt says whether an event has all of this host's nodes down at t, with the whole of their campus.
func (s Share) desertedAt(t time.Duration) bool {
	first, _ := s.Place(0)
	last, _ := s.Place(s.Nodes() - 1)
	return first == last && slices.ContainsFunc(s.Events(), func(e Timed) bool {
		down := e.Due <= t && (e.For == 0 || t < e.Due+e.For.Duration())
		return down && e.Do == Crash && e.Share == 1 && e.Campus != nil && *e.Campus == first
	})
}
