package member

import (
	"crypto/ed25519"
	"encoding/json"
	"time"
)

// A Login is what makes a machine a member, if a person has signed in on it. The door writes it in the machine's receipt.
type Login struct {
	Person string    `json:"person"` // an id that stands for the issuer and the subject
	Name   string    `json:"name"`
	At     time.Time `json:"at"`
	Until  time.Time `json:"until"` // no certificate outlasts it
	// SignedOut says that Until was brought forward, since the person has signed in on too many other machines.
	SignedOut bool `json:"signed_out,omitempty"`
	// Displaced is the last day on which the machine that this login has signed out was heard from.
	Displaced time.Time `json:"displaced,omitzero"`
}

// Login is zero unless the member came by one.
func (c Credential) Login() Login {
	var receipt struct {
		Login Login `json:"login"`
	}
	_ = json.Unmarshal(c.Receipt[min(ed25519.SignatureSize, len(c.Receipt)):], &receipt) // an issued credential has no receipt
	return receipt.Login
}

// Exists is false for a member that came by a token or a file.
func (l Login) Exists() bool { return l.Person != "" }

// IsDue reports whether to ask the person to sign in again: in the last quarter, which is from day 90 of 120.
func (l Login) IsDue(now time.Time) bool {
	return l.Exists() && (l.SignedOut || !now.Before(l.Until.Add(-l.Until.Sub(l.At)/4)))
}

// HasLapsed reports whether the membership has ended.
func (l Login) HasLapsed(now time.Time) bool { return l.Exists() && !now.Before(l.Until) }

// Advice is one sentence for a login that is due.
func (l Login) Advice(now time.Time) string {
	ends, why := "ends", ""
	if l.HasLapsed(now) {
		ends = "ended"
	}
	if l.SignedOut {
		why = ", since " + l.Name + " has signed in on too many others"
	}
	return "this machine's membership " + ends + " on " + l.Until.Local().Format(time.DateOnly) + why + ": sign in again, on its page or with `driftwood login`"
}
