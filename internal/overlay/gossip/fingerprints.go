package gossip

import (
	"encoding/binary"

	"driftwood/internal/peer"
	"driftwood/internal/wire"
)

// Hash covers all that is said of a peer, so that two nodes notice if they disagree on its role or its address.
func Hash(info *peer.Info) uint64 {
	var role [8]byte
	w, ip := wire.Writer(role[:0]), info.Addr.Addr().As16()
	info.Role.Write(&w)
	w.U16(info.Addr.Port())
	return Mix(Mix(uint64(info.ID)^binary.BigEndian.Uint64(w[:8])) ^ binary.BigEndian.Uint64(ip[8:]))
}

// Fingerprints say in two bytes a peer which peers a node has. They are salted with their message's stamp,
// so a collision hides a peer only once.
type Fingerprints []byte

// ReadFingerprints takes the rest of a message, which may hold at most limit.
func ReadFingerprints(r *wire.Reader, limit int) Fingerprints {
	prints := r.Rest()
	if len(prints)%2 != 0 || len(prints) > 2*limit {
		r.Fail()
		return nil
	}
	return prints
}

func fingerprint(info *peer.Info, salt uint16) uint16 { return uint16(Mix(Hash(info) + uint64(salt))) }

// With appends a peer's.
func (f Fingerprints) With(info *peer.Info, salt uint16) Fingerprints {
	return binary.BigEndian.AppendUint16(f, fingerprint(info, salt))
}

// Has reports whether a peer's is among them.
func (f Fingerprints) Has(info *peer.Info, salt uint16) bool { return f.Index(info, salt) >= 0 }

// Index is the place of a peer's, or -1.
func (f Fingerprints) Index(info *peer.Info, salt uint16) int {
	return f.index(fingerprint(info, salt))
}

func (f Fingerprints) index(sought uint16) int {
	for i := 0; i < len(f); i += 2 {
		if binary.BigEndian.Uint16(f[i:]) == sought {
			return i / 2
		}
	}
	return -1
}

// Without lists those that are not among others.
func (f Fingerprints) Without(others Fingerprints) (rest Fingerprints) {
	for i := 0; i < len(f); i += 2 {
		if others.index(binary.BigEndian.Uint16(f[i:])) < 0 {
			rest = append(rest, f[i:i+2]...)
		}
	}
	return rest
}
