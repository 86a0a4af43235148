package luck

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"sync"

	"driftwood/internal/sim/shift"
)

// stride is the shift from one play to the next. No test loops over so many seeds of its own, so no two plays share one.
const stride = 1000

// A Program is a compiled test, and the patterns of its -run and -skip.
type Program struct {
	Path, Folder string
	Tests, Skip  string
	// Cores is how many each play may use. Zero is one.
	Cores int
}

// A Play is one run of a program, with every seed shifted.
type Play struct {
	Shift  int
	Failed bool
	Output string
}

// String is the setting that replays it.
func (p Play) String() string { return fmt.Sprintf("%s=%d", shift.Variable, p.Shift) }

var (
	crash  = regexp.MustCompile(`(?m)^(panic: |fatal error: ).*`)
	breach = regexp.MustCompile(`"([^"\n]+)" broken at`)
	// timed are the promises of the simulators' judges that set a limit of time or bytes. Any other is one of safety.
	timed = []string{
		"an answer in time", "one ring", "full copies", "gets work again", "same records", "surplus copies make room",
		"a drain ends", "puts and 404s work again", "traffic dies down", "no needless operator", "dead copies go", "tags reach every holder",
	}
)

// Unsafe returns the words in the output that show a crash or a breach of safety, if there are any.
func (p Play) Unsafe() string {
	for _, found := range breach.FindAllStringSubmatch(p.Output, -1) {
		if !slices.Contains(timed, found[1]) {
			return found[0]
		}
	}
	return crash.FindString(p.Output)
}

// processes has a place for each play that may run at once, in all the tests of this process together.
var processes = make(chan struct{}, runtime.GOMAXPROCS(0))

// PlayAll makes count plays, from the first-th on. Play 0 has the tests' own seeds.
func (p Program) PlayAll(ctx context.Context, first, count int) []Play {
	plays := make([]Play, count)
	var playing sync.WaitGroup
	for i := range plays {
		processes <- struct{}{}
		playing.Go(func() {
			plays[i] = p.Play(ctx, first+i)
			<-processes
		})
	}
	playing.Wait()
	return plays
}

// Play makes the nth play.
func (p Program) Play(ctx context.Context, n int) Play {
	play := Play{Shift: n * stride}
	run := exec.CommandContext(ctx, p.Path, "-test.run", p.Tests, "-test.skip", p.Skip, "-test.timeout", "80m")
	run.Dir, run.Env = p.Folder, append(os.Environ(), play.String(), fmt.Sprint("GOMAXPROCS=", max(1, p.Cores)))
	output, err := run.CombinedOutput()
	play.Output = string(output)
	switch {
	case err != nil && run.ProcessState.ExitCode() != 1: // it did not end as a failing test does
		play.Failed, play.Output = true, fmt.Sprintf("%s\nfatal error: %v\n", output, err)
	case noTests.MatchString(play.Output):
		play.Failed, play.Output = true, fmt.Sprintf("fatal error: no test matches %s\n", p.Tests)
	default:
		play.Failed = err != nil
	}
	return play
}

var noTests = regexp.MustCompile(`(?m)^testing: warning: no tests to run`)
