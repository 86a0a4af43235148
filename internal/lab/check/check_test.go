package check

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"encoding/xml"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"driftwood/internal/lab/record"
	"driftwood/internal/lab/scenario"
)

const (
	s  = time.Second
	ms = time.Millisecond
)

const script = `{"name": "story", "seed": 1,
	"fleet": {"nodes": 4, "campuses": 2, "survey_s": 1}, "blobs": {"small_bytes": 100, "large_bytes": 1000},
	"phases": [
		{"name": "fill", "seconds": 10, "load": {"puts_per_node_s": 0.05}, "expect": {"puts_acked_percent": 55}},
		{"name": "load", "seconds": 100, "events": [{"at_s": 1, "do": "pause", "count": 1, "for_s": 1}],
		 "expect": {"gets_in_time_percent": 99, "absent_not_found_percent": 99, "lookups_right_percent": 99,
		            "mean_hops": 3, "ring_within_rounds": 40, "maintenance_bytes_s": 5000}},
		{"name": "end", "seconds": 10, "expect": {"read_back_by_hosts": 1, "min_copies": 3}}]}`

// The four nodes in ring order. Node i is number i/2 on host i%2.
var ids = [4]record.ID{0x2 << 60, 0x6 << 60, 0xa << 60, 0xe << 60}

// A story is the records of a sound run on two hosts, for a test to spoil.
type story struct {
	header record.Header
	hosts  [][]record.Entry
	marks  []record.Mark
}

func (y *story) add(host int, entries ...record.Entry) {
	y.hosts[host] = append(y.hosts[host], entries...)
}

// node adds an entry about node i.
func (y *story) node(i int, e record.Entry) {
	e.Node = i / 2
	y.add(i%2, e)
}

func (y *story) follows(i int, at time.Duration, successor int) {
	y.node(i, record.Entry{Kind: record.Status, At: at, N: 1000, IDs: [3]record.ID{ids[successor]}})
}

// first returns a host's first entry of a kind.
func (y *story) first(host int, kind record.Kind) *record.Entry {
	return &y.hosts[host][slices.IndexFunc(y.hosts[host], func(e record.Entry) bool { return e.Kind == kind })]
}

func (y *story) drop(host int, kind record.Kind) {
	y.hosts[host] = slices.DeleteFunc(y.hosts[host], func(e record.Entry) bool { return e.Kind == kind })
}

// gets adds five gets on host 1 for blob 0, which host 0 had acknowledged at 1.1 s.
func (y *story) gets(e record.Entry) {
	e.Kind = record.Get
	y.add(1, e, e, e, e, e)
}

func (y *story) mark(what string, at, length time.Duration, hosts ...int) {
	y.marks = append(y.marks, record.Mark{What: what, At: y.header.Start.Add(at), For: length, Hosts: hosts})
}

func (y *story) owner(b scenario.Blob) int {
	key := y.header.Scenario.Key(b)
	i, _ := slices.BinarySearch(ids[:], record.ID(binary.BigEndian.Uint64(key[:])))
	return i % len(ids)
}

func soundStory(t *testing.T) *story {
	sc, err := scenario.Parse([]byte(script))
	if err != nil {
		t.Fatal(err)
	}
	y := &story{header: record.Header{Scenario: sc, Start: time.Unix(1e9, 0), Hosts: 2}, hosts: make([][]record.Entry, 2)}
	for i, id := range ids {
		y.node(i, record.Entry{Kind: record.Started})
		y.node(i, record.Entry{Kind: record.Identity, IDs: [3]record.ID{id}})
		y.node(i, record.Entry{Kind: record.Ready, At: 500 * ms})
		y.follows(i, s, (i+1)%4)
		y.node(i, record.Entry{Kind: record.Upkeep, At: 110 * s, Wait: 100 * s, N: 499_000})
	}
	y.node(0, record.Entry{Kind: record.Fault, At: 11 * s, N: 1})
	y.node(3, record.Entry{Kind: record.Frozen, At: 11 * s})
	y.node(3, record.Entry{Kind: record.Woken, At: 12 * s})
	y.node(3, record.Entry{Kind: record.Ready, At: 12 * s})
	for b := range scenario.Blob(2) {
		y.add(int(b), record.Entry{Kind: record.Put, At: s, Wait: 100 * ms, Blob: b, N: 3, IDs: [3]record.ID(ids[:3])},
			record.Entry{Kind: record.Probe, At: 2 * s, Blob: b},
			record.Entry{Kind: record.ReadBack, At: 111 * s, Blob: 1 - b},
			record.Entry{Kind: record.Copies, At: 110 * s, Blob: b, N: 2},
			record.Entry{Kind: record.Copies, At: 110 * s, Blob: 1 - b, N: 1})
	}
	for i := range 200 {
		y.add(i%2, record.Entry{Kind: record.Get, At: 20 * s, Wait: time.Duration(i+1) * 10 * ms, N: 2})
	}
	for range 100 { // the fewest that show 99%
		y.add(0, record.Entry{Kind: record.Get, At: 20 * s, Blob: -5, Outcome: record.NotFound},
			record.Entry{Kind: record.Lookup, At: 30 * s, Blob: -7, N: 3, IDs: [3]record.ID{ids[y.owner(-7)]}})
	}
	y.add(0, record.Entry{Kind: record.Finished, At: 120 * s})
	y.add(1, record.Entry{Kind: record.Finished, At: 120 * s})
	return y
}

