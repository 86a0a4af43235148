// Package trial measures fleets of whole nodes in set situations, where package storm draws them by lot.
// Every answer is still judged for safety by package whole, but not for being in time.
package trial

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/placement"
)

// Config sizes a trial.
type Config struct {
	Nodes    int
	AlwaysOn float64 // share of the nodes
	Blobs    int     // put before the trial begins
	Crowd    float64 // how many newcomers a crowd has, as a share of the nodes
	Lost     float64 // share of the datagrams; zero is 1%
	// Campuses is how many there are, from LeastCampuses to MostCampuses. Zero gives one to every fifteen nodes.
	Campuses int
	// Copies, unless it is zero, takes the place of Blobs: each keeper then starts with about so many copies of 2 MB.
	// Without it the stores are nearly empty, and a repair or a vouch costs far less than it would.
	Copies int
	Seed   uint64
}

// LeastCampuses is one for each site, and MostCampuses as many as the consortium has.
const LeastCampuses, MostCampuses = sites, campuses

// A Trial is a situation, and what must hold in it.
type Trial struct {
	Name, About string
	play        func(*fleet)
}

// All lists the trials.
var All = []Trial{
	{"half", "half of the nodes vanish for good, and the operator writes them off", (*fleet).half},
	{"busy-split", "under many puts: a split, and as it heals a sixth of the nodes are lost and written off", (*fleet).busySplit},
	{"hostile", "a tenth of the readers and one keeper in fifty lie, drip, forge, flood and misroute", (*fleet).hostile},
	{"upkeep", "maintenance traffic while 4% of the nodes are replaced each minute", (*fleet).upkeep},
	{"quiet", "maintenance traffic with a trickle of puts, while nobody comes or goes", (*fleet).quiet},
	{"boot", "maintenance traffic after the whole fleet has started within three seconds", (*fleet).boot},
	{"rush", "thousands of keepers start within half a minute: puts and 404s within a minute of the last", (*fleet).rush},
	{"first-day", "the same where nine in ten are laptops, and 667 nodes start each second", (*fleet).firstDay},
	{"drafted", "the same where half of the laptops keep for ten seconds, and resign again", (*fleet).drafted},
	{"roll-out", "the same where a pilot of twelve labs has blobs already, and its founder is gone", (*fleet).rollOut},
	{"consortium", "maintenance traffic through churn, a crowd of newcomers, a lost site, a split and its heal", (*fleet).consortium},
	{"full-stores", "maintenance traffic with --blobs already on the disks, as lab machines reboot and are replaced", (*fleet).fullStores},
	{"full-index", "with the key records of --blobs blobs: a lab machine misses a night's, and another is replaced", (*fleet).fullIndex},
	{"days", "with the key records of --blobs blobs: half of the labs close at one instant, open, and close again", (*fleet).days},
	{"crowd", "cold gets under churn, and then everybody wants one blob", (*fleet).crowd},
	{"searches", "maintenance traffic and gets under churn, while all search the catalogue", (*fleet).searches},
	{"hall", "half of the nodes, on one campus, open one fresh blob within a second; its home is sound, is killed, or lies", (*fleet).hall},
	{"first-reads", "first reads against their floor, half of them new to their campus; a class's crossings; the price of a small get", (*fleet).firstReads},
	{"busy-hosts", "with processors 70% busy in the calm: a crowd, a lost fifth, its return, a split and its heal", (*fleet).busyHosts},
	{"floods", "with processors 70% busy in the calm: four times the gets, and then as many puts as gets", (*fleet).floods},
	{"busy-uplinks", "the same, with the campuses' uplinks 70% busy in their place", (*fleet).busyUplinks},
	{"ample-hosts", "the same with no limit, which shows what the failures themselves ask for", (*fleet).ampleHosts},
	{"prices", "the datagrams and the work of a get, of a 404, and of a get whose holders are cut off", (*fleet).prices},
	{"refusals", "the same for a get, a put, and a put that no quorum is left to record", (*fleet).refusals},
	{"lab-restart", "under load, every lab's process restarts at once: puts are back in 30 s, and 404s in five minutes", (*fleet).labRestart},
	{"lab-reboot", "the same when the machines reboot, and the operator vouches once", (*fleet).labReboot},
	{"shocks", "with no clients, so that all on the wire counts: a crowd, a lost fifth, a split, a reboot of every lab", (*fleet).shocks},
	{"three-addresses", "a crowd that has all been given the same three addresses", (*fleet).threeAddresses},
	{"health", "what the fleet says of itself, against its disks: in the calm, with a campus off, and with a blob's holders wiped", (*fleet).health},
	{"outages", "whether a thousand sets of machines can be stopped, against the disks; then a reboot of each campus as soon as it is allowed", (*fleet).outages},
	{"young", "a network of laptops only grows from its founder, and churns", (*fleet).young},
}

const (
	campuses      = 40
	usualBlobSize = 2_000_000
	// inTime is the wait that promise T1 allows a get.
	inTime = 2 * time.Second
	// mostWatched is the largest fleet whose repair is judged, since that samples every path.
	mostWatched = 300
	// lastAnswer is when every call must have been answered.
	lastAnswer = 15 * time.Second
)

