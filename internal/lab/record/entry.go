// Package record keeps what one host of a lab run did and saw: every request
// and answer, every fault, and what the nodes said of themselves.
//
// A record holds facts and no verdicts. It is a sequence of self-contained
// blocks, so a power cut costs only its last moments.
package record

import (
	"time"

	"driftwood/internal/lab/scenario"
)

// A Header opens a record.
type Header struct {
	Scenario *scenario.Scenario `json:"scenario"`
	Start    time.Time          `json:"start"`
	Host     int                `json:"host"`
	Hosts    int                `json:"hosts"`
	Digest   bool               `json:"digest"` // its unremarkable answers are folded already
}

// An ID is the leading 64 bits of a node's id: its place on the ring. Zero is nobody.
type ID uint64

// An Entry is one fact. Its Kind says which of the other fields are used.
type Entry struct {
	Kind    Kind
	At      time.Duration // from the run's start; for a request, when it was due
	Lag     time.Duration // from due until sent
	Wait    time.Duration // from due until the answer's last byte
	Node    int           // among this host's
	Blob    scenario.Blob
	Outcome Outcome
	Flags   Flags
	N       int64
	IDs     [3]ID
	Text    string // an error's words
}

// Sent returns when a request left.
func (e Entry) Sent() time.Duration { return e.At + e.Lag }

// Done returns when its answer was whole.
func (e Entry) Done() time.Duration { return e.At + e.Wait }

// A Kind says what an entry is about. The numbers are the file format's: add at the end.
type Kind uint8

// The kinds. Those up to Probe are requests.
const (
	Get      Kind = iota // N: hops; IDs: microseconds, as Stages tells
	Put                  // N: distinct holders named; IDs: the first three
	Lookup               // N: hops; IDs[0]: the owner named
	ReadBack             // a get that looks for lost blobs, and is retried
	Probe                // a holder's own disk, read just after it was named

	Started  // N: port slot; IDs[0]: campus number
	Identity // IDs[0]: the node's id
	Ready    // /readyz said 200, after a start or a sleep
	Frozen
	Woken
	Killed
	Wiped  // its disk was destroyed, emptied, rolled back or corrupted
	Exited // by itself; Text: its last words

	Status // its first successor changed. IDs[0]: to whom; N: round_ms
	Upkeep // N: maintenance bytes in the Wait before At; IDs[0]: copies fetched by repair; IDs[1]: bytes from other campuses
	Copies // N: this host's nodes that have Blob on disk

	Fault    // scenario event number Node hit N nodes
	Beat     // the host lives. N: percent of its processors busy; IDs[0]: percent of memory used; IDs[1]: datagrams sent in the Wait before At
	Resumed  // the lab started again, after dying with its nodes
	Finished // the run came to its end

	// Only digests have these.
	Died  // the last sign of life before the lab died with its nodes
	Waits // N folded gets from At on, which each took up to Wait
	Hops  // N folded gets from At on, which each took Node hops

	Holds  // Node has had a durable copy of Blob since At
	Opened // a node of campus N has read Blob, which is large, as the first on this host

	Used    // N of the Use numbered Node went in the Wait before At
	Counted // the counter Text of this host's sampled nodes rose by N in Wait of their time, in the phase that began At
	Staged  // only in digests: gets from At on, of up to Wait each, spent N microseconds in the Stage numbered Node. For Stages, N counts them
)

// IsRequest says whether entries of this kind are calls with an Outcome.
func (k Kind) IsRequest() bool { return k <= Probe }

// An Outcome is how a request ended.
type Outcome uint8

// The outcomes.
const (
	OK         Outcome = iota // for a blob: every byte came, and the hash is the key
	NotFound                  // 404
	RetryLater                // 503
	WrongBytes                // 200, with another hash
	Malformed                 // an answer that the API does not allow
	Silence                   // no whole answer
	Unsent                    // the lab itself was too far behind
)

func (o Outcome) String() string {
	names := [...]string{"ok", "404", "503", "wrong bytes", "malformed", "no answer", "unsent"}
	if int(o) >= len(names) {
		return "unknown"
	}
	return names[o]
}

// Flags qualify an entry.
type Flags uint16

// The flags.
const (
	First       Flags = 1 << iota // the node had neither read nor put that blob
	Large                         // of the large class
	Again                         // a put that is tried again
	Touched                       // the lab hit the node before the answer came
	Interrupted                   // and did so before the deadline had passed
	AlwaysOn                      // Started with the hint
	ForGood                       // Killed never to return
	Guest                         // Status says so
	Named                         // Upkeep of a node through which a crowd joins
	Worst                         // Counted in the minute in which one node had the most upkeep
)

// Has says whether all of g are set.
func (f Flags) Has(g Flags) bool { return f&g == g }

// Deadline is the promised wait for a get.
const Deadline = 2 * time.Second