func (y *story) judge(t *testing.T, digest bool) *Report {
	run := &Run{marks: y.marks}
	for host, entries := range y.hosts {
		y.header.Host = host
		var file bytes.Buffer
		err := record.Write(&file, y.header, entries)
		if whole := bytes.NewReader(bytes.Clone(file.Bytes())); digest && err == nil {
			file.Reset()
			err = Digest(&file, whole)
		}
		if err == nil {
			err = run.Add(&file)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return run.Judge(100 * ms)
}

// crowdCosts has ten newcomers join through a node that spends so much in 100 s.
func (y *story) crowdCosts(bytes int64) {
	load := &y.header.Scenario.Phases[1]
	load.Events = append(load.Events, scenario.Event{At: 20, Do: scenario.Join, Count: 10, For: 10})
	y.add(0, record.Entry{Kind: record.Fault, At: 30 * s, Node: 1, N: 10})
	e := y.first(1, record.Upkeep)
	e.N, e.Flags = bytes, record.Named
}

func (y *story) missesWithCopyAt(holder int, at time.Duration) {
	want := &y.header.Scenario.Phases[1].Expect
	want.GetsInTime, want.GetsInReach = 0, 99
	y.node(holder, record.Entry{Kind: record.Holds, At: s})
	y.gets(record.Entry{At: at, Outcome: record.RetryLater})
}

// sendsIn15s adds a calm of 100 datagrams a second, and a burst before it.
func (y *story) sendsIn15s(datagrams, repaired record.ID) {
	sc := y.header.Scenario
	sc.Phases[1].Expect.Datagrams = 2
	sc.Phases = append(sc.Phases, scenario.Phase{Name: scenario.Calm, Length: 20})
	y.add(0, record.Entry{Kind: record.Beat, At: 140 * s, Wait: 20 * s, IDs: [3]record.ID{1: 2000}},
		record.Entry{Kind: record.Beat, At: 45 * s, Wait: 15 * s, IDs: [3]record.ID{1: datagrams}},
		record.Entry{Kind: record.Upkeep, At: 45 * s, Wait: 15 * s, IDs: [3]record.ID{repaired}})
}

// overloads fills the last ten seconds, in which the best phase would have served twenty gets.
func (y *story) overloads(served, refused int) {
	y.header.Scenario.Phases[2].Expect.ShareOfBest = 80
	for i := range served + refused {
		e := record.Entry{Kind: record.Get, At: 115 * s}
		if i >= served {
			e.Outcome = record.RetryLater
		}
		y.add(1, e)
	}
}

// crosses has both hosts read a blob on one campus, which takes in so many times its size.
func (y *story) crosses(times float64) {
	y.header.Scenario.Phases[1].Expect.Crossings = 1.2
	for host := range y.hosts {
		y.add(host, record.Entry{Kind: record.Opened, At: 20 * s})
	}
	size, _ := y.header.Scenario.Size(0)
	y.first(0, record.Upkeep).IDs[1] = record.ID(times * float64(size))
}

func (y *story) firstReadsTake(wait time.Duration) {
	y.header.Scenario.Phases[1].Expect.FirstReadsP99 = 250
	for range 20 {
		y.gets(record.Entry{At: 20 * s, Wait: wait, Flags: record.First})
	}
}

// Each case spoils the story in one way, and names exactly what must be found broken.
var cases = []struct {
	name   string
	spoil  func(*story)
	broken string
}{
	{"sound", func(*story) {}, ""},
	{"wrong bytes, even at a node that was hit", func(y *story) {
		y.gets(record.Entry{At: 5 * s, Outcome: record.WrongBytes, Flags: record.Touched | record.Interrupted})
	}, RightBytes},
	{"404 after another host's acknowledgement", func(y *story) { y.gets(record.Entry{At: 1201 * ms, Outcome: record.NotFound}) }, NoFalseNotFound},
	{"404 just after the same host's", func(y *story) { y.gets(record.Entry{At: 1102 * ms, Blob: 1, Outcome: record.NotFound}) }, NoFalseNotFound},
	{"404 that was due before it but sent after", func(y *story) {
		y.gets(record.Entry{At: s, Lag: s, Wait: s, Outcome: record.NotFound})
	}, NoFalseNotFound},
	{"404 from a node that woke", func(y *story) {
		y.gets(record.Entry{At: 5 * s, Wait: 20 * s, Outcome: record.NotFound, Flags: record.Touched | record.Interrupted})
	}, NoFalseNotFound},
	{"404 within the clocks' skew", func(y *story) { y.gets(record.Entry{At: 1150 * ms, Outcome: record.NotFound}) }, ""},
	{"404 that raced the put", func(y *story) { y.gets(record.Entry{At: s, Wait: s, Outcome: record.NotFound}) }, ""},
	{"404 for a blob never acknowledged", func(y *story) { y.gets(record.Entry{At: 20 * s, Blob: 9, Outcome: record.NotFound}) }, ""},

	{"two holders", func(y *story) { y.first(0, record.Put).N = 2 }, ThreeCopies},
	{"a holder without the blob", func(y *story) { y.first(0, record.Probe).Outcome = record.NotFound }, ThreeCopies},
	{"a holder whose disk was corrupted", func(y *story) {
		y.first(0, record.Probe).Outcome = record.NotFound
		y.node(0, record.Entry{Kind: record.Wiped, At: 1500 * ms})
	}, ""},
	{"a lost blob", func(y *story) { y.first(0, record.ReadBack).Outcome = record.RetryLater }, NothingLost + " (end)"},
	{"a blob never read back", func(y *story) { y.drop(0, record.ReadBack) }, NothingLost + " (end)"},
	{"a loss beyond two crashes, with a holder left", func(y *story) {
		y.header.Scenario.Phases[2].Expect.BeyondTwoCrashes = true
		y.first(0, record.ReadBack).Outcome = record.RetryLater
		y.node(0, record.Entry{Kind: record.Wiped, At: 50 * s})
		y.node(1, record.Entry{Kind: record.Wiped, At: 50 * s})
	}, NothingLost + " (end)"},
	{"too few copies", func(y *story) { y.first(0, record.Copies).N = 1 }, Repaired + " (end)"},

	{"a malformed answer", func(y *story) { y.gets(record.Entry{At: 5 * s, Outcome: record.Malformed}) }, Contract},
	{"no answer", func(y *story) { y.gets(record.Entry{At: 5 * s, Outcome: record.Silence}) }, Contract},
	{"no answer from a killed node", func(y *story) { y.gets(record.Entry{At: 5 * s, Outcome: record.Silence, Flags: record.Touched}) }, ""},
	{"an answer after twelve seconds", func(y *story) { y.first(0, record.Put).Wait = 12 * s }, Contract},
	{"an exit", func(y *story) { y.node(2, record.Entry{Kind: record.Exited, At: 115 * s}) }, Contract},
	{"long rounds", func(y *story) { y.first(0, record.Status).N = 2001 }, Contract},

	{"late gets", func(y *story) { y.gets(record.Entry{At: 20 * s, Wait: 2001 * ms}) }, GetsInTime + " (load)"},
	{"503s", func(y *story) { y.gets(record.Entry{At: 20 * s, Outcome: record.RetryLater}) }, GetsInTime + " (load)"},
	{"gets that the lab could not send", func(y *story) { y.gets(record.Entry{At: 20 * s, Outcome: record.Unsent}) }, GetsInTime + " (load)"},
	{"gets that were late before their node was hit", func(y *story) {
		y.gets(record.Entry{At: 20 * s, Outcome: record.Silence, Flags: record.Touched})
	}, GetsInTime + " (load)"},
	{"gets on a paused host", func(y *story) {
		y.gets(record.Entry{At: 20 * s, Wait: 15 * s})
		y.mark(record.MarkPause, 20*s, 15*s, 1)
	}, ""},
	{"gets while another host was paused", func(y *story) {
		y.gets(record.Entry{At: 20 * s, Wait: 5 * s})
		y.mark(record.MarkPause, 20*s, 5*s, 0)
	}, GetsInTime + " (load)"},
	{"a put taken at the second try", func(y *story) {
		y.first(0, record.Put).Flags = record.Again
		y.add(0, record.Entry{Kind: record.Put, Outcome: record.RetryLater})
	}, PutsTaken + " (fill)"},
	{"doubt about absent keys", func(y *story) { y.gets(record.Entry{At: 20 * s, Blob: -1, Outcome: record.RetryLater}) }, AbsentNotFound + " (load)"},
	{"an owner passed over", func(y *story) {
		passedOver := *y.first(0, record.Lookup)
		passedOver.IDs[0] = ids[(y.owner(-7)+1)%4]
		y.add(0, passedOver, passedOver)
	}, RightOwners + " (load)"},
	{"many hops", func(y *story) { y.first(0, record.Lookup).N = 4 }, FewHops + " (load)"},
	{"nothing to measure", func(y *story) { y.drop(0, record.Lookup) }, RightOwners + " (load), " + FewHops + " (load)"},
	{"every lookup right, of too few", func(y *story) { y.first(0, record.Lookup).At = 5 * s }, RightOwners + " (load)"},
	{"every get in reach in time, but most out of reach", func(y *story) {
		for range 130 {
			y.missesWithCopyAt(3, 11*s)
		}
	}, GetsInReach + " (load)"},
	{"one busy node", func(y *story) { y.first(1, record.Upkeep).N = 501_000 }, Maintenance + " (load)"},
	{"one busy minute in a phase that is quiet on the whole", func(y *story) {
		y.drop(1, record.Upkeep)
		for at := 20 * s; at <= 110*s; at += 10 * s {
			y.node(1, record.Entry{Kind: record.Upkeep, At: at, Wait: 10 * s, N: map[bool]int64{true: 301_000}[at == 50*s]})
		}
	}, Maintenance + " (load)"},
	{"a crowd's address within its allowance", func(y *story) { y.crowdCosts(499_000 + 32_000) }, ""},
	{"a crowd's address beyond its allowance", func(y *story) { y.crowdCosts(501_000 + 32_000) }, Maintenance + " (load)"},
	{"misses with a copy in reach", func(y *story) { y.missesWithCopyAt(3, 30*s) }, GetsInReach + " (load)"},
	{"misses while the only copy's node was frozen", func(y *story) { y.missesWithCopyAt(3, 11*s) }, ""},
	{"misses with no known copy", func(y *story) { y.missesWithCopyAt(3, 11*s); y.drop(1, record.Holds) }, GetsInReach + " (load)"},
	{"misses with the only copy across a cut", func(y *story) {
		y.missesWithCopyAt(0, 30*s)
		y.mark(record.MarkCut, 20*s, 30*s, 0)
	}, OwnRings},
	{"misses with a copy on their own side of a cut", func(y *story) {
		y.missesWithCopyAt(1, 30*s)
		y.mark(record.MarkCut, 20*s, 30*s, 0)
	}, OwnRings + ", " + GetsInReach + " (load)"},
	{"twice the calm's datagrams", func(y *story) { y.sendsIn15s(2990, 0) }, ""},
	{"more than twice the calm's datagrams", func(y *story) { y.sendsIn15s(3010, 0) }, FewDatagrams + " (load)"},
	{"more than twice, but for repair's bodies", func(y *story) { y.sendsIn15s(3010, 10) }, ""},
	{"most of the best under overload", func(y *story) { y.overloads(17, 24) }, ""},
	{"too little of the best under overload", func(y *story) { y.overloads(15, 26) }, Overloaded + " (end)"},
	{"an overload that is none", func(y *story) { y.overloads(17, 20) }, Overloaded + " (end)"},
	{"no meter", func(y *story) { y.first(1, record.Upkeep).Outcome = record.Malformed }, Maintenance + " (load)"},

	{"two rings", func(y *story) { y.follows(1, 5*s, 0); y.follows(3, 5*s, 2) }, OneRing + " (load)"},
	{"one ring in 39 rounds", func(y *story) { y.follows(1, 5*s, 0); y.follows(1, 51*s, 2) }, ""},
	{"one ring in 41 rounds", func(y *story) { y.follows(1, 5*s, 0); y.follows(1, 53*s, 2) }, OneRing + " (load)"},
	{"one ring 11 rounds after a cut", func(y *story) {
		y.follows(1, 5*s, 0)
		y.follows(1, 71*s, 2)
		y.mark(record.MarkCut, 5*s, 55*s)
	}, ""},
	{"a split that ends too soon", func(y *story) { y.mark(record.MarkCut, 20*s, 30*s, 0) }, OwnRings},
	{"a split into two rings", func(y *story) {
		for i := range ids {
			y.follows(i, 30*s, (i+2)%4)
			y.follows(i, 60*s, (i+1)%4)
		}
		y.mark(record.MarkCut, 20*s, 30*s, 0)
	}, ""},
	{"a ring that falls apart", func(y *story) { y.follows(1, 90*s, 0) }, OneRing + " (load)"},
	{"a dead successor", func(y *story) { y.node(2, record.Entry{Kind: record.Killed, At: 40 * s}) }, OneRing + " (load)"},
	{"a node that never joins", func(y *story) { y.node(4, record.Entry{Kind: record.Started, At: 40 * s}) }, OneRing + " (load)"},

	{"a blob that crosses once, though two hosts of its campus read it", func(y *story) { y.crosses(1.1) }, ""},
	{"a blob that crosses for each of them", func(y *story) { y.crosses(2) }, FewCrossings + " (load)"},
	{"crossings that no node counts", func(y *story) { y.crosses(0) }, FewCrossings + " (load)"},
	{"quick first reads", func(y *story) { y.firstReadsTake(200 * ms) }, ""},
	{"slow first reads", func(y *story) { y.firstReadsTake(260 * ms) }, QuickFirstReads + " (load)"},

	{"a fault that never came", func(y *story) { y.drop(0, record.Fault) }, WholeRun},
	{"a host that never finished", func(y *story) { y.drop(1, record.Finished) }, WholeRun},
	{"a host that was destroyed", func(y *story) { y.drop(1, record.Finished); y.mark(record.MarkDestroy, 115*s, 0, 1) }, ""},
	{"a missing host", func(y *story) { y.header.Hosts = 3 }, WholeRun},
}

func TestEachViolationIsCaughtInRecordsAndInDigests(t *testing.T) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			y := soundStory(t)
			c.spoil(y)
			for _, digest := range []bool{false, true} {
				if report := y.judge(t, digest); strings.Join(report.Broken(), ", ") != c.broken {
					t.Errorf("digest %v: want %q broken:\n%s", digest, c.broken, report)
				}
			}
		})
	}
}

