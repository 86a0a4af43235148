package luck

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"time"
)

// A Symptom is one way to miss a limit, and how far that may go.
type Symptom struct {
	message     *regexp.Regexp
	least, most float64
}

// UpTo is a message whose figure is too high, but no higher than most.
// The pattern's one group is that figure: a number, or a duration, which counts in seconds.
func UpTo(most float64, pattern string) Symptom { return symptom(pattern, math.Inf(-1), most) }

// DownTo is UpTo for a figure that is too low.
func DownTo(least float64, pattern string) Symptom { return symptom(pattern, least, math.Inf(1)) }

func symptom(pattern string, least, most float64) Symptom {
	message := regexp.MustCompile(pattern)
	if message.NumSubexp() != 1 {
		panic("a symptom needs one group, for its figure: " + pattern)
	}
	return Symptom{message, least, most}
}

// judge reports whether a message shows the symptom, and complains if its figure is out of bounds.
func (s Symptom) judge(message string) (shows bool, err error) {
	found := s.message.FindStringSubmatch(message)
	if found == nil {
		return false, nil
	}
	figure, err := strconv.ParseFloat(found[1], 64)
	if span, notSpan := time.ParseDuration(found[1]); notSpan == nil {
		figure, err = span.Seconds(), nil
	}
	if err == nil && !(s.least <= figure && figure <= s.most) {
		err = fmt.Errorf("%g is beyond the bounds of %g and %g", figure, s.least, s.most)
	}
	return true, err
}

var message = regexp.MustCompile(`(?m)^\s+\w+\.go:\d+: (.*)`)

// symptomsOf returns the messages of a failed play that are misses. A miss excuses only its own message,
// so it complains of any other that is no mere log, and of a play that failed without a miss.
func (b Baseline) symptomsOf(p Play) (misses []string, err error) {
	if words := p.Unsafe(); words != "" {
		return nil, errors.New(words)
	}
	logs := regexp.MustCompile(b.Logs)
	for _, found := range message.FindAllStringSubmatch(p.Output, -1) {
		text, isMiss := found[1], false
		for _, s := range b.symptoms {
			shows, err := s.judge(text)
			if err != nil {
				return nil, fmt.Errorf("%w: %s", err, text)
			}
			isMiss = isMiss || shows
		}
		if isMiss {
			misses = append(misses, text)
		} else if b.Logs == "" || !logs.MatchString(text) {
			return nil, fmt.Errorf("this is no symptom: %s", text)
		}
	}
	if len(misses) == 0 {
		return nil, errors.New("it shows no symptom")
	}
	return misses, nil
}
