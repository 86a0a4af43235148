package member

import (
	"fmt"
	"slices"
	"strings"

	"driftwood/internal/blob"
	"driftwood/internal/wire"
)

const (
	// MaxListed is the most keys on one list: some 130 GB of parts.
	MaxListed = 1 << 16
	// MaxWrit is the most that Writ.Marshal returns.
	MaxWrit = MaxOrder + MaxListed*len(blob.Key{})
	// sheetKeys fill a message.
	sheetKeys = 28
)

// A Writ is an order as the authority keeps it and hands it to a node: with the list that it names, if any.
type Writ struct {
	Order
	List []blob.Key
}

// ErasureOf is the one writ, not yet signed, that takes all these keys down.
func ErasureOf(keys []blob.Key) Writ {
	if len(keys)*len(blob.Key{}) <= maxSubject {
		return Writ{Order: TakedownOf(keys...)}
	}
	first := SheetsOf(keys)[0].Key()
	return Writ{Order{Kind: TakedownList, subject: string(first[:])}, keys}
}

// Marshal returns the order, and then the keys.
func (w Writ) Marshal() []byte { return append(w.Order.Marshal(), joinKeys(w.List)...) }

// ParseWrit reads what Marshal wrote, if this network's authority signed the order and the list is the one that it names.
func (n Network) ParseWrit(text []byte) (Writ, bool) {
	r := wire.NewReader(text)
	order, rest := ReadOrder(r), r.Rest()
	if !r.OK() || !n.Ordered(order) {
		return Writ{}, false
	}
	writ := Writ{order, splitKeys(rest)}
	if order.Kind != TakedownList {
		return writ, len(rest) == 0
	}
	return writ, len(writ.List) > 0 && SheetsOf(writ.List)[0].Key() == order.Key()
}

// Name is the same for all orders that say the same, and will do as a file's name.
func (o Order) Name() string {
	name := strings.ReplaceAll(o.String(), " ", "-")
	switch {
	case o.IsTakedown() && len(o.subject) > len(blob.Key{}):
		return "takedowns-" + blob.KeyOf([]byte(name)).String()
	case o.Kind == Revoke && len(o.Nodes()) > 1:
		return "revocations-" + blob.KeyOf([]byte(name)).String()
	case o.Kind == Lapse:
		return fmt.Sprintf("lapse-%d", uint32(o.Ends()))
	}
	return name
}

// A Sheet is a piece of a list that fits in one message: its height, and some keys. At height zero those are on the list,
// and above that they are the keys of lower sheets. So the sheets make a hash tree, and each can be checked as it comes.
type Sheet []byte

// SheetsOf cuts up a list. Each sheet comes before those that it names.
func SheetsOf(keys []blob.Key) (sheets []Sheet) {
	for height := byte(0); ; height++ {
		var row []Sheet
		var above []blob.Key
		for some := range slices.Chunk(keys, sheetKeys) {
			sheet := append(Sheet{height}, joinKeys(some)...)
			row, above = append(row, sheet), append(above, sheet.Key())
		}
		sheets, keys = append(row, sheets...), above
		if len(row) <= 1 {
			return sheets
		}
	}
}

// Key is the sheet's hash.
func (s Sheet) Key() blob.Key { return blob.KeyOf(s) }

// IsLeaf reports whether the sheet's entries are on the list, and are not other sheets.
func (s Sheet) IsLeaf() bool { return s[0] == 0 }

// Entries are the keys on the sheet.
func (s Sheet) Entries() []blob.Key { return splitKeys(s[1:]) }

func joinKeys(keys []blob.Key) (text []byte) {
	for _, key := range keys {
		text = append(text, key[:]...)
	}
	return text
}

func splitKeys(text []byte) (keys []blob.Key) {
	for ; len(text) >= len(blob.Key{}); text = text[len(blob.Key{}):] {
		keys = append(keys, blob.Key(text))
	}
	return keys
}