func TestAHolderMustHaveRun(t *testing.T) {
	y := soundStory(t)
	y.first(0, record.Put).IDs[2] = 12345
	if got := y.judge(t, false).Broken(); !slices.Equal(got, []string{ThreeCopies}) {
		t.Errorf("an invented holder broke %v", got)
	}
	y = soundStory(t)
	y.node(2, record.Entry{Kind: record.Killed, At: 112 * s})
	y.add(0, record.Entry{Kind: record.Put, At: 115 * s, Blob: 2, N: 3, IDs: [3]record.ID(ids[:3])})
	if got := y.judge(t, false).Broken(); !slices.Equal(got, []string{ThreeCopies}) {
		t.Errorf("a dead holder broke %v", got)
	}
}

func TestALossIsExcusedOnlyIfAdmittedAndShown(t *testing.T) {
	y := soundStory(t)
	y.first(0, record.ReadBack).Outcome = record.RetryLater
	for i := range 3 {
		y.node(i, record.Entry{Kind: record.Wiped, At: 50 * s})
	}
	if len(y.judge(t, false).Broken()) == 0 {
		t.Error("excused, though the scenario does not admit it")
	}
	y.header.Scenario.Phases[2].Expect.BeyondTwoCrashes = true
	if report := y.judge(t, false); len(report.Broken()) > 0 || !strings.Contains(report.String(), "1 LOST") {
		t.Errorf("want it excused and reported:\n%s", report)
	}
	if len(y.judge(t, true).Broken()) == 0 {
		t.Error("excused by a digest, which names no holders")
	}
}

