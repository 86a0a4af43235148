package rpc

import "driftwood/internal/peer"

// Kind is what a request asks for. docs/protocol.md has the bytes of each.
type Kind uint8

const (
	Ask       Kind = iota // can you send this body?
	Suspect               // your copy may be bad
	_                     // was Read in data format 2
	Notes                 // your vote, and the keys under this label
	Locate                // look this key's preference list up for me
	_                     // was Write: nodes of that format count votes without a margin
	Store                 // fetch this body and keep it
	Relay                 // these records are new (no reply)
	Publish               // these blobs have new holders: relay that
	_                     // was Report
	Split                 // the digests of your records on this arc
	List                  // your records on this arc, but for those that I have
	Heartbeat             // are you there, and do we agree on what we share?
	Compare               // the digests of what we share on this arc
	Share                 // I hold these, or no longer do: do you?
	Vouch                 // is your copy sound, and staying?
	Greet                 // I have restarted: what did you last see of me?
	Attest                // sign that I file this note
	Write                 // sync this record, and vote
	Report                // let us merge histories
	Read                  // your vote, and this key's record under either name

	kinds
)

// Class is what a call's bytes count as, in the terms of the promise on maintenance.
type Class uint8

const (
	Client Class = iota
	Repair
	Maintenance

	classes
)

func anybody(peer.Identity) bool        { return true }
func publisher(from peer.Identity) bool { return from.MayPublish }
func keeper(from peer.Identity) bool    { return from.MayStore }

// rules says who is heard on what, as a caller and as a callee. A member that may only read can ask, and offer
// a body that it has read, and change nothing.
var rules = [kinds]struct {
	mayAsk, mayAnswer func(peer.Identity) bool
	class             Class
}{
	Ask:       {anybody, anybody, Client},
	Suspect:   {anybody, anybody, Client},
	Read:      {anybody, keeper, Client},
	Notes:     {anybody, keeper, Client},
	Locate:    {anybody, keeper, Client},
	Write:     {publisher, keeper, Client},
	Store:     {func(from peer.Identity) bool { return publisher(from) || keeper(from) }, keeper, Client},
	Relay:     {keeper, keeper, Repair},
	Publish:   {keeper, keeper, Repair},
	Report:    {keeper, keeper, Maintenance},
	Split:     {keeper, keeper, Maintenance},
	List:      {keeper, keeper, Repair},
	Heartbeat: {keeper, keeper, Maintenance},
	Compare:   {keeper, keeper, Maintenance},
	Share:     {keeper, keeper, Repair},
	Vouch:     {keeper, keeper, Repair},
	Greet:     {keeper, anybody, Maintenance},
	Attest:    {publisher, keeper, Client},
}
