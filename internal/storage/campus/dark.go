package campus

import (
	"slices"
	"time"

	"driftwood/internal/peer"
)

// This file is for a get whose first homes are silent. Only the holders can tell whether this campus's labs have gone or everybody's.
// If it is everybody's, to hail all homes would find only stand-ins, who would each repeat the search.

// darkness is how far a visit is through that.
type darkness uint8

const (
	notDark darkness = iota
	groping          // it has asked the holders, and waits
	dawned           // somebody has helped it, or it has waited long enough
)

// longestGrope leaves a lab that is found then the time to serve the get within its two seconds.
const longestGrope = 1200 * time.Millisecond

func (v *Visit) isHelped() bool { return v.fetch.FirstOffer != 0 || v.fetch.Denied() }

// grope asks the holders. If those are silent too, it hails the other labs once: the campus may be cut off, and have just one left.
func (v *Visit) grope(now peer.Time) {
	if v.darkness == groping {
		return
	}
	v.darkness = groping
	moot := func() bool { return v.stage != onCampus || v.darkness != groping }
	v.Alarms.SetUnless(max(now, v.fetch.Since+longestGrope), moot, func(now peer.Time) {
		v.darkness = dawned
		var labs []peer.Contact
		left := v.homesLeft(now)
		for _, home := range v.Overlay.Homes(v.key.Position()) {
			if home.Stable && slices.Contains(left, home.Contact) {
				labs = append(labs, home.Contact)
			}
		}
		if len(labs) == 0 {
			v.askHome(now, false)
		} else {
			v.findAny(now, labs, func(now peer.Time, home peer.Contact) { v.call(now, home, v.want(asHome, v.passToShare(v.key))) })
		}
	})
	v.askHolders(now)
}

// dawn first hails the key's best home alone, which is back too if all labs have restarted. Any other would probe all those before it.
func (v *Visit) dawn(now peer.Time) {
	v.darkness = dawned
	homes := v.Overlay.Homes(v.key.Position())
	if v.calling || len(homes) == 0 {
		return
	}
	isCurrent := v.beginCall()
	v.hail(now, homes[0].Contact, v.patience(now)/2, func(now peer.Time) {
		if !isCurrent() {
			return
		}
		if !v.shuns(now, homes[0].ID) {
			v.late = nil
		}
		v.calling = false
		v.askHome(now, false)
	})
}