func TestAPowerCutIsInferredAndExcusesNoWrongAnswer(t *testing.T) {
	y := soundStory(t)
	for host, entries := range y.hosts {
		y.hosts[host] = slices.DeleteFunc(slices.Clone(entries), func(e record.Entry) bool { return e.At > 2*s })
		y.add(host, record.Entry{Kind: record.Get, At: 2 * s, Outcome: record.Silence}, record.Entry{Kind: record.Resumed, At: 6 * s})
		for i := host; i < 4; i += 2 {
			y.node(i, record.Entry{Kind: record.Started, At: 6 * s})
			y.node(i, record.Entry{Kind: record.Ready, At: 7 * s})
			y.follows(i, 7*s, (i+1)%4)
		}
		y.add(host, slices.DeleteFunc(entries, func(e record.Entry) bool { return e.At <= 2*s })...)
	}
	if report := y.judge(t, false); len(report.Broken()) > 0 || !strings.Contains(report.String(), "2 had all three holders lose power") {
		t.Errorf("want a pass that shows the cut:\n%s", report)
	}
	y.gets(record.Entry{At: 6500 * ms, Outcome: record.NotFound})
	if got := y.judge(t, true).Broken(); !slices.Equal(got, []string{NoFalseNotFound}) {
		t.Errorf("a 404 on waking broke %v", got)
	}
}

