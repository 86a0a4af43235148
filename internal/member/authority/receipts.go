package authority

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"io/fs"
	"os"

	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// receipt is a signed copy of a member's record. The member keeps it, since a backup of this folder may be older than the member.
func (a *Authority) receipt(id ring.ID, invitation Invitation) ([]byte, error) {
	record, err := json.Marshal(invitation)
	return append(ed25519.Sign(ed25519.PrivateKey(a.issuer), receiptStatement(id, record)), record...), err
}

func receiptStatement(id ring.ID, record []byte) []byte {
	w := wire.Writer("driftwood receipt 1\x00")
	w.U64(uint64(id))
	w.Raw(record)
	return w
}

// Recall writes a member's record again from its receipt, if the record is missing and the receipt is true.
func (a *Authority) Recall(id ring.ID, receipt []byte) error {
	if _, err := os.Stat(a.memberPath(id)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	r, network := wire.NewReader(receipt), a.Network()
	signature, record := r.Raw(ed25519.SignatureSize), r.Rest()
	var invitation Invitation
	if !r.OK() || !ed25519.Verify(network[:], receiptStatement(id, record), signature) || json.Unmarshal(record, &invitation) != nil {
		return nil
	}
	if err := a.registerCampus(invitation.Campus); err != nil {
		return err
	}
	if err := writeJSON(a.memberPath(id), invitation); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}
