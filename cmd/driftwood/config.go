package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/alecthomas/kong"

	"driftwood/internal/host/folders"
	"driftwood/internal/host/textfile"
)

// BeforeResolve has kong take the settings that no flag gave from the environment, or else from the file.
func (nodeSettings) BeforeResolve(line *kong.Context) error {
	path, file, err := readConfig(line)
	if err != nil {
		return err
	}
	configured := map[string]any{}
	for name, value := range file {
		at := slices.IndexFunc(line.Flags(), func(flag *kong.Flag) bool { return flag.Name == name && isSetting(flag) })
		if at < 0 || name == "config" {
			return fmt.Errorf("%s has %q, which is no setting of a node", path, name)
		}
		configured[name], err = asFlagValue(line.Flags()[at], value, filepath.Dir(path))
		if err != nil {
			return fmt.Errorf("%s: %s: %w", path, name, err)
		}
	}
	line.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		if !isSetting(flag) {
			return nil, nil
		}
		if value := fromEnvironment(flag.Name); value != "" {
			return value, nil
		}
		value := configured[flag.Name]
		if value != nil { // the parser's own complaint would name only the flag, which nobody gave
			scan := kong.ScanFromTokens(kong.Token{Type: kong.FlagValueToken, Value: value})
			if err := flag.Mapper.Decode(&kong.DecodeContext{Value: flag.Value, Scan: scan}, reflect.New(flag.Target.Type()).Elem()); err != nil {
				return nil, fmt.Errorf("as set in %s: %w", path, err)
			}
		}
		return value, nil
	}))
	return nil
}

// readConfig leaves the default file alone if a data folder is named: that is another node than the
// machine's own, perhaps of a test network, and must not join the real one by accident.
func readConfig(line *kong.Context) (path string, settings map[string]any, err error) {
	given := func(name string) string {
		for _, element := range line.Path {
			if element.Flag != nil && element.Flag.Name == name {
				return line.FlagValue(element.Flag).(string)
			}
		}
		return fromEnvironment(name)
	}
	named := given("config")
	if path = named; path == "" {
		if given("data") != "" {
			return "", nil, nil
		}
		path = folders.Default().Config()
		if err := checkConfigName(path); err != nil {
			return path, nil, err
		}
	}
	text, err := textfile.Read(path)
	if err == nil {
		err = toml.Unmarshal(text, &settings)
	}
	if err != nil && (named != "" || !errors.Is(err, fs.ErrNotExist)) {
		return path, nil, fmt.Errorf("cannot read %s: %w", path, err)
	}
	return path, settings, nil
}

// misnamedConfig matches what editors make of the settings' name, and slips in it. It leaves backups alone.
var misnamedConfig = regexp.MustCompile(`(?i)^config(\.(toml|tml|txt|rtf))*\s*$`)

// checkConfigName keeps a node from running in silence without settings that were meant for path, such as `private`.
func checkConfigName(path string) error {
	_, err := os.Stat(path)
	isMissing := errors.Is(err, fs.ErrNotExist)
	beside, _ := os.ReadDir(filepath.Dir(path)) // what is wrong with the folder shows when the file is read
	for _, entry := range beside {
		other := filepath.Join(filepath.Dir(path), entry.Name())
		switch {
		case entry.IsDir() || !misnamedConfig.MatchString(entry.Name()):
		case isMissing && other == path:
			return fmt.Errorf("%s is a link that leads nowhere", path)
		case isMissing:
			return fmt.Errorf("%q sets nothing: rename it to %s", other, filepath.Base(path))
		case !strings.EqualFold(other, path):
			fmt.Fprintf(os.Stderr, "driftwood: warning: %q sets nothing: only %s is read\n", other, filepath.Base(path))
		}
	}
	return nil
}

func isSetting(flag *kong.Flag) bool {
	_, ok := reflect.TypeFor[nodeSettings]().FieldByNameFunc(func(field string) bool {
		return strings.EqualFold(field, strings.ReplaceAll(flag.Name, "-", ""))
	})
	return ok
}

// fromEnvironment drops the line end that a file of variables leaves on each, if it was saved on Windows.
func fromEnvironment(flag string) string {
	return strings.TrimSpace(os.Getenv("DRIFTWOOD_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))))
}

// asFlagValue spells a value of the file in folder as the command line would, so that one parser judges both.
func asFlagValue(flag *kong.Flag, value any, folder string) (string, error) {
	if flag.Tag.Type == "path" {
		path, isText := value.(string)
		if !isText {
			return "", errors.New("want one path, in quotes")
		}
		return configuredPath(path, folder)
	}
	list, isList := value.([]any)
	if !isList || !flag.IsSlice() {
		list = []any{value}
	}
	var texts []string
	for _, item := range list {
		switch item.(type) {
		case string, int64, bool:
			texts = append(texts, fmt.Sprint(item))
		default: // such as 500.000, which TOML has already turned into 500
			return "", errors.New("want text in quotes, a whole number, true or false")
		}
	}
	return strings.Join(texts, ","), nil
}
