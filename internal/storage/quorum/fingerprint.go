package quorum

import (
	"crypto/sha256"
	"encoding/binary"

	"driftwood/internal/wire"
)

// A fingerprint stands for a member that the reader of a message has probably met. Two may share one, by chance or
// by design, so a checksum of all the members shows whether the reader has found the right ones.
type fingerprint [3]byte

// briefFrom is how many new members are worth a checksum, and the risk of a second message.
const briefFrom = 4

func (m Member) fingerprint() fingerprint {
	n := m.Incarnation ^ m.Disk
	return fingerprint{byte(n >> 16), byte(n >> 8), byte(n)}
}

func checksum(members []Member) uint64 {
	var w wire.Writer
	for _, m := range members {
		m.write(&w)
	}
	sum := sha256.Sum256(w)
	return binary.BigEndian.Uint64(sum[:])
}

// recall returns the one member that has a fingerprint, or else the zero Member.
func (k *Known) recall(f fingerprint) (found Member) {
	ambiguous := false
	consider := func(m Member) bool {
		if m.fingerprint() == f {
			found, ambiguous = m, ambiguous || found != Member{} && found != m
		}
		return true
	}
	for _, h := range k.Histories {
		for i := range h.Active {
			for _, m := range h.Active[i].Members {
				consider(m)
			}
		}
	}
	if k.Others != nil {
		k.Others(consider)
	}
	if ambiguous {
		return Member{}
	}
	return found
}