type fleet struct {
	*whole.World
	Config
	out      io.Writer
	blobSize int64
	stored   []*whole.Blob
	verdicts []verdict
	phases   []*phase
	prepare  func(*whole.Machine) // if set, is called before a newcomer starts

	leastCampuses int
	furnished     bool // the keepers have been given their Copies
}

// Run plays the trial and prints its figures and its verdicts. It fails if one of those does.
func (t Trial) Run(config Config, out io.Writer) error {
	_, err := t.run(config, out)
	return err
}

func (t Trial) run(config Config, out io.Writer) ([]verdict, error) {
	f := &fleet{World: whole.New(config.Seed), Config: config, out: out, blobSize: usualBlobSize, leastCampuses: 3}
	f.Weather = whole.Weather{Loss: cmp.Or(config.Lost, 0.01), Jitter: 2 * time.Millisecond}
	stores := fmt.Sprint(config.Blobs, " blobs")
	if config.Copies > 0 {
		stores = fmt.Sprint(config.Copies, " copies on each keeper")
	}
	f.say("%s: %d nodes, %g%% always on, %s, seed %d", t.Name, f.Nodes, 100*f.AlwaysOn, stores, f.Seed)
	f.begin("cold start")
	f.WatchUpkeep(f.noteMinute)
	if f.Nodes <= mostWatched {
		f.WatchRepair()
	}
	t.play(f)
	f.judgeUpkeep()
	if f.Copies > 0 {
		f.require(f.furnished, "it was played with full stores")
	}
	for _, excuse := range slices.Sorted(maps.Keys(f.Excused)) {
		f.say("  %d excused, %s", f.Excused[excuse], excuse)
		f.require(excuse == whole.AllCopiesDestroyed, "no false 404 is excusable here")
	}
	f.measure(f.Late == 0, figure{lateAnswers, "", float64(f.Late)}, "no call goes unanswered for 10 s: %d did", f.Late)
	f.require(f.Broken == nil, "every answer is right")
	missed := 0
	for _, v := range f.verdicts {
		if v.met {
			f.say("PASS  %s", v.line)
		} else {
			f.say("FAIL  %s", v.line)
			missed++
		}
	}
	if f.Broken != nil {
		return f.verdicts, f.Broken
	}
	if missed > 0 {
		return f.verdicts, fmt.Errorf("%d of %d verdicts failed", missed, len(f.verdicts))
	}
	return f.verdicts, nil
}

type verdict struct {
	met  bool
	line string
	figure
}

// A figure says how far a verdict is from being met. More is worse.
type figure struct {
	of    quantity
	phase string
	value float64
}

type quantity string

const (
	upkeepRate      quantity = "B/s of upkeep"
	lateAnswers     quantity = "late answers"
	missedGets      quantity = "percent of gets not in time"
	wrongSuccessors quantity = "wrong successors after 20 rounds"
	timesTheFloor   quantity = "times the floor"
	timesTheWork    quantity = "times the calm's work"
)

func (f *fleet) say(format string, args ...any) { fmt.Fprintf(f.out, format+"\n", args...) }

func (f *fleet) require(met bool, promise string) {
	f.verdicts = append(f.verdicts, verdict{met: met, line: promise})
}

// judge is require with a format.
func (f *fleet) judge(met bool, format string, args ...any) {
	f.require(met, fmt.Sprintf(format, args...))
}

// measure is judge with a figure.
func (f *fleet) measure(met bool, fig figure, format string, args ...any) {
	f.verdicts = append(f.verdicts, verdict{met, fmt.Sprintf(format, args...), fig})
}

// assemble grows the fleet, and fills its stores.
func (f *fleet) assemble() {
	const settling = 90 * time.Second
	f.grow()
	f.Run(settling)
	f.awaitKeepers()
	f.fill()
}

// grow starts from one node, and adds a twentieth each second.
func (f *fleet) grow() {
	const leastJoins, growth = 10, 0.05
	for i := range f.Nodes {
		f.newcomer(f.isLab(i))
		f.Run(time.Duration(float64(time.Second) / max(leastJoins, growth*float64(i))))
	}
}

// furnish restarts the keepers with full stores.
func (f *fleet) furnish() {
	const settling = 30 * time.Second
	f.begin("the keepers restart with full stores")
	if f.Copies > 0 {
		f.stored, f.furnished = f.StockAsRepaired(f.Copies*len(f.Keepers())/placement.Copies, usualBlobSize), true
	} else {
		f.stored = f.Stock(f.Config.Blobs, f.blobSize)
	}
	f.Run(settling)
}

// fill puts the blobs, within a minute.
func (f *fleet) fill() {
	if f.Copies > 0 {
		f.furnish()
		f.Run(time.Minute) // so that no later phase's minute holds the restart
		return
	}
	gap := time.Minute / time.Duration(max(f.Config.Blobs, 600))
	for range f.Config.Blobs {
		f.putAndKeep()
		f.Run(gap)
	}
	f.Run(lastAnswer)
	f.require(len(f.stored) == f.Config.Blobs, fmt.Sprintf("a quiet fleet takes every put (it took %d)", len(f.stored)))
}

