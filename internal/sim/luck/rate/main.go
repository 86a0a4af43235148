// Rate plays a compiled test on many seeds, and prints how often each test in it fails. tools/rate builds and runs it.
package main

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"driftwood/internal/sim/luck"
)

func main() {
	var program luck.Program
	flag.StringVar(&program.Path, "program", "", "the compiled test")
	flag.StringVar(&program.Folder, "folder", "", "the folder of its package")
	flag.StringVar(&program.Tests, "run", "", "play only the tests that match, as for go test")
	flag.StringVar(&program.Skip, "skip", "", "leave out the tests that match, as for go test")
	commit := flag.String("commit", "", "what it was built from")
	seeds := flag.Int("seeds", 40, "how many seeds to play")
	first := flag.Int("first", 0, "the first of them, where 0 is a test's own")
	flag.Parse()
	if *seeds < 1 || *first < 0 || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	program.Cores = (runtime.GOMAXPROCS(0) + *seeds - 1) / *seeds

	failures := map[string][]string{}
	for _, play := range program.PlayAll(context.Background(), *first, *seeds) {
		for test, words := range failuresIn(play) {
			failures[test] = append(failures[test], fmt.Sprintf("\t%v: %s", play, words))
		}
	}
	for _, test := range slices.Sorted(maps.Keys(failures)) {
		fmt.Printf("%s\tAt: %q, Missed: %d, Of: %d\n%s\n", test, *commit, len(failures[test]), *seeds, strings.Join(failures[test], "\n"))
	}
	fmt.Printf("%d tests failed on some of %d seeds at %s\n", len(failures), *seeds, *commit)
}

var (
	heading = regexp.MustCompile(`^\s*--- FAIL: (\S+)`)
	message = regexp.MustCompile(`^\s+\w+\.go:\d+: `)
)

// failuresIn returns the last message of each test that failed, and any breach of safety. Subtests are listed too.
func failuresIn(play luck.Play) map[string]string {
	const longest = 300
	failures := map[string]string{}
	if !play.Failed {
		return failures
	}
	var test string
	for line := range strings.Lines(play.Output) {
		text := strings.TrimSpace(line[:min(len(line), longest)])
		if found := heading.FindStringSubmatch(line); found != nil {
			test = found[1]
			failures[test] = "see its subtests"
		} else if (luck.Play{Output: line}).Unsafe() != "" {
			failures["UNSAFE or crashed: "+test] = text
		} else if message.MatchString(line) {
			failures[test] = text
		}
	}
	return failures
}
