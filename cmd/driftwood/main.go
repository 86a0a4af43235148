// Driftwood stores files by their SHA-256 on machines that keep vanishing.
//
// Each command is a file of this package, which holds flags, wiring and output, and no logic.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"reflect"
	"runtime/debug"
	"syscall"
	"unicode/utf8"

	"github.com/alecthomas/kong"

	"driftwood/client"
	"driftwood/internal/member/signin"
)

// commands is the command line. A command's Run method may ask for a context.Context, which ends on
// Ctrl-C, and its Help method gives the examples.
type commands struct {
	Search  searchCommand  `cmd:"" group:"courses" help:"Find courses by their titles, lecturers and descriptions."`
	Publish publishCommand `cmd:"" group:"courses" help:"Store a file of any size or a folder, and print its key."`
	Fetch   fetchCommand   `cmd:"" group:"courses" help:"Copy a file, a folder or a course to disk, verified."`
	Ls      lsCommand      `cmd:"" group:"courses" help:"List a published folder or a course."`
	Check   checkCommand   `cmd:"" group:"courses" help:"Say whether every part of a course has its copies."`
	Course  courseCommand  `cmd:"" group:"courses" aliases:"courses" help:"List your own courses, and describe, share, revert or withdraw them."`
	Usage   usageCommand   `cmd:"" group:"courses" help:"Show how much your courses take of your quota, or how much each publisher has stored."`

	Follow    followCommand    `cmd:"" group:"courses" help:"Keep a course whole on this machine, to open with no network."`
	Following followingCommand `cmd:"" group:"courses" help:"List the courses that are followed."`
	Unfollow  unfollowCommand  `cmd:"" group:"courses" help:"Stop following a course, and free its room."`

	Put       putCommand       `cmd:"" group:"blobs" help:"Store a file of up to 64 MiB, and print its key."`
	Get       getCommand       `cmd:"" group:"blobs" help:"Fetch a blob by its key, verified."`
	Where     whereCommand     `cmd:"" group:"blobs" help:"Show which nodes hold a blob."`
	Dev       devCommand       `cmd:"" group:"network" help:"Run a whole network on this machine, and watch it work."`
	Open      openCommand      `cmd:"" group:"network" help:"Open this machine's page, to join a network or read its courses."`
	Join      joinCommand      `cmd:"" group:"network" help:"Become a member with a token, and run a node."`
	Login     loginCommand     `cmd:"" group:"network" help:"Sign in again, to stay a member."`
	Node      nodeCommand      `cmd:"" group:"network" help:"Run a node."`
	Status    statusCommand    `cmd:"" group:"network" help:"Show how a node is doing."`
	Health    healthCommand    `cmd:"" group:"network" help:"Show how the whole network is doing, and say what to do."`
	OkToStop  okToStopCommand  `cmd:"" group:"network" help:"Say whether some machines, or a campus, can be switched off."`
	Doctor    doctorCommand    `cmd:"" group:"network" help:"Check this machine and its node, and say what to do."`
	Service   serviceCommand   `cmd:"" group:"network" help:"Have the system run the node."`
	Drain     drainCommand     `cmd:"" group:"network" help:"Hand a node's copies over, to retire its machine."`
	Import    importCommand    `cmd:"" group:"network" help:"Put the blobs in data folders of v0.2.0 into this network."`
	Authority authorityCommand `cmd:"" group:"network" help:"Found a network, and admit its members."`

	Completion completionCommand `cmd:"" help:"Print the script that makes Tab work in your shell."`
	Complete   completeCommand   `cmd:"" hidden:""`

	Version kong.VersionFlag `help:"Print the version."`
}

const description = `Driftwood stores files by their SHA-256 on machines that keep vanishing.

To join your university's network, run "driftwood open". To see it work by itself, run "driftwood dev".`

// nodeAlone is the part of commands that starts a node. To build the whole grammar would be a third of that start's work.
type nodeAlone struct {
	Node    nodeCommand      `cmd:"" help:"Run a node."`
	Version kong.VersionFlag `help:"Print the version."`
}

func newParser() *kong.Kong { return parserOf(&commands{}) }

func parserFor(command string) *kong.Kong {
	if command == "node" {
		return parserOf(&nodeAlone{})
	}
	return newParser()
}

func parserOf(grammar any) *kong.Kong {
	return kong.Must(grammar,
		kong.Name("driftwood"),
		kong.Description(description),
		kong.Vars{"version": "driftwood " + version(), "default_api": client.DefaultAddr, "default_redirect": signin.DefaultRedirect},
		folderVars(),
		kong.NamedMapper("path", kong.MapperFunc(mapPath)),
		kong.NamedMapper("filled", kong.MapperFunc(mapFilled)),
		kong.NamedMapper("pasted", kong.MapperFunc(mapPasted)),
		kong.KindMapper(reflect.Int, kong.MapperFunc(mapDecimal)),
		kong.KindMapper(reflect.Uint32, kong.MapperFunc(mapDecimal)),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, FlagsLast: true, NoExpandSubcommands: true, WrapUpperBound: 100}),
		kong.ExplicitGroups([]kong.Group{
			{Key: "courses", Title: "Files and courses:"},
			{Key: "blobs", Title: "Single blobs:"},
			{Key: "network", Title: "Running a network:"},
		}),
	)
}

func main() {
	findHome()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second Ctrl-C kills at once
	if err := run(ctx, os.Args[1:]); err != nil {
		code := exitCodeOf(err)
		if ctx.Err() != nil {
			code = exitInterrupted
		}
		fmt.Fprintln(os.Stderr, "driftwood:", explain(err))
		os.Exit(code)
	}
}

func run(ctx context.Context, args []string) error {
	if len(args) == 0 && isDoubleClick() {
		args = []string{"open"}
	} else if len(args) == 0 {
		args = []string{"--help"}
	}
	for _, arg := range args {
		if !utf8.ValidString(arg) { // the parser would replace those bytes, and so name another file
			return usageError{fmt.Errorf("%.80q is not in UTF-8: set the terminal to UTF-8, or rename the file", arg)}
		}
	}
	command, err := parserFor(args[0]).Parse(args)
	if err == nil {
		err = checkFlags(command)
	}
	if err != nil {
		return usageError{err}
	}
	command.BindTo(ctx, (*context.Context)(nil))
	return command.Run()
}

// checkFlags refuses what the parser would take for something else than was meant. It keeps only the last value of a flag, so one with
// the tag "once" may not be repeated. And it takes --confirmation=false for a required flag that was given, so such a flag must be true.
func checkFlags(command *kong.Context) error {
	seen := map[*kong.Flag]bool{}
	for _, step := range command.Path {
		flag := step.Flag
		switch {
		case flag == nil:
		case seen[flag] && flag.Tag.Has("once"):
			return fmt.Errorf("--%s can be given only once", flag.Name)
		case flag.Tag.Required && flag.IsBool() && !flag.Target.Bool():
			return fmt.Errorf("nothing was done, since --%s is false", flag.Name)
		}
		seen[flag] = true
	}
	return nil
}

func version() string {
	if build, ok := debug.ReadBuildInfo(); ok {
		return build.Main.Version
	}
	return "(unknown version)"
}
