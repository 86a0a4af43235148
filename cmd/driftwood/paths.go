package main

import (
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"reflect"
	"regexp"
	"runtime"
	"strings"
	"unicode"

	"github.com/alecthomas/kong"
)

var errEmpty = errors.New("it is empty: is a variable not set?")

// mapFilled reads a value of type "filled", for which an empty one would mean something else than was meant.
func mapFilled(line *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := line.Scan.PopValueInto("string", &text); err != nil {
		return err
	}
	if target.SetString(text); text == "" {
		return errEmpty
	}
	return nil
}

// mapPath reads a value of type "path". Kong's own takes an empty one for the current folder, and ".." by its spelling.
func mapPath(line *kong.DecodeContext, target reflect.Value) error {
	if err := mapFilled(line, target); err != nil || target.String() == "-" {
		return err
	}
	path, err := withoutDotDot(withoutTilde(target.String()))
	target.SetString(kong.ExpandPath(path))
	return err
}

// withoutTilde spells out a leading ~, which no shell has done in a file, or after "--flag=".
func withoutTilde(path string) string {
	if strings.HasPrefix(filepath.ToSlash(path)+"/", "~/") {
		return kong.ExpandPath("~/") + path[1:]
	}
	return path
}

// shellSyntax matches a part of a path that only a shell would expand: ~user, $NAME, ${NAME} or %NAME%.
var shellSyntax = regexp.MustCompile(`^~|(^|[/\\])(\$[{A-Za-z_]|%\w+%)`)

// configuredPath returns what a path means in a config file that lies in folder: the same, wherever the node is started.
func configuredPath(path, folder string) (string, error) {
	path = withoutTilde(path)
	switch {
	case path == "":
		return "", errEmpty
	case strings.ContainsFunc(path, unicode.IsControl):
		return "", fmt.Errorf("%q has a control character: put a path with backslashes in single quotes", path)
	case path != strings.TrimSpace(path):
		return "", fmt.Errorf("%q starts or ends with a space: remove that", path)
	case shellSyntax.MatchString(path):
		return "", fmt.Errorf("%q is not expanded here: write the path out, or start it with ~/", path)
	case filepath.IsAbs(path):
		return path, nil
	}
	beside := folder + string(filepath.Separator) + path // Join would take ".." by its spelling
	if isAbsent(beside) && !isAbsent(path) {
		return "", fmt.Errorf("%q means %s, which does not exist, while the current folder has one: write the whole path", path, beside)
	}
	return beside, nil
}

func isAbsent(path string) bool {
	_, err := os.Stat(path)
	return err != nil
}

// withoutDotDot spells a path so that to clean it does not change what it names: after a link, ".." leads to the parent of its target.
func withoutDotDot(path string) (string, error) {
	at := strings.LastIndex("/"+path+"/", "/../")
	if at < 0 || runtime.GOOS == "windows" { // which goes by the spelling too
		return path, nil
	}
	head, tail := path[:at+len("..")], path[at+len(".."):]
	if !filepath.IsAbs(head) {
		here, err := os.Getwd()
		if err != nil {
			return "", err
		}
		head = here + "/" + head
	}
	head, err := filepath.EvalSymlinks(head)
	return head + tail, err
}

// findHome sets $HOME where a service or a job has none. The default folders would otherwise follow the current one, and fetch would keep no receipts.
func findHome() {
	if os.Getenv("HOME") != "" || runtime.GOOS == "windows" {
		return
	}
	me, err := user.Current()
	if err == nil {
		os.Setenv("HOME", me.HomeDir)
	}
}
