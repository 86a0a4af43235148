package rules

import (
	"strings"
	"testing"
)

func TestEveryMarkIsInOnePlaceAndSomeTestNeedsIt(t *testing.T) {
	hitIn, neededIn := map[string]string{}, map[string]string{}
	for _, name := range files(t, ".go") {
		if within(name, "internal/mark", "internal/rules") {
			continue
		}
		source := read(t, name)
		hits := matches(`\bmark\.Hit\("([^"]+)"\)`, source)
		if len(hits) != strings.Count(source, "mark.Hit(") {
			t.Errorf("%s has a mark whose name is no literal", name)
		}
		for _, mark := range hits {
			if other, twice := hitIn[mark]; twice {
				t.Errorf("the mark %q is in %s and in %s", mark, other, name)
			}
			hitIn[mark] = name
		}
		for _, mark := range matches(`\bmarktest\.Need\([\w.]+, "([^"]+)"\)`, source) {
			neededIn[mark] = name
		}
	}
	for mark, name := range hitIn {
		if neededIn[mark] == "" {
			t.Errorf("no test needs the mark %q in %s: write one, or delete the special case", mark, name)
		}
	}
	for mark, name := range neededIn {
		if hitIn[mark] == "" {
			t.Errorf("%s needs the mark %q, which is nowhere", name, mark)
		}
	}
}
