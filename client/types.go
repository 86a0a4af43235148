package client

import "time"

// Peer names a node. Fields that the answering node does not know are left out.
type Peer struct {
	ID     string `json:"id"`
	Addr   string `json:"addr"`
	Campus string `json:"campus,omitempty"`
	Keeper bool   `json:"keeper,omitempty"` // it holds durable copies
	Stable bool   `json:"stable,omitempty"` // it has proved to stay up
}

// Receipt acknowledges a put.
type Receipt struct {
	Key     string   `json:"key"`
	Size    int64    `json:"size"`
	Holders []string `json:"holders"` // the ids of three or more nodes that have synced the blob
}

// Route is the outcome of a lookup.
type Route struct {
	Owner Peer `json:"owner"`
	Hops  int  `json:"hops"`
}

// Placement says where a blob's durable copies are.
type Placement struct {
	Key     string `json:"key"`
	Size    int64  `json:"size"`
	Holders []Peer `json:"holders"`
	// ForCourses counts those of them that keep it only for courses, which may be retired.
	ForCourses int `json:"for_courses,omitempty"`
	// Retired counts those of the latter that will free it when a wait is over. A revoked member's puts count in both, once they are retired.
	Retired int `json:"retired,omitempty"`
}

// Status is what a node knows of itself and its surroundings.
type Status struct {
	// PublicURL is where people who have no node can open courses, if the node has been told.
	PublicURL string `json:"public_url,omitempty"`

	Peer
	Guest    bool   `json:"guest,omitempty"` // others cannot dial it, so it owns and keeps nothing
	Ready    bool   `json:"ready"`
	Voting   bool   `json:"voting"`             // it has its votes back after a reboot, or needs none
	Resting  string `json:"resting,omitempty"`  // why it spares the machine, such as "on battery"
	Draining bool   `json:"draining,omitempty"` // it is handing its copies over
	Drained  bool   `json:"drained,omitempty"`  // switching it off now costs nothing
	Round    uint64 `json:"round"`              // gossip rounds since it started
	RoundMS  int64  `json:"round_ms"`

	// Login is set if a person has signed in on this machine.
	Login *Login `json:"login,omitempty"`

	// CatchingUp says that calls wait, since the node has yet to compare the authority's orders with others.
	CatchingUp bool `json:"catching_up,omitempty"`

	Successors   []Peer `json:"successors"`             // nearest first
	Predecessors []Peer `json:"predecessors,omitempty"` // nearest first
	Fingers      []Peer `json:"fingers,omitempty"`
	Population   int    `json:"population"` // its estimate of the number of members

	// Missing has the ids of the keepers that it has lost touch with, and that nobody has written off.
	// In a large network a node knows only of those around its own place on the ring.
	Missing []string `json:"missing,omitempty"`
	// LastWriteOff is the latest date on a write-off that it has.
	LastWriteOff time.Time `json:"last_write_off,omitzero"`
	// WriteOffs is how many it knows to have been given.
	WriteOffs int `json:"write_offs,omitzero"`
	// Night is set on a lab machine that closes: "spared", since those that stay on suffice, "keeping", "handing-over" or "handed-over".
	Night string `json:"night,omitempty"`
	// Start is how its process began: "first", "restart", which keeps its votes, or "reboot".
	Start string `json:"start"`
	// StandingVouches has the dates, in Unix milliseconds, of those that are in force.
	StandingVouches []int64 `json:"standing_vouches,omitempty"`

	// Margin is zero unless the keepers around it are spread over three campuses or more. At three, the most, they
	// need no operator after losing any one campus and two machines besides.
	Margin int `json:"margin"`

	Store Usage `json:"store"` // durable copies
	Cache Usage `json:"cache"` // disposable copies

	Read Origins `json:"read_bytes"` // what its gets have brought since it started

	Repaired Usage `json:"repaired"` // copies that it has fetched to replace lost ones

	Warnings []string `json:"warnings,omitempty"` // troubles, each a sentence for a person
	Troubles []string `json:"troubles,omitempty"` // a code for each warning, such as "clock"
}

// Login is who has signed in on a machine, and how long that makes it a member.
type Login struct {
	Name  string    `json:"name"`
	Until time.Time `json:"until"`
	State string    `json:"state"`
	// SignedOut says that Until was brought forward, since the person has signed in on too many other machines.
	SignedOut bool `json:"signed_out,omitempty"`
}

// The states of a Login.
const (
	SignedIn     = "signed-in"
	LoginDue     = "due" // it is time to sign in again
	LoginLapsed  = "lapsed"
	LoginRevoked = "revoked"
)

// Listening is the line that `driftwood node --json` prints once it listens.
type Listening struct {
	ID   string `json:"id"`
	Addr string `json:"addr"`
	API  string `json:"api"`
}

// Usage counts blobs and their bytes.
type Usage struct {
	Blobs int64 `json:"blobs"`
	Bytes int64 `json:"bytes"`
	Limit int64 `json:"limit,omitempty"` // the most bytes allowed
}

// Origins divides bytes by where they came from.
type Origins struct {
	Machine   int64 `json:"machine"`
	Campus    int64 `json:"campus"`
	Elsewhere int64 `json:"elsewhere"` // they crossed into the campus for this node, even if through another
}

// Notes is one page of the keys that are filed under a label.
type Notes struct {
	Keys     []string `json:"keys"`
	Complete bool     `json:"complete"` // a quorum proves that no acknowledged note is missing from the page
}

// Note is a note's text. JSON carries it in base64.
type Note struct {
	Text []byte `json:"text"`
}

// Takedown says whether the authority has taken a key down.
type Takedown struct {
	TakenDown bool `json:"taken_down"`
}
