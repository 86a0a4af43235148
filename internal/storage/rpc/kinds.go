package rpc

import "driftwood/internal/peer"

// Kind is what a request asks for. docs/protocol.md has the bytes of each.
type Kind uint8

const (
	Ask       Kind = iota // can you send this body?
	Suspect               // your copy may be bad
	Read                  // your vote, and this key's record
	Notes                 // your vote, and the keys under this label
	Locate                // look this key's preference list up for me
	Write                 // sync this record, and vote
	Store                 // fetch this body and keep it
	Relay                 // these records are new (no reply)
	Publish               // these blobs have new holders: relay that
	Report                // let us merge histories
	Split                 // the digests of your records on this arc
	List                  // your records on this arc, but for those that I have
	Heartbeat             // are you there, and do we agree on what we share?
	Compare               // the digests of what we share on this arc
	Share                 // I hold these, or no longer do: do you?
	Vouch                 // is your copy sound, and staying?
	Greet                 // I have restarted: what did you last see of me?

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

// rules says who is heard on what. A member that may only read can ask, and change nothing.
var rules = [kinds]struct {
	may   func(peer.Identity) bool
	class Class
}{
	Ask:       {anybody, Client},
	Suspect:   {anybody, Client},
	Read:      {anybody, Client},
	Notes:     {anybody, Client},
	Locate:    {anybody, Client},
	Write:     {publisher, Client},
	Store:     {func(from peer.Identity) bool { return publisher(from) || keeper(from) }, Client},
	Relay:     {keeper, Repair},
	Publish:   {keeper, Repair},
	Report:    {keeper, Maintenance},
	Split:     {keeper, Maintenance},
	List:      {keeper, Repair},
	Heartbeat: {keeper, Maintenance},
	Compare:   {keeper, Maintenance},
	Share:     {keeper, Repair},
	Vouch:     {keeper, Repair},
	Greet:     {keeper, Maintenance},
}
