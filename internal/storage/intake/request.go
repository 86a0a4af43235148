package intake

import (
	"driftwood/internal/blob"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/placement"
	"driftwood/internal/wire"
)

// Request asks a keeper to fetch a body and keep it.
type Request struct {
	Key    blob.Key
	Size   int64
	Reason placement.Reason
	Pass   fetch.Pass // the sender's, if it has no durable copy
	// Holders are the others that have a copy. Those that cannot be reached have no address.
	Holders fetch.Referrals
}

func (m Request) Write(w *wire.Writer) {
	w.Raw(m.Key[:])
	w.Uvarint(uint64(m.Size))
	w.U8(uint8(m.Reason))
	w.Uvarint(uint64(m.Pass))
	m.Holders.Write(w)
}

func (m *Request) Read(r *wire.Reader) {
	r.Fill(m.Key[:])
	m.Size, m.Reason, m.Pass = fetch.ReadSize(r), placement.Reason(r.U8()), fetch.Pass(r.Uvarint())
	if m.Holders.Read(r); m.Reason == placement.None || m.Reason > placement.Put {
		r.Fail()
	}
}

// Receipt is yes, or the reason why not.
type Receipt uint8

const (
	Silent Receipt = iota // never sent: it stands for no reply
	Stored
	NoRoom
	Busy
	NotKeeper
	NoRight
	Banned
	NoBody

	// Receipts counts the kinds.
	Receipts
)

func (m Receipt) Write(w *wire.Writer) { w.U8(uint8(m)) }
func (m *Receipt) Read(r *wire.Reader) { *m = min(Receipt(r.U8()), NoBody) }

func (m Receipt) String() string {
	return [Receipts]string{"silent", "stored", "full or failing", "busy", "not storing", "refusing this publisher",
		"refusing a blob that was taken down", "unable to fetch it"}[m]
}
