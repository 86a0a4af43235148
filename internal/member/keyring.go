package member

import (
	"bytes"
	"cmp"

	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// RekeyOf is the order, not yet signed, that makes a key the only one of a member. Its first key counts as number 0.
func RekeyOf(id ring.ID, number uint32, key PublicKey) Order {
	var w wire.Writer
	w.U64(uint64(id))
	w.U32(number)
	w.Raw(key[:])
	return Order{Kind: Rekey, subject: string(w)}
}

// NewKey is the key that a Rekey gives to its Node, with its number.
func (o Order) NewKey() (number uint32, key PublicKey) {
	r := wire.NewReader([]byte(o.subject))
	r.U64()
	number = r.U32()
	r.Fill(key[:])
	return number, key
}

// outranks goes by number. Only an authority that was restored can give one twice, and then the later order wins.
func (o Order) outranks(other Order) bool {
	number, key := o.NewKey()
	otherNumber, otherKey := other.NewKey()
	return cmp.Or(cmp.Compare(number, otherNumber), cmp.Compare(o.Issued, other.Issued), bytes.Compare(key[:], otherKey[:])) > 0
}

// A Keyring is what the orders so far say about keys, in whatever sequence they came. The zero one has had none.
type Keyring struct {
	Doors  Doors
	rekeys map[ring.ID]Order
}

// Take takes a genuine order, and reports whether it changes anything.
func (k *Keyring) Take(o Order) (isNews bool) {
	if o.Kind != Rekey {
		before := k.Doors
		k.Doors = before.Merge(o.Doors())
		return k.Doors != before
	}
	if !o.outranks(k.rekeys[o.Node()]) {
		return false
	}
	if k.rekeys == nil {
		k.rekeys = map[ring.ID]Order{}
	}
	k.rekeys[o.Node()] = o
	return true
}

// IsCurrent reports whether a certificate is for its member's present key. A record that an earlier key signed stays valid,
// but whatever must not outlast a theft asks this of the certificate that Network.Verify returns.
func (k *Keyring) IsCurrent(c Certificate) bool {
	order, isReplaced := k.rekeys[c.ID]
	if !isReplaced {
		return true
	}
	_, key := order.NewKey()
	return c.Key == key
}
