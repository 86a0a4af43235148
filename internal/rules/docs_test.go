package rules

import (
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// matches returns the first group of each match of pattern.
func matches(pattern, text string) (groups []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		groups = append(groups, match[1])
	}
	return groups
}

// anchors are the names by which a link can point at a document's headings.
func anchors(document string) (names []string) {
	punctuation := regexp.MustCompile(`[^a-z0-9 -]`)
	for _, heading := range matches(`(?m)^#+ (.*)`, document) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-"))
	}
	return names
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	for _, name := range files(t, ".md") {
		for _, link := range matches(`\]\(([^:)]+)\)`, read(t, name)) {
			file, anchor, _ := strings.Cut(link, "#")
			target := name
			if file != "" {
				target = path.Join(path.Dir(name), file)
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s links to %s, which is not there", name, link)
			} else if anchor != "" && !slices.Contains(anchors(read(t, target)), anchor) {
				t.Errorf("%s links to %s, which is no heading", name, link)
			}
		}
	}
}

func TestEveryPageThatTheCodeCitesExists(t *testing.T) {
	for _, name := range append(files(t, ".go"), files(t, ".yml")...) {
		for _, page := range matches(`\b((?:docs|journal)/[\w/-]+\.md)`, read(t, name)) {
			if _, err := fs.Stat(repository, page); err != nil {
				t.Errorf("%s cites %s, which is not there", name, page)
			}
		}
	}
}

// The journal is history, and may speak of tests that have gone since.
func TestEveryTestThatIsCitedExists(t *testing.T) {
	var tests []string
	for _, name := range files(t, "_test.go") {
		tests = append(tests, matches(`(?m)^func (\w+)\(`, read(t, name))...)
	}
	for _, name := range files(t, ".md") {
		for _, cited := range matches("`((?:Test|Fuzz)[A-Z]\\w*)`", read(t, name)) {
			if !slices.Contains(tests, cited) && !within(name, "journal") {
				t.Errorf("%s cites %s, which is no test", name, cited)
			}
		}
	}
}

func TestTheArchitectureNamesEveryPart(t *testing.T) {
	architecture := read(t, "docs/architecture.md")
	parts, err := fs.ReadDir(repository, "internal")
	if err != nil {
		t.Fatal(err)
	}
	for _, part := range parts {
		if part.IsDir() && !regexp.MustCompile("`"+part.Name()+"[`/]").MatchString(architecture) {
			t.Errorf("docs/architecture.md does not say what internal/%s is", part.Name())
		}
	}
}
