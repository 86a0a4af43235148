package env

import (
	"errors"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/traffic"
	"driftwood/internal/wire"
)

const (
	// MaxEnclosed is the largest body that travels in any offer: one datagram's worth.
	MaxEnclosed = 1 << 10
	// MaxWelcomed is that for a reader who says that it has room: ten datagrams, which TCP also sends before it knows the path.
	MaxWelcomed = 11 << 10
	// Linger is how long an unfinished body waits for another Fetch, with its proven blocks and its own readers.
	// Of those that were never offered, only the last few do.
	Linger = 3 * time.Second
)

// Bodies is the host's part in keeping and moving blobs: storage decides, and never sees a body.
// No method may block. Each done is called once, later, and like any other call into the layer.
type Bodies interface {
	// Offer lets reader fetch a body that is in the store, in the cache, being put from here, or arriving ForClient.
	Offer(key blob.Key, reader peer.Identity) (Offer, bool)
	// Enclose is Offer, but a whole body of up to most bytes comes in place of a ticket. Its done may be called at once.
	Enclose(now peer.Time, key blob.Key, reader peer.Identity, most int64, done func(peer.Time, Offer, bool))
	// Holds says how much there is of a body that could be offered.
	Holds(key blob.Key) (Holding, bool)
	// Size is that of a copy in the store.
	Size(key blob.Key) int64
	// Fetch pulls a body, and proves each block against the key as it comes. A source that sends a wrong one is dropped.
	// Unless it is ForClient, success means that it is synced in the store. A source may be this node itself.
	//
	// A body ForClient is passed on as it arrives. If its fetch fails or is cancelled, it stays for Linger,
	// and the next Fetch of the key carries on with it. Storage cancels one that takes too long.
	Fetch(key blob.Key, size int64, purpose Purpose, first Source, done func(peer.Time, Fetched)) Transfer
	// Discard has an unfinished body linger no more: its readers are refused as soon as no Fetch works on it.
	Discard(key blob.Key)
	// UploadRate is the best guess at what this node can send, in bytes a second.
	UploadRate() int64
	// Check hashes this node's copies of a blob again, and reports whether it found a sound one in the store.
	// If that one is bad it is dropped, and the node is told so first. One that cannot be read just now stays.
	Check(key blob.Key, done func(now peer.Time, sound bool))
	// Scrub is Check for one who can wait for the disk to have nothing better to do.
	Scrub(key blob.Key, done func(now peer.Time, sound bool))
	// Touch is Check without the hash: it reports whether the copy's file can be read now.
	Touch(key blob.Key, done func(now peer.Time, there bool))
	// Delete removes a blob from the store, before any later Fetch or Check of it takes effect.
	Delete(key blob.Key)
	// Space is how many bytes the store holds, and how many it could, given its limit and the disk.
	Space() (used, limit int64)
	// Cached is how much of that limit the store could take only from the cache.
	Cached() int64
	// Writable is false while the disk refuses new copies, whatever its space.
	Writable() bool
}

// Offer is a source's "I have it".
type Offer struct {
	Size     int64
	Ticket   []byte // admits the reader to the transfer
	Body     []byte // in place of a ticket: see Bodies.Enclose
	Busy     bool   // its uplink has a backlog: use it only if nobody else will do
	Engaged  bool   // it is sending to others, and has less than a laptop's link left for one more
	Arriving bool   // the source is still fetching it
	// Wait is about how long its disk would take over a get of the body, or zero if that is prompt.
	// Each source reads all of a body, so one that has a Wait is not worth adding to a transfer.
	Wait time.Duration
	// Swamped says that its disk has so many reads waiting that a get would be late. Wait is then unknown.
	Swamped bool
}

// waits are the values that Offer.Wait can have in a message, where it takes four bits. The last code is for Swamped.
var waits = [...]time.Duration{0, 15e6, 25e6, 40e6, 60e6, 80e6, 110e6, 150e6, 200e6, 270e6, 360e6, 480e6, 640e6, 850e6, 1500e6}

func (m Offer) waitCode() int {
	if m.Swamped {
		return len(waits)
	}
	code, _ := slices.BinarySearch(waits[:len(waits)-1], m.Wait)
	return code
}

func (m *Offer) setWaitCode(bits [4]bool) {
	code := 0
	for i, set := range bits {
		if set {
			code |= 1 << i
		}
	}
	m.Swamped, m.Wait = code == len(waits), waits[min(code, len(waits)-1)]
}

