//go:build unix

package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"driftwood/client"
	"driftwood/internal/localnet/localtest"
)

// followedPages tell one story, on the network that the first of them builds.
var followedPages = []string{
	"docs/guide/operators.md", "README.md", "docs/guide/lecturers.md", "docs/reference/api.md",
	"docs/guide/students.md", "docs/guide/recovery.md",
}

// scenes are what a section takes for granted, by its heading: the reader's files, or a failure.
var scenes = map[string]string{
	"Reboot for patches": `your-reboot-tool() { test -n "$1"; }`,
	"Guide for lecturers": `
		mkdir -p algebra/week-1
		echo '# Linear Algebra' | tee algebra/README.md algebra/.env
		echo 'Week 1: vector spaces' > algebra/week-1/notes.txt
		head -c 9000000 /dev/urandom > algebra/week-1/lecture.mp4`,
	"Restricted courses and exams": `
		mkdir textbook exam
		echo 'Vector spaces' > textbook/chapter-1.txt
		echo 'Prove it.' > exam/paper.txt`,
	"Guide for students": `
		mkdir student; cd student
		export DRIFTWOOD_HOME=$PWD/home DRIFTWOOD_API=127.0.0.1:7585
		driftwood join "$students" --no-start
		driftwood node --listen 127.0.0.1:7485 2> ../student.log &`,
	"After a power cut": `
		cd; unset DRIFTWOOD_HOME; export DRIFTWOOD_API=127.0.0.1:7581
		labs=$(jobs -p %?HOME=north %?HOME=south %?HOME=east)
		kill -9 $labs; wait $labs || true
		rm -r "$DRIFTWOOD_RUN_DIR"
		DRIFTWOOD_HOME=north driftwood node --always-on --listen 127.0.0.1:7481 --api 127.0.0.1:7581 2>> north.log &
		DRIFTWOOD_HOME=south driftwood node --always-on --listen 127.0.0.1:7482 --api 127.0.0.1:7582 2>> south.log &
		DRIFTWOOD_HOME=east driftwood node --always-on --listen 127.0.0.1:7483 --api 127.0.0.1:7583 2>> east.log &
		until [ "$(driftwood health | grep -cE '^(north|south|east) +1 ')" = 3 ]; do sleep 0.2; done`,
	"Machines are gone for good": `
		kill -9 $!
		until driftwood status | grep ^missing; do sleep 0.2; done`,
}

var (
	headingOrBlock = regexp.MustCompile("(?ms)^#+ ([^\n]*)$|^```(\\w*)\n(.*?)^```")
	// These commands change nothing, and report a state that takes some seconds to come about. So they are repeated.
	reportsState = regexp.MustCompile(`^driftwood (doctor|health|search|ok-to-stop) `)
	// Ids, keys, dates, sizes and times differ from run to run.
	varying = regexp.MustCompile(`[0-9a-f]{8,}|[0-9]+(\.[0-9]+)?( [kKMGT]?i?B\b)?`)
)

// Every block that is fenced as "sh" or "console" runs word for word, but for free ports in place of the fixed ones.
// What needs root, a real service or the reader's own values is indented instead, and is only parsed.
func TestTheManualWorksAsWritten(t *testing.T) {
	shell := startShell(t)
	for _, page := range followedPages {
		shell.follow(page, readPage(t, page))
	}
}

// This guide ends the server and the tokens that the others go on with, so it has a network of its own.
func TestTheGuideToKeysWorksAsWritten(t *testing.T) {
	const first, keys = "docs/guide/operators.md", "docs/guide/keys.md"
	shell := startShell(t)
	firstNetwork, _, _ := strings.Cut(readPage(t, first), "## Install real machines")
	shell.follow(first, firstNetwork)
	shell.follow(keys, readPage(t, keys))
}

func TestTheGuideToRestrictedCoursesWorksAsWritten(t *testing.T) {
	const first, restricted = "docs/guide/operators.md", "docs/guide/restricted.md"
	shell := startShell(t)
	firstNetwork, _, _ := strings.Cut(readPage(t, first), "## Install real machines")
	shell.follow(first, firstNetwork)
	shell.follow(restricted, readPage(t, restricted))
}

func (s *readersShell) follow(page, text string) {
	for _, step := range stepsOf(text) {
		check := func() error {
			output, failed := s.run(step.command)
			return step.judge(page, output, failed)
		}
		if reportsState.MatchString(step.command + " ") {
			localtest.Eventually(s.t, check)
			continue
		}
		err := check()
		if err != nil {
			s.t.Fatal(err)
		}
	}
}

// This covers the commands that the test above cannot run, and those that are quoted in a sentence.
func TestTheManualNamesOnlyCommandsAndFlagsThatExist(t *testing.T) {
	pages, _ := filepath.Glob("../../docs/*/*.md")
	top, _ := filepath.Glob("../../docs/*.md")
	quoted := regexp.MustCompile("(?m)(?:^ {4,}|`)(?:sudo )?driftwood ([a-z][^`#&\n]*)")
	unknown := regexp.MustCompile(`unknown flag|unexpected argument`)
	for _, page := range append(append(pages, top...), "../../README.md") {
		for _, match := range quoted.FindAllStringSubmatch(readPage(t, strings.TrimPrefix(page, "../../")), -1) {
			_, err := newParser().Parse(strings.Fields(strings.ReplaceAll(match[1], "--help", "")))
			if err != nil && unknown.MatchString(err.Error()) {
				t.Errorf("%s has `driftwood %s`: %v", page, match[1], err)
			}
		}
	}
}

