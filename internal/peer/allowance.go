package peer

import "time"

// Allowance is a token bucket, mostly of bytes, which starts full and may go into debt.
type Allowance struct {
	Rate  float64 // a second
	Burst float64

	spent float64
	at    Time
}

// Spend takes an amount, whether or not there is as much.
func (a *Allowance) Spend(now Time, amount int) {
	a.spent = max(0, a.spent-a.Rate*(now-a.at).Seconds()) + float64(amount)
	a.at = now
}

// Allows reports whether anything is left.
func (a *Allowance) Allows(now Time) bool {
	a.Spend(now, 0)
	return a.spent < a.Burst
}

// Left is what may still be taken without going into debt.
func (a *Allowance) Left(now Time) int {
	a.Spend(now, 0)
	return int(a.Burst - a.spent)
}

// Wait is how long it takes to pay off the debt, if there is one.
func (a *Allowance) Wait(now Time) time.Duration {
	a.Spend(now, 0)
	return time.Duration(max(0, a.spent-a.Burst) / a.Rate * float64(time.Second))
}

// ForgiveBeyond drops the part of a debt that would take longer than d to pay.
func (a *Allowance) ForgiveBeyond(d time.Duration) {
	a.spent = min(a.spent, a.Burst+a.Rate*d.Seconds())
}