func (m Offer) Write(w *wire.Writer) {
	code := m.waitCode()
	w.Flags(m.Busy, m.Arriving, len(m.Body) > 0, m.Engaged, code&1 != 0, code&2 != 0, code&4 != 0, code&8 != 0)
	w.Uvarint(uint64(m.Size))
	if len(m.Body) > 0 {
		w.Bytes(m.Body)
	} else {
		w.Bytes(m.Ticket)
	}
}

func (m *Offer) Read(r *wire.Reader) {
	const maxTicket = 128
	var enclosed bool
	var code [4]bool
	r.Flags(&m.Busy, &m.Arriving, &enclosed, &m.Engaged, &code[0], &code[1], &code[2], &code[3])
	m.setWaitCode(code)
	size := r.Uvarint()
	if size > blob.MaxSize {
		r.Fail()
		return
	}
	m.Size = int64(size)
	if enclosed {
		m.Body = r.Raw(r.Count(MaxWelcomed))
	} else {
		m.Ticket = r.Raw(r.Count(maxTicket))
	}
}

// Holding is how many of a body's bytes a node has.
type Holding struct{ Size, Proven int64 }

// Whole reports whether it has them all.
func (h Holding) Whole() bool { return h.Proven == h.Size }

// Source is a node that has made an Offer.
type Source struct {
	peer.Contact
	Offer
	RTT      time.Duration // zero if unknown
	UsualRTT time.Duration // of messages to its campus; zero if unknown
	Campus   peer.Campus   // the transport remembers the round trip to each
	Near     bool          // on this node's campus
	// Patience is how long it may give no sign of life. Zero leaves that to the transport, which allows a client's source a second.
	// One that waits for its own source, its disk or its uplink says so, and is alive. A relay may bring nothing for six seconds.
	Patience time.Duration
	// ForOthers, on a transfer's first source, has it wait behind the node's own gets if the link is slow.
	ForOthers bool
	// Away, on a transfer's first source, is Env.AwayFromCampus.
	Away bool
	// Dropped takes back a source that a Transfer was given. It ends the pieces that it has begun, and may be added again.
	Dropped bool
}

// Purpose says where a fetched body goes, and how urgent it is.
type Purpose uint8

const (
	ForClient    Purpose = iota // to the clients that wait in Get, and to the cache
	ForPut                      // to the store, while a publisher waits
	ForSpareCopy                // to the store, as repair of each class of traffic
	ForStrandedCopy
	ForThirdCopy
	ForLastCopy
)

// Class is the traffic that such a fetch belongs to.
func (p Purpose) Class() traffic.Class {
	return [...]traffic.Class{
		ForClient: traffic.Client, ForPut: traffic.Client,
		ForSpareCopy: traffic.Background, ForStrandedCopy: traffic.Stranded, ForThirdCopy: traffic.ThirdCopy, ForLastCopy: traffic.LastCopy,
	}[p]
}

// IsRepair reports whether no client waits for the fetch.
func (p Purpose) IsRepair() bool { return p.Class() != traffic.Client }

// Transfer is a Fetch under way.
type Transfer interface {
	// Add gives it one more source of the same size. After its end, that does nothing.
	Add(Source)
	// Cancel makes it end soon, with an error unless it had all the bytes.
	Cancel()
	// Received counts the bytes that it has brought and proven.
	Received() int64
	// Trails reports whether a source had more to send when the latest bytes came.
	Trails() bool
}

// Body is the host's handle on a body that it has checked. Storage only passes it on.
type Body interface{ Size() int64 }

// Fetched is how a Fetch ended.
type Fetched struct {
	Err    error
	Body   Body    // if it was ForClient. It is valid only while done runs
	Shares []Share // of the sources that were tried, whether or not it succeeded
}

// Share is one source's part in a Fetch.
type Share struct {
	ID    ring.ID
	Bytes int64 // that were proven
	Fault Fault
}

// Fault is why a Fetch gave a source up.
type Fault uint8

const (
	NoFault Fault = iota
	Silent
	Refused
	Lied // it sent a block that is not the key's. No honest node passes one on
)

// Errors of a Fetch that storage acts on. Any other blames the sources, and others are tried.
var (
	ErrWrongBytes = errors.New("the bytes received are not the key's") // a source Lied, and no other was left
	ErrNoRoom     = errors.New("no room for the blob")                 // also a failing disk, or too many transfers
)
