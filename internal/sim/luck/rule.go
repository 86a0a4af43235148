package luck

import "math"

// looks are the numbers of seeds after which a test is judged. It passes at the first look at which it has
// missed no more often than its baseline, and fails at the first at which it is worse by more than chance explains.
// If neither has happened by the last, it passes.
var looks = [...]int{5, 10, 20, 40}

const (
	// falseAlarm bounds the chance that a test fails although its true rate is that of its baseline.
	// Each look has an equal share of it.
	falseAlarm = 0.004
	// leastBaseline is the fewest seeds against which a test that now misses on most is sure to fail.
	leastBaseline = 20
)

// A Rate is on how many seeds a test missed its limits.
type Rate struct{ Missed, Of int }

func (r Rate) atMost(other Rate) bool { return r.Missed*other.Of <= other.Missed*r.Of }

// WorseThan reports whether chance is too unlikely a reason for r's excess of misses.
func (r Rate) WorseThan(base Rate) bool { return r.Chance(base) < falseAlarm/float64(len(looks)) }

// Exceeds is WorseThan for seeds that are judged once, against a share that is taken as known.
func (r Rate) Exceeds(share float64) bool {
	var chance float64
	for k := r.Missed; k <= r.Of; k++ {
		chance += math.Exp(logChoose(r.Of, k) + float64(k)*math.Log(share) + float64(r.Of-k)*math.Log1p(-share))
	}
	return chance < falseAlarm
}

// Chance is how likely so many of all the misses are to fall to r, if both have the same true rate.
// This is Fisher's exact test, one-sided. It allows for the baseline's being a small sample too.
func (r Rate) Chance(base Rate) (p float64) {
	missed := r.Missed + base.Missed
	for k := r.Missed; k <= min(r.Of, missed); k++ {
		p += math.Exp(logChoose(r.Of, k) + logChoose(base.Of, missed-k) - logChoose(r.Of+base.Of, missed))
	}
	return p
}

func logChoose(n, k int) float64 {
	logFactorial := func(n int) float64 { log, _ := math.Lgamma(float64(n + 1)); return log }
	return logFactorial(n) - logFactorial(k) - logFactorial(n-k)
}