func (f *fleet) putAndKeep() {
	b := f.NewBlob(f.blobSize)
	f.Pick((*whole.Machine).Serving).Put(b, func(a whole.Answer) {
		if a.Err == nil {
			f.stored = append(f.stored, b)
		}
	})
}

// isLab spreads the always-on machines evenly over the order of joining.
func (f *fleet) isLab(i int) bool {
	return math.Floor(float64(i+1)*f.AlwaysOn) > math.Floor(float64(i)*f.AlwaysOn)
}

func (f *fleet) campuses() int {
	return cmp.Or(f.Campuses, min(campuses, max(f.leastCampuses, f.Nodes/15)))
}

func (f *fleet) newcomer(alwaysOn bool) {
	spec := whole.Spec{Campus: f.Rand.IntN(f.campuses()), AlwaysOn: alwaysOn}
	m := f.Add(spec, f.anyThree()...)
	if f.prepare != nil {
		f.prepare(m)
	}
	m.Start()
}

// anyThree is the addresses that enrolment gives a newcomer.
func (f *fleet) anyThree() (join []*whole.Machine) {
	for range min(3, len(f.Machines)) {
		join = append(join, f.Pick((*whole.Machine).Running))
	}
	return join
}

// churn replaces 4% of the fleet a minute. Those that leave are never always on, and never come back.
func (f *fleet) churn() (stop func()) {
	return f.Poisson(0.04*float64(f.Nodes)/60, func() {
		if m := f.Pick(func(m *whole.Machine) bool { return m.Running() && !m.AlwaysOn }); m != nil {
			m.Destroy()
			f.newcomer(false)
		}
	})
}

// tally is the answers to one kind of call.
type tally struct {
	waits []time.Duration // a failure's is for ever
	good  int
	hops  int
}

const forEver = time.Duration(math.MaxInt64)

func (t *tally) expect(want error) func(whole.Answer) {
	return func(a whole.Answer) {
		if errors.Is(a.Err, want) {
			t.good, t.hops = t.good+1, t.hops+a.Hops
		} else {
			a.Wait = forEver
		}
		t.waits = append(t.waits, a.Wait)
	}
}

// percent is the share of calls that succeeded within a limit.
func (t *tally) percent(limit time.Duration) float64 {
	slices.Sort(t.waits)
	within, _ := slices.BinarySearch(t.waits, limit)
	return 100 * float64(within) / float64(max(1, len(t.waits)))
}

func (t *tally) percentile(p int) time.Duration {
	if len(t.waits) == 0 {
		return forEver
	}
	slices.Sort(t.waits)
	return t.waits[len(t.waits)*p/100]
}

func (t *tally) String() string {
	text := fmt.Sprintf("%.2f%% of %d, and %.2f%% within %v", t.percent(forEver), len(t.waits), t.percent(inTime), inTime)
	for _, percentile := range []int{50, 99} {
		if i := len(t.waits) * percentile / 100; i < t.good {
			text += fmt.Sprintf("; p%d %d ms", percentile, t.waits[i].Milliseconds())
		}
	}
	return text
}

// The three kinds of call, each at a random node.

func (f *fleet) put(t *tally) func() {
	return func() { f.Pick((*whole.Machine).Serving).Put(f.NewBlob(f.blobSize/10), t.expect(nil)) }
}

func (f *fleet) getAbsent(t *tally) func() {
	return func() { f.Pick((*whole.Machine).Serving).Get(f.NewBlob(0), t.expect(env.ErrNotFound)) }
}

// getAbsentOrInGap is getAbsent after a loss so great that its write-off may leave a gap.
func (f *fleet) getAbsentOrInGap(t *tally) func() {
	return func() {
		f.Pick((*whole.Machine).Serving).Get(f.NewBlob(0), func(a whole.Answer) {
			if errors.Is(a.Err, env.ErrGapAfterWriteOff) {
				a.Err = env.ErrNotFound
			}
			t.expect(env.ErrNotFound)(a)
		})
	}
}

// get makes first reads, of blobs that still have a copy.
func (f *fleet) get(t *tally, blobs []*whole.Blob) func() {
	return func() {
		b := blobs[f.Rand.IntN(len(blobs))]
		if m := f.Pick(func(m *whole.Machine) bool { return m.Serving() && !m.Has(b) }); m != nil && b.Sound > 0 {
			m.Get(b, t.expect(nil))
		}
	}
}

// repeat has each act done so many times a second over the next d. It lets no time pass.
func (f *fleet) repeat(d time.Duration, perSecond float64, acts ...func()) {
	for _, act := range acts {
		stop := f.Poisson(perSecond, act)
		f.After(d, stop)
	}
}

// load makes each kind of call so many times a second, whatever the answers, and waits for the last.
func (f *fleet) load(d time.Duration, perSecond float64, calls ...func()) {
	f.repeat(d, perSecond, calls...)
	f.Run(d + lastAnswer)
}
