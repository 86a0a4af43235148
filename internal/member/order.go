package member

import (
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// OrderKind is what an order asks for. Only a Withdrawal undoes another, and it names that one. A Lapse takes the place
// of others, and forbids all that they did. So their sequence does not matter, and a replay can do nothing.
type OrderKind uint8

const (
	// Revoke expels some members for good.
	Revoke OrderKind = 1 + iota
	// Takedown erases some blobs for good.
	Takedown
	// LegacyWriteOff is a WriteOff from before data format 4, which was obeyed without leaving a gap.
	LegacyWriteOff
	// Found lets the node that has it in its data folder begin the network. To the others it is news
	// that this was done.
	Found
	// Vouch says that some runs of nodes, named by their incarnations, started on their own latest disks.
	Vouch
	// RollCall names the runs that answered the WriteOff of the same date.
	RollCall
	// WriteOff says that some machines, as they were at the order's date, will not come back.
	WriteOff
	// StandingVouch says that no disk is ever restored. Its date is its name.
	StandingVouch
	// Withdrawal ends one StandingVouch for good.
	Withdrawal
)

// TakedownList erases the blobs on a list, which it names by the key of its first sheet.
const TakedownList OrderKind = 10

// These name spans of partitions that the WriteOff of the same date has found lost.
const (
	// Abandon leaves a gap there for ever. The other two are signed only once every machine that may store has it.
	Abandon OrderKind = 11 + iota
	// Replace lets the keepers that are left go on without a quorum that is written off.
	Replace
	// Afresh lets the runs of the RollCall begin a new history where nobody has one.
	Afresh
)

// Summons has the guests that may store call one node, which is calling the roll, and former keepers bring their records.
const Summons OrderKind = 14

// Lapse makes void the readers' credentials that expire by some time, and so ends their revocations: see revocation.go.
const Lapse OrderKind = 15

// Door lists the door keys, hands one out, and may end those before it: see door.go.
const Door OrderKind = 24

// Rekey gives a member a new key, and ends its others: see keyring.go.
const Rekey OrderKind = 136

// A new kind below FirstOfMember is general: every node has all of those before it serves, so there must be few. From here on,
// the subject starts with a member's id, and a node that is catching up asks only for those about the members that it meets.
const FirstOfMember OrderKind = 128

const (
	// MaxOfKind is the most orders of one kind that a node keeps, in about 25 MB, and the most members that are revoked at one time.
	// It is twice the size of the consortium. No kind takes room from another.
	MaxOfKind = 1 << 17
	// MaxNamed is how many ids fit in one message, under one signature.
	MaxNamed   = 100
	maxSubject = 8*MaxNamed + 4 // with room for an Expiry
	// MaxOrder is the most that Order.Write appends.
	MaxOrder = 1 + 8 + 2 + maxSubject + len(Signature{})
)

// Order is the authority's word to every node. Kinds that this version does not know have the same
// shape, so it can pass them on.
type Order struct {
	Kind      OrderKind
	Issued    int64 // Unix milliseconds
	subject   string
	Signature Signature
	// Founder is the node that used a Found order, or zero if that is not known. The authority cannot know it, so it is not
	// signed: the founder adds it, and it travels beside the order.
	Founder ring.ID
}

// TakedownOf is the order, not yet signed, to erase a few blobs. ErasureOf takes any number.
func TakedownOf(keys ...blob.Key) Order {
	return Order{Kind: Takedown, subject: string(joinKeys(keys))}
}

// WriteOffsOf are the orders, not yet signed, that give these machines up for lost.
func WriteOffsOf(ids []ring.ID) (orders []Order) {
	for some := range slices.Chunk(ids, MaxNamed) {
		var w wire.Writer
		for _, id := range some {
			w.U64(uint64(id))
		}
		orders = append(orders, Order{Kind: WriteOff, subject: string(w)})
	}
	return orders
}

// NamingRuns returns the orders, not yet signed, of kind Vouch or RollCall that name these runs.
// Those that name spans have the same form, with a number for each.
func NamingRuns(kind OrderKind, runs []uint32) (orders []Order) {
	for some := range slices.Chunk(runs, maxSubject/4) {
		var w wire.Writer
		for _, run := range some {
			w.U32(run)
		}
		orders = append(orders, Order{Kind: kind, subject: string(w)})
	}
	return orders
}

// Replacements returns the orders, not yet signed, that bring puts back to abandoned spans: those that have lost their quorum,
// and those that some runs are to start afresh.
func Replacements(lost, blank, runs []uint32) []Order {
	if len(blank) == 0 {
		runs = nil
	}
	return slices.Concat(NamingRuns(Replace, lost), NamingRuns(Afresh, blank), NamingRuns(RollCall, runs))
}

// SummonsTo is the Summons, not yet signed, to a node at an address.
func SummonsTo(id ring.ID, at netip.AddrPort) Order {
	w := wire.Writer(Revocation(id).subject)
	w.Addr(at)
	return Order{Kind: Summons, subject: string(w)}
}

// Addr is where a Summons says that its node is.
func (o Order) Addr() netip.AddrPort {
	r := wire.NewReader([]byte(o.subject))
	r.U64()
	return r.Addr()
}

// WithdrawalOf is the order, not yet signed, that ends the StandingVouch with that date.
func WithdrawalOf(issued int64) Order {
	var w wire.Writer
	w.U64(uint64(issued))
	return Order{Kind: Withdrawal, subject: string(w)}
}

// Withdrawn is the date of the StandingVouch that a Withdrawal ends.
func (o Order) Withdrawn() int64 { return int64(wire.NewReader([]byte(o.subject)).U64()) }

// Runs are those that a Vouch or a RollCall names.
func (o Order) Runs() (runs []uint32) {
	r := wire.NewReader([]byte(o.subject))
	for range len(o.subject) / 4 {
		runs = append(runs, r.U32())
	}
	return runs
}

// Spans are those that an Abandon, a Replace or an Afresh names, a number for each.
func (o Order) Spans() []uint32 { return o.Runs() }

// Nodes are those that a WriteOff gives up, or a Revoke expels.
func (o Order) Nodes() (ids []ring.ID) {
	r := wire.NewReader([]byte(o.subject))
	for range len(o.subject) / 8 {
		ids = append(ids, ring.ID(r.U64()))
	}
	return ids
}

// Node is the first of those, or the one that a Summons names.
func (o Order) Node() ring.ID { return ring.ID(wire.NewReader([]byte(o.subject)).U64()) }

// About returns the members that an order is about, if it matters only to those who deal with them.
func (o Order) About() []ring.ID {
	switch {
	case o.Kind == Revoke:
		return o.Nodes()
	case o.Kind >= FirstOfMember:
		return []ring.ID{o.Node()}
	}
	return nil
}

// IsGeneral reports whether an order is about neither certain keys nor certain members. The others come by the thousand.
func (o Order) IsGeneral() bool { return !o.IsTakedown() && o.About() == nil }

// IsTakedown tells the kind that is about certain keys.
func (o Order) IsTakedown() bool { return o.Kind == Takedown }

// Keys are what a Takedown erases.
func (o Order) Keys() []blob.Key { return splitKeys([]byte(o.subject)) }

// Key is the first of those, or the one by which a TakedownList names its list.
func (o Order) Key() (key blob.Key) {
	copy(key[:], o.subject)
	return key
}

// Time is when the order was signed, by the authority's clock.
func (o Order) Time() time.Time { return time.UnixMilli(o.Issued).UTC() }

// String is what the order says, in the words of the command that gives it.
func (o Order) String() string {
	switch o.Kind {
	case Revoke:
		return "revoke " + strings.Trim(fmt.Sprint(o.Nodes()), "[]")
	case Lapse:
		return fmt.Sprintf("lapse of readers' credentials up to %v", o.Ends())
	case Door:
		return o.Doors().String()
	case Rekey:
		number, key := o.NewKey()
		return fmt.Sprintf("rekey %v number %d %x", o.Node(), number, key[:8])
	case TakedownList:
		return "takedown list " + o.Key().String()
	case Takedown:
		return "takedown " + strings.Trim(fmt.Sprint(o.Keys()), "[]")
	case WriteOff, LegacyWriteOff:
		return "write-off " + strings.Trim(fmt.Sprint(o.Nodes()), "[]")
	case Found:
		return "found"
	case Vouch:
		return fmt.Sprintf("vouch for %d runs", len(o.Runs()))
	case StandingVouch:
		return "standing vouch"
	case Withdrawal:
		return fmt.Sprintf("withdrawal of standing vouch %d", o.Withdrawn())
	case RollCall:
		return fmt.Sprintf("roll-call of %d runs", len(o.Runs()))
	case Summons:
		return "summons to " + o.Node().String()
	case Abandon:
		return fmt.Sprintf("abandon %d ranges of keys", len(o.Spans()))
	case Replace:
		return fmt.Sprintf("replace the lost keepers of %d ranges of keys", len(o.Spans()))
	case Afresh:
		return fmt.Sprintf("start %d ranges of keys afresh", len(o.Spans()))
	case DefaultQuota, MemberQuota:
		return o.describeQuota()
	case SetWait:
		return o.describeWait()
	case Close:
		return o.describeClosure()
	default:
		return fmt.Sprintf("kind-%d %x", o.Kind, o.subject)
	}
}

// Write appends 74 or 75 bytes and the subject.
func (o Order) Write(w *wire.Writer) {
	o.writeClaims(w)
	w.Raw(o.Signature[:])
}

// Marshal returns what Write appends, and then the Founder, if there is one.
func (o Order) Marshal() []byte {
	var w wire.Writer
	if o.Write(&w); o.Founder != 0 {
		w.U64(uint64(o.Founder))
	}
	return w
}

func (o Order) writeClaims(w *wire.Writer) {
	w.U8(uint8(o.Kind))
	w.U64(uint64(o.Issued))
	w.Bytes([]byte(o.subject))
}

func (o Order) statement() []byte {
	w := wire.Writer("driftwood order 1\x00")
	o.writeClaims(&w)
	return w
}

// ReadOrder takes what Order.Write wrote. It does not check the signature.
func ReadOrder(r *wire.Reader) (o Order) {
	o.Kind, o.Issued = OrderKind(r.U8()), int64(r.U64())
	o.subject = string(r.Raw(r.Count(maxSubject)))
	r.Fill(o.Signature[:])
	return o
}

// ParseOrder reads what Marshal wrote, if this network's authority signed it.
func (n Network) ParseOrder(text []byte) (Order, bool) {
	r := wire.NewReader(text)
	o := ReadOrder(r)
	if o.Kind == Found && r.More() {
		o.Founder = ring.ID(r.U64())
	}
	return o, r.OK() && n.Ordered(o)
}

// Ordered reports whether the network's authority signed o.
func (n Network) Ordered(o Order) bool { return ed25519.Verify(n[:], o.statement(), o.Signature[:]) }

// Order dates and signs an order.
func (i Issuer) Order(o Order, now time.Time) Order {
	o.Issued = now.UnixMilli()
	o.Signature = Signature(ed25519.Sign(ed25519.PrivateKey(i), o.statement()))
	return o
}
