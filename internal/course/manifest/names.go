package manifest

import (
	"regexp"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// Fold returns the same text for all names that some common disk takes for one: those that differ only
// in case, in how their accents are encoded, or in the dots and spaces at their end.
func Fold(name string) string {
	name = norm.NFD.String(strings.TrimRight(name, ". "))
	return cases.Fold().String(strings.ToUpper(name)) // Windows compares capitals, and macOS folded letters
}

var windowsDevice = regexp.MustCompile(`(?i)^(con|prn|aux|nul|com[1-9]|lpt[1-9]) *(\.|$)`)

// Unportable says why some common disk cannot hold a name that CheckName allows, or returns "" if all can.
func Unportable(name string) string {
	switch {
	case strings.ContainsAny(name, `<>:"|?*`):
		return `Windows and most USB sticks allow none of < > : " | ? * in a name`
	case strings.TrimRight(name, ". ") != name:
		return "Windows allows no dot or space at the end of a name"
	case windowsDevice.MatchString(name):
		return "Windows keeps that name for a device"
	}
	return ""
}
