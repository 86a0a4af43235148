package member

import (
	"crypto/ed25519"
	"fmt"
	"time"

	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// The network's key, the root, can stay offline, since the enrolment server needs only a door key. That certifies members who may
// only read, and whose ids are set apart. So its thief can read, but cannot publish, store, sign an order or pose as one who may.
// A hello has no room for a chain of certificates. So the root derives all its door keys in advance and signs their list,
// and a certificate names its signer by number. journal/decisions/door-keys.md has the construction.

// MaxDoors is how many door keys a network has. They are numbered from 1, and 0 stands for the root.
const MaxDoors = 16

// The ids that a door key may certify end in these 20 bits, and the root draws no such id.
const doorMask, doorSuffix ring.ID = 1<<20 - 1, 0xd002d

// DoorID is the id, next to a given one on the ring, that a door key may certify.
func DoorID(near ring.ID) ring.ID { return near&^doorMask | doorSuffix }

// IsDoorID reports whether a door key may certify an id.
func IsDoorID(id ring.ID) bool { return id == DoorID(id) }

// Doors is what an order of the kind Door says. The zero value knows no door.
type Doors struct {
	Latest uint8 // the keys up to this one have been handed out
	Ended  uint8 // the keys up to this one are void, with all that they have certified
	keys   string
}

// Doors is zero unless the order is of the kind Door.
func (o Order) Doors() Doors {
	if o.Kind != Door || len(o.subject) < 2+MaxDoors*len(PublicKey{}) {
		return Doors{}
	}
	return Doors{o.subject[0], o.subject[1], o.subject[2:]}
}

// Key returns the public half of a door key, if that is known.
func (d Doors) Key(number uint8) (key PublicKey, isKnown bool) {
	if d.keys == "" || number < 1 || number > MaxDoors {
		return key, false
	}
	copy(key[:], d.keys[int(number-1)*len(key):])
	return key, true
}

// HasEnded reports whether a door key is void. The root never is.
func (d Doors) HasEnded(number uint8) bool { return number != 0 && number <= d.Ended }

// Merge is what two orders say together, whichever came first. All of a network's have the same keys.
func (d Doors) Merge(other Doors) Doors {
	return Doors{max(d.Latest, other.Latest), max(d.Ended, other.Ended), max(d.keys, other.keys)}
}

func (d Doors) String() string {
	if d.Ended == 0 {
		return fmt.Sprintf("door %d", d.Latest)
	}
	return fmt.Sprintf("door %d ending those up to %d", d.Latest, d.Ended)
}

// SignerOf returns the key whose signature a certificate needs. There is none if it names a door key that is not known,
// or claims more than one can grant. Whether that key has ended since is for the caller to judge.
func (n Network) SignerOf(c Certificate, doors Doors) (_ PublicKey, exists bool) {
	if c.Door == 0 {
		return PublicKey(n), true
	}
	key, isKnown := doors.Key(c.Door)
	return key, isKnown && c.IsReader() && IsDoorID(c.ID)
}

// Admitted is Certified, but also takes the word of a door key.
func (n Network) Admitted(c Certificate, doors Doors) bool {
	signer, exists := n.SignerOf(c, doors)
	return exists && ed25519.Verify(signer[:], c.Statement(), c.Signature[:])
}

// A Signer is what it takes to admit members: the root, or a door key.
type Signer struct {
	Network Network
	Secret  Secret
	Doors   Order // of the kind Door
	Number  uint8 // of the door key, or 0 for the root
	Key     ed25519.PrivateKey
	Readers Secret // a door's source of reader keys
}

// Certify signs that key belongs to the member id. The campus must have passed CheckCampus.
func (s Signer) Certify(id ring.ID, key PublicKey, terms Terms) Certificate {
	c := Certificate{ID: id, Key: key, Terms: terms, Door: s.Number}
	c.Signature = Signature(ed25519.Sign(s.Key, c.Statement()))
	return c
}

// Root is the issuer as a Signer. Its order is the bare list of door keys, which hands out none, and so needs no date.
func (i Issuer) Root() Signer {
	return Signer{i.Network(), i.Secret(), i.doorOrder(0, 0, time.UnixMilli(0)), 0, ed25519.PrivateKey(i), Secret{}}
}

// Door returns a door key, with the order that hands it out and makes those up to ended void.
func (i Issuer) Door(number, ended uint8, now time.Time) Signer {
	return Signer{i.Network(), i.Secret(), i.doorOrder(number, ended, now), number, i.doorKey(number), i.readersSecret(ended)}
}

func (i Issuer) doorOrder(latest, ended uint8, now time.Time) Order {
	w := wire.Writer{latest, ended}
	for before := range uint8(MaxDoors) {
		key := PublicKeyOf(i.doorKey(before + 1))
		w.Raw(key[:])
	}
	return i.Order(Order{Kind: Door, subject: string(w)}, now)
}

// doorKey tells nothing of the root, nor of any other door key.
func (i Issuer) doorKey(number uint8) ed25519.PrivateKey {
	return DeriveKey(ed25519.PrivateKey(i).Seed(), nil, fmt.Sprint("driftwood door key 1 number ", number))
}
