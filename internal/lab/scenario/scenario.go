// Package scenario describes a run of the lab: the fleet, its data, and the
// phases of load and faults with what each must show.
//
// Everything that two hosts must agree on (who runs which node, which blob is
// put when, what its bytes are) is a pure function of the scenario, so hosts
// never talk to each other.
package scenario

import "time"

// Seconds is a time as scenario files write it.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// A Scenario is one file. A field that is left out is zero.
type Scenario struct {
	Name   string  `json:"name"`
	Why    string  `json:"why"`
	Seed   uint64  `json:"seed"`
	Fleet  Fleet   `json:"fleet"`
	Blobs  Blobs   `json:"blobs"`
	Phases []Phase `json:"phases"`
}

// Fleet is the nodes that a run starts with, on all hosts together.
type Fleet struct {
	Nodes              int     `json:"nodes"`
	Campuses           int     `json:"campuses"`
	LargestCampusShare float64 `json:"largest_campus_share"` // campus 0's; zero makes all equal
	AlwaysOnShare      float64 `json:"always_on_share"`
	Boot               Seconds `json:"boot_s"`   // the first starts are spread over this long
	Survey             Seconds `json:"survey_s"` // between two looks at each node's status
	// Evening is when the labs of every second campus, which are told their hours, begin to close. With zero, none does.
	Evening Seconds `json:"evening_s"`
}

// Blobs is the mix of sizes. Each size is uniform from half to one and a half
// times its class's mean.
type Blobs struct {
	SmallBytes int     `json:"small_bytes"`
	LargeBytes int     `json:"large_bytes"`
	LargeShare float64 `json:"large_share"`
}

// A Phase lasts a fixed time, whatever the nodes do, which keeps hosts in step.
type Phase struct {
	Name   string  `json:"name"`
	Length Seconds `json:"seconds"`
	Load   Load    `json:"load"`
	Churn  Churn   `json:"churn"`
	Events []Event `json:"events"`
	Expect Expect  `json:"expect"`
}

// Load is open-loop, but for PutsInFlight. Rates are for each node of the fleet as it started.
type Load struct {
	Gets        float64 `json:"gets_per_node_s"`
	Puts        float64 `json:"puts_per_node_s"`
	Lookups     float64 `json:"lookups_per_node_s"`
	Zipf        float64 `json:"zipf"`         // 0 is uniform; earlier blobs are more popular
	AbsentShare float64 `json:"absent_share"` // gets for keys that nobody puts
	RecentShare float64 `json:"recent_share"` // gets that race the latest puts
	ClassShare  float64 `json:"class_share"`  // gets of classes, whose readers are on one campus and open the same blob
	ClassSize   int     `json:"class_size"`   // reads in one Lesson, on average
	// PutsInFlight makes Puts a ceiling, for a fill that takes what the machines can give. A put
	// waits for its turn, and those that have had none when the phase ends are never made.
	PutsInFlight float64 `json:"puts_in_flight_per_node"`
}

// Churn removes nodes silently. Those that neither sleep nor restart are gone
// for good, and an empty newcomer takes each one's place.
type Churn struct {
	PercentPerMin float64    `json:"percent_per_min"`
	SleepShare    float64    `json:"sleep_share"`
	RestartShare  float64    `json:"restart_share"`
	Away          [2]Seconds `json:"away_s"`
	SpareAlwaysOn bool       `json:"spare_always_on"`
}

// An Action is what an event does.
type Action string

// The actions.
const (
	Join        Action = "join"         // a crowd arrives over For, all through the same three members
	Crash       Action = "crash"        // killed; back after For, or never if that is zero
	Roll        Action = "roll"         // killed in turn, one every For, and each back after half of that
	Pause       Action = "pause"        // frozen for For
	Corrupt     Action = "corrupt"      // bytes flip under the data folder
	KillHolders Action = "kill_holders" // Count holders of the next acknowledged blob die for good
)

// A Disk is what a crashed node comes back with.
type Disk string

