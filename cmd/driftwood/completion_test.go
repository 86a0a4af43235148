//go:build unix

package main

import (
	"os/exec"
	"strings"
	"testing"

	"driftwood/internal/localnet/localtest"
)

func TestBashCompletes(t *testing.T) {
	t.Parallel()
	const script = `eval "$("$0" completion bash)"; COMP_WORDS=("$0" "$@"); COMP_CWORD=$#; _driftwood "$0"; echo "${COMPREPLY[*]}"`
	program := localtest.Build(t)
	for line, want := range map[string]string{
		"wh":                    "where",
		"compl":                 "completion", // and not the hidden command
		"completion ":           "bash zsh fish",
		"authority ini":         "init",
		"authority issue --cam": "--campus",
		"get --json --ou":       "--output",
		"put ":                  "", // leaves file names to the shell
	} {
		got, err := exec.Command("bash", append([]string{"-c", script, string(program)}, strings.Split(line, " ")...)...).CombinedOutput()
		if err != nil || strings.TrimSpace(string(got)) != want {
			t.Errorf("%q completes to %q (%v), want %q", line, got, err, want)
		}
	}
}
