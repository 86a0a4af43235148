package authority

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"io/fs"
	"os"

	"driftwood/internal/member"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// receipt is a signed copy of a member's record. The member keeps it, since a backup of this folder may be older than the member.
func (a *Authority) receipt(id ring.ID, invitation Invitation) ([]byte, error) {
	record, err := json.Marshal(invitation)
	return append(ed25519.Sign(a.signer.Key, receiptStatement(id, record)), record...), err
}

func receiptStatement(id ring.ID, record []byte) []byte {
	w := wire.Writer("driftwood receipt 1\x00")
	w.U64(uint64(id))
	w.Raw(record)
	return w
}

// readReceipt returns the record in a receipt that the signer of a genuine certificate has made for its id.
func (a *Authority) readReceipt(c member.Certificate, receipt []byte) (invitation Invitation, isGenuine bool) {
	r := wire.NewReader(receipt)
	signer, _ := a.Network().SignerOf(c, a.signer.Doors.Doors())
	signature, record := r.Raw(ed25519.SignatureSize), r.Rest()
	isGenuine = r.OK() && ed25519.Verify(signer[:], receiptStatement(c.ID, record), signature) && json.Unmarshal(record, &invitation) == nil
	return invitation, isGenuine
}

// recall writes a member's record again, if it is missing.
func (a *Authority) recall(id ring.ID, invitation Invitation) error {
	if _, err := os.Stat(a.memberPath(id)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := a.registerCampus(invitation.Campus); err != nil {
		return err
	}
	if err := writeJSON(a.memberPath(id), invitation); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}
