package rules

import (
	"regexp"
	"testing"
)

// A guess from a client's name fails behind a proxy, and for every client that nobody thought of.
// Git LFS alone is told apart, and only to decide how long it can be kept waiting.
func TestNoAnswerDependsOnUserAgent(t *testing.T) {
	readsIt := regexp.MustCompile(`(?i)\.UserAgent\b|"user-agent"`)
	for _, name := range append(sources(t, "internal"), sources(t, "cmd")...) {
		if readsIt.MatchString(read(t, name)) && !within(name, "internal/gateway/lfs") {
			t.Errorf("%s reads User-Agent", name)
		}
	}
}
