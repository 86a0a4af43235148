package replica

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

// located is a slice's window. It is empty if the lookup failed.
type located struct {
	window    []peer.Info
	hops      int
	firstHand bool // from this node's own view, not from another's word
}

// locate finds a slice's window. It may call done before it returns.
func (n *Node) locate(now peer.Time, slice placement.Slice, done func(peer.Time, located)) {
	if window, complete := placement.Window(n.Overlay.Keepers(), slice); complete {
		done(now, located{window: window, firstHand: true})
		return
	}
	n.Overlay.Lookup(now, slice.Start(), true, func(now peer.Time, found peer.Found) {
		if !found.OK {
			n.calls.NoteSilence(now, placement.Copies)
		}
		n.directory.learn(now, slice, found.Window)
		done(now, located{window: found.Window, hops: found.Hops})
	})
}

// directory remembers the windows that lookups brought, the latest last. A body proves itself, so a
// get may try a stale window first, and save the lookup.
type directory []learntWindow

type learntWindow struct {
	keepers peer.Keepers
	at      peer.Time
}

const (
	directorySize = 32
	directoryAge  = 2 * time.Minute
	// enoughToGuess is how much of a window nearly always has all of its holders.
	enoughToGuess = 8
)

func (d *directory) learn(now peer.Time, slice placement.Slice, window []peer.Info) {
	if len(window) < enoughToGuess {
		return
	}
	arc := ring.Arc{First: slice.Start(), Last: window[len(window)-1].ID}
	*d = append((*d)[max(0, len(*d)+1-directorySize):], learntWindow{peer.Keepers{Arc: arc, List: window}, now})
}

// guess returns the start of a slice's window without asking anybody, or nothing.
func (n *Node) guess(now peer.Time, slice placement.Slice) []peer.Info {
	if window, complete := placement.Window(n.Overlay.Keepers(), slice); complete || len(window) >= enoughToGuess {
		return window
	}
	for _, learnt := range slices.Backward(n.directory) {
		if window, _ := placement.Window(learnt.keepers, slice); now-learnt.at < directoryAge && len(window) >= enoughToGuess {
			return window
		}
	}
	return nil
}