// The disks.
const (
	Kept  Disk = ""
	Empty Disk = "empty"
	Old   Disk = "old" // as it was when the phase began
)

// An Event is one fault. Its victims are Count nodes or a Share of the running
// ones, of one campus if it names one, and only of the always-on if it says so.
type Event struct {
	At         Seconds `json:"at_s"`
	Do         Action  `json:"do"`
	Count      int     `json:"count"`
	Share      float64 `json:"share"`
	Campus     *int    `json:"campus"`
	AlwaysOn   bool    `json:"always_on"`
	Closing    bool    `json:"closing"` // only the labs that close in the Evening
	For        Seconds `json:"for_s"`
	Disk       Disk    `json:"disk"`
	NewAddress bool    `json:"new_address"`
	Reboot     bool    `json:"reboot"` // the whole machine goes down, as it does for any other Disk than Kept
}

// Expect holds a phase's limits; zero is not judged. Wrong answers need no
// entry, for they are judged always.
type Expect struct {
	GetsInTime     float64 `json:"gets_in_time_percent"`
	PutsAcked      float64 `json:"puts_acked_percent"`
	AbsentNotFound float64 `json:"absent_not_found_percent"`
	LookupsRight   float64 `json:"lookups_right_percent"`
	MeanHops       float64 `json:"mean_hops"`
	RingRounds     int     `json:"ring_within_rounds"`
	Maintenance    float64 `json:"maintenance_bytes_s"` // of any node, in any minute that ends in the phase
	HostCPU        float64 `json:"host_cpu_percent"`    // the hosts' mean, at most
	FirstReadsP99  float64 `json:"first_reads_p99_ms"`
	// Crossings bounds all bytes that enter campuses, as a multiple of the large blobs that are first read there.
	Crossings float64 `json:"crossings"`
	// GetsInReach is GetsInTime without the misses for which no copy was in reach.
	GetsInReach float64 `json:"gets_in_reach_percent"`
	// Datagrams bounds those of any 15 s, without repair's bodies, as a multiple of the phase named Calm's.
	Datagrams float64 `json:"datagrams_times_calm"`
	// ShareOfBest is for a phase that offers at least twice the gets a second that the run's best phase served in
	// time. It must serve this much of that best.
	ShareOfBest float64 `json:"share_of_best_percent"`
	// ReadBack has that many hosts each read every earlier blob. Two or more
	// keep the proof whole when a host is destroyed.
	ReadBack int `json:"read_back_by_hosts"`
	// MinCopies counts the durable copies of a sample of blobs.
	MinCopies int `json:"min_copies"`
	// BeyondTwoCrashes admits that the run destroys more at once than is
	// promised: a blob may be lost if all its acknowledged holders were.
	BeyondTwoCrashes bool `json:"beyond_two_crashes"`
}

// Calm is the name of the phase against which others' datagrams are measured.
const Calm = "calm"

// Span returns when phase i begins and ends, counted from the run's start.
func (s *Scenario) Span(i int) (from, to time.Duration) {
	for _, p := range s.Phases[:i] {
		from += p.Length.Duration()
	}
	return from, from + s.Phases[i].Length.Duration()
}

// End returns the length of the run.
func (s *Scenario) End() time.Duration {
	_, to := s.Span(len(s.Phases) - 1)
	return to
}

// PhaseAt returns the phase that holds t: the first or last for a t outside the run.
func (s *Scenario) PhaseAt(t time.Duration) int {
	for i, p := range s.Phases {
		if t -= p.Length.Duration(); t < 0 {
			return i
		}
	}
	return len(s.Phases) - 1
}

// A Timed event knows its place in the whole run.
type Timed struct {
	Event
	Number     int
	PhaseStart time.Duration
	Due        time.Duration
}

// Events lists the events of all phases.
func (s *Scenario) Events() []Timed {
	var all []Timed
	for i, p := range s.Phases {
		from, _ := s.Span(i)
		for _, e := range p.Events {
			all = append(all, Timed{e, len(all), from, from + e.At.Duration()})
		}
	}
	return all
}