func TestWaitsAreRoundedUpAndAMissIsInfinite(t *testing.T) {
	y := soundStory(t) // 200 gets of 10 ms, 20 ms, ... 2 s
	y.gets(record.Entry{At: 20 * s, Outcome: record.RetryLater})
	gets := y.judge(t, true).Phases[1].Gets
	if median := gets.Quantile(0.5); median < 1030*ms || median > 1125*ms {
		t.Errorf("median %v, want 1.03 s and up to 9%% more", median)
	}
	if gets.Quantile(0.99) != forever || gets.Within(record.Deadline) != (Share{200, 205}) {
		t.Errorf("p99 %v; in time %v", gets.Quantile(0.99), gets.Within(record.Deadline))
	}
}

func TestThePlotAndTheJSONAreWellFormed(t *testing.T) {
	y := soundStory(t)
	y.mark("<cut>", 20*s, s)
	y.gets(record.Entry{At: 20 * s, Outcome: record.RetryLater})
	report := y.judge(t, false)
	if _, err := json.Marshal(report); err != nil {
		t.Error(err)
	}
	svg := report.SVG()
	if strings.Contains(svg, "NaN") || !strings.Contains(svg, ">pause<") || !strings.Contains(svg, "&lt;cut") {
		t.Errorf("want the faults marked:\n%s", svg)
	}
	for d := xml.NewDecoder(strings.NewReader(svg)); ; {
		if _, err := d.Token(); err == io.EOF {
			return
		} else if err != nil {
			t.Fatal(err)
		}
	}
}

func TestABoundedFillSaysWhatItHeldBack(t *testing.T) {
	y := soundStory(t)
	y.header.Scenario.Phases[0].Load = scenario.Load{Puts: 0.1, PutsInFlight: 1} // four are due, 2.5 s apart
	run := new(Run)
	for host, entries := range y.hosts {
		var file bytes.Buffer
		y.header.Host = host
		if err := errors.Join(record.Write(&file, y.header, entries), run.Add(&file)); err != nil {
			t.Fatal(err)
		}
	}
	if fill := run.Judge(0).Phases[0]; fill.PutsHeldBack != 1 || fill.PutsForgone != 2 {
		t.Errorf("%d held back and %d never made, want 1 and 2", fill.PutsHeldBack, fill.PutsForgone)
	}
}
