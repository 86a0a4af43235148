package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// completionScripts ask the program itself for candidates, so they never go stale. Where it has none,
// the shell completes file names.
var completionScripts = map[string]string{
	"bash": `_driftwood() { COMPREPLY=($("$1" complete -- "${COMP_WORDS[@]:1:COMP_CWORD}" 2>/dev/null)); }
complete -o default -F _driftwood driftwood`,
	"zsh": `_driftwood() { compadd -- $("$words[1]" complete -- "${(@)words[2,CURRENT]}" 2>/dev/null) || _files; }
compdef _driftwood driftwood`,
	"fish": `complete -c driftwood -a '(driftwood complete -- (commandline -opc)[2..] (commandline -ct | string collect --allow-empty))'`,
}

type completionCommand struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"bash, zsh or fish."`
}

func (completionCommand) Help() string {
	return `Add your shell's line to its start-up file:

	source <(driftwood completion bash)
	source <(driftwood completion zsh)
	driftwood completion fish | source`
}

func (c completionCommand) Run() error {
	_, err := fmt.Println(completionScripts[c.Shell])
	return err
}

// completeCommand is what the scripts call.
type completeCommand struct {
	Words []string `arg:"" help:"The command line so far. The last word is the one to complete."`
}

func (c completeCommand) Run(parsed *kong.Context) error {
	_, err := fmt.Println(strings.Join(complete(parsed.Model.Node, c.Words), "\n"))
	return err
}

func complete(command *kong.Node, words []string) (candidates []string) {
	typed, partial := words[:len(words)-1], words[len(words)-1]
	for _, word := range typed {
		if i := slices.IndexFunc(command.Children, func(child *kong.Node) bool { return child.Name == word }); i >= 0 {
			command = command.Children[i]
		}
	}
	if strings.HasPrefix(partial, "-") {
		for _, flag := range slices.Concat(command.AllFlags(true)...) {
			candidates = append(candidates, "--"+flag.Name)
		}
	}
	for _, child := range command.Children {
		if !child.Hidden {
			candidates = append(candidates, child.Name)
		}
	}
	for _, argument := range command.Positional {
		if argument.Enum != "" {
			candidates = append(candidates, argument.EnumSlice()...)
		}
	}
	return slices.DeleteFunc(candidates, func(candidate string) bool { return !strings.HasPrefix(candidate, partial) })
}