func TestAnExampleThatIsOutOfDateIsNoticed(t *testing.T) {
	step := stepsOf("```console\n$ driftwood status\nnode 1dc940ec46c42d10 at ...\nstore  9.0 MB\n```\n")[0]
	for output, matches := range map[string]bool{
		"node d2d7d0b125e184b4 at home\nstate ready\nstore 17 B\n": true,
		"node d2d7d0b125e184b4 at home\nstore 17 B free\n":         false,
		"store 17 B\nnode d2d7d0b125e184b4 at home\n":              false,
	} {
		err := step.judge("page", output, false)
		if (err == nil) != matches || step.judge("page", output, true) == nil {
			t.Errorf("%q: %v", output, err)
		}
	}
}

func readPage(t *testing.T, page string) string {
	text, err := os.ReadFile("../../" + page)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// A manualStep is an "sh" block, a scene, or one command of a "console" block with the lines shown below it.
type manualStep struct {
	command string
	shown   []string
}

func stepsOf(page string) (steps []manualStep) {
	for _, match := range headingOrBlock.FindAllStringSubmatch(page, -1) {
		heading, language, block := match[1], match[2], match[3]
		switch {
		case scenes[heading] != "":
			steps = append(steps, manualStep{command: scenes[heading]})
		case language == "sh":
			steps = append(steps, manualStep{command: block})
		case language == "console":
			for _, example := range strings.Split("\n"+block, "\n$ ")[1:] {
				lines := strings.Split(strings.TrimSpace(example), "\n")
				steps = append(steps, manualStep{lines[0], lines[1:]})
			}
		}
	}
	return steps
}

// judge wants the lines that are shown, in their order and perhaps among others. Three dots stand for any text.
// The command must fail if the last of them is an error, and succeed otherwise.
func (s manualStep) judge(page, output string, failed bool) error {
	plain := func(line string) string {
		return varying.ReplaceAllString(strings.Join(strings.Fields(line), " "), "0")
	}
	var pattern, printed string
	showsError := false
	for _, line := range s.shown {
		pattern += "^" + strings.ReplaceAll(regexp.QuoteMeta(plain(line)), `\.\.\.`, ".*") + "\n(?s:.*)"
		showsError = strings.HasPrefix(line, "driftwood: ")
	}
	for line := range strings.Lines(output) {
		printed += plain(line) + "\n"
	}
	if failed == showsError && regexp.MustCompile("(?m)"+pattern).MatchString(printed) {
		return nil
	}
	return fmt.Errorf("%s shows\n$ %s\n%s\nbut it printed (failed: %t)\n%s", page, s.command, strings.Join(s.shown, "\n"), failed, output)
}

// A readersShell is one bash, in which variables and background jobs last from step to step.
type readersShell struct {
	t        *testing.T
	dir      string
	input    io.Writer
	verdicts *bufio.Scanner
	kill     func()
	steps    int
	addrs    map[string]string // the free address that stands for each of the manual's
	nextPort int
}

func startShell(t *testing.T) *readersShell {
	bin := t.TempDir()
	if err := os.Symlink(string(localtest.Build(t)), filepath.Join(bin, "driftwood")); err != nil {
		t.Fatal(err)
	}
	bash := exec.Command("bash")
	bash.Dir = t.TempDir()
	bash.Env = []string{
		"HOME=" + bash.Dir, "PATH=" + bin + ":" + os.Getenv("PATH"), "GORACE=" + os.Getenv("GORACE"), "DRIFTWOOD_RUN_DIR=" + bash.Dir + "/run",
		"AWS_ACCESS_KEY_ID=any", "AWS_SECRET_ACCESS_KEY=any", "AWS_EC2_METADATA_DISABLED=true",
	}
	bash.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, _ := bash.StdinPipe()
	verdicts, _ := bash.StdoutPipe()
	if err := bash.Start(); err != nil {
		t.Fatal(err)
	}
	s := &readersShell{
		t: t, dir: bash.Dir, input: input, verdicts: bufio.NewScanner(verdicts),
		kill:  func() { _ = syscall.Kill(-bash.Process.Pid, syscall.SIGKILL) }, // with the nodes that it has started
		addrs: map[string]string{client.DefaultAddr: "$DRIFTWOOD_API"},
		// Below the range that the system hands out, and the lab's tests' too, so that nobody takes them meanwhile.
		nextPort: 10_000 + os.Getpid()%500*20,
	}
	t.Cleanup(func() {
		s.kill()
		_ = bash.Wait()
		logs, _ := filepath.Glob(s.dir + "/*.log")
		for _, path := range logs {
			log, _ := os.ReadFile(path)
			t.Logf("%s:\n%s", filepath.Base(path), log)
		}
	})
	fmt.Fprintln(input, "trap failed=true ERR")
	return s
}

// run returns what the commands printed, and whether any of them failed.
func (s *readersShell) run(commands string) (output string, failed bool) {
	s.steps++
	path := filepath.Join(s.dir, fmt.Sprint("output-", s.steps))
	commands = regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllStringFunc(commands, s.freeAddr)
	stopWatching := context.AfterFunc(localtest.Context(s.t), s.kill)
	defer stopWatching()
	fmt.Fprintf(s.input, "failed=false; { %s\n} > '%s' 2>&1 < /dev/null; echo $failed\n", commands, path)
	ended := s.verdicts.Scan()
	printed, _ := os.ReadFile(path)
	s.t.Logf("$ %s\n%s", commands, printed)
	if !ended {
		s.t.Fatal("that command did not end")
	}
	return string(printed), s.verdicts.Text() != "false"
}

func (s *readersShell) freeAddr(fixed string) string {
	for ; s.addrs[fixed] == ""; s.nextPort++ {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", s.nextPort))
		if err == nil {
			s.addrs[fixed] = listener.Addr().String()
			listener.Close()
		} else if s.nextPort == 65535 {
			s.t.Fatal(err)
		}
	}
	return s.addrs[fixed]
}
