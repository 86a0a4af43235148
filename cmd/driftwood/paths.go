package main

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"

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
	path := target.String()
	if rest, ok := strings.CutPrefix(path, "~/"); ok {
		path = kong.ExpandPath("~/") + "/" + rest
	}
	path, err := withoutDotDot(path)
	target.SetString(kong.ExpandPath(path))
	return err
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
