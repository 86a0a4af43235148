package placement

import (
	"bytes"

	"driftwood/internal/blob"
)

// aliasMark is in every alias. At 96 bits, no hash will be found that has it. It follows the key's position.
const (
	aliasMark   = "is an alias."
	aliasMarkAt = 8
)

// Alias is the name that stands for a key in its annex, the slice on the far side of the ring.
// A put registers it there when too few of the key's own keepers are left. It has no body.
func Alias(key blob.Key) blob.Key {
	key[0] ^= 0x80
	copy(key[aliasMarkAt:], aliasMark)
	return key
}

// IsAlias reports whether a name came from Alias.
func IsAlias(name blob.Key) bool { return bytes.HasPrefix(name[aliasMarkAt:], []byte(aliasMark)) }
