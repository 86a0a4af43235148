package intake

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partners"
	"driftwood/internal/storage/placement"
	"driftwood/internal/tag"
	"driftwood/internal/wire"
)

// Request asks a keeper to fetch a body and keep it.
type Request struct {
	Key    blob.Key
	Size   int64
	Reason placement.Reason
	// IfRecordable has a keeper leave the body of a put where it is, if it doubts that the key can be recorded.
	IfRecordable bool
	// Displaces has a full keeper give up other copies for this one. It is only for a keeper whose Outcome has said that some would yield.
	Displaces bool
	Pass      fetch.Pass // the sender's, if it has no durable copy
	// Ticket, if there is one, admits the keeper to the sender's copy without asking.
	Ticket []byte
	// Body, which a tiny put may have in place of a ticket, is the copy itself.
	Body []byte
	// Holders are the others that have a copy. Those that cannot be reached have no address.
	Holders fetch.Referrals
	// Away, unless it is empty, has an entry for each of those.
	Away []partners.Absence
	// Tags are what the copy is to have: its sender's, or the one of a Put. They travel in Requests.
	Tags tag.Set
}

// Put is a Request of a publisher's, with what it wants the blob for.
type Put struct {
	Request
	Claim tag.Claim
	// BeyondQuota has the copy taken out of the publisher's budget.Allowance, if it is at its quota. It is an optional last field.
	BeyondQuota bool
}

func (m Put) Write(w *wire.Writer) {
	if m.Request.Write(w); m.BeyondQuota {
		m.Claim.WriteInFull(w)
		w.Flags(true)
	} else {
		m.Claim.Write(w)
	}
}

func (m *Put) Read(r *wire.Reader) {
	m.Request.Read(r)
	if m.Claim.Read(r); r.More() {
		r.Flags(&m.BeyondQuota)
	}
}

// Confirmation asks a holder whether it still has the copy of a Put.
type Confirmation struct {
	Key   blob.Key
	Claim tag.Claim
}

func (m Confirmation) Write(w *wire.Writer) { w.Raw(m.Key[:]); m.Claim.Write(w) }
func (m *Confirmation) Read(r *wire.Reader) { r.Fill(m.Key[:]); m.Claim.Read(r) }

// Purpose is what the body is fetched for.
func (m Request) Purpose() env.Purpose {
	switch m.Reason {
	case placement.Put:
		return env.ForPut
	case placement.Critical:
		return env.ForLastCopy
	case placement.Urgent:
		return env.ForThirdCopy
	case placement.Stranded:
		return env.ForStrandedCopy
	}
	return env.ForSpareCopy
}

// wireReasons are in the order of their numbers. A stranded copy is a routine one with a holder that is away, so older programs take it as that.
var wireReasons = []placement.Reason{
	placement.None, placement.MakeRoom, placement.Routine, placement.Night, placement.Drain, placement.Spread, placement.Urgent, placement.Critical, placement.Put,
}

const displacesBit, ifRecordableBit, enclosedBit = 1 << 5, 1 << 6, 1 << 7

func (m Request) Write(w *wire.Writer) {
	w.Raw(m.Key[:])
	w.Uvarint(uint64(m.Size))
	reason := uint8(slices.Index(wireReasons, m.Reason))
	if m.Reason == placement.Stranded {
		reason = uint8(placement.Routine)
	}
	if m.IfRecordable {
		reason |= ifRecordableBit
	}
	if m.Displaces {
		reason |= displacesBit
	}
	access := m.Ticket
	if len(m.Body) > 0 {
		reason, access = reason|enclosedBit, m.Body
	}
	w.U8(reason)
	w.Uvarint(uint64(m.Pass))
	w.Bytes(access)
	m.Holders.Write(w)
	for i := range m.Holders {
		var away partners.Absence
		if m.Reason != placement.Routine {
			away = m.absenceOf(i)
		}
		w.Uvarint(uint64(away.For/time.Second)<<16 | uint64(away.Campus))
	}
}

func (m Request) absenceOf(holder int) partners.Absence {
	if holder < len(m.Away) {
		return m.Away[holder]
	}
	return partners.Absence{}
}

func (m *Request) readAway(r *wire.Reader) {
	const longest = uint64(placement.OutAfter / time.Second)
	m.Away = nil
	for i := range m.Holders {
		number := r.Uvarint()
		if number>>16 == 0 {
			continue
		}
		if m.Away == nil {
			m.Away = make([]partners.Absence, len(m.Holders))
		}
		m.Away[i] = partners.Absence{Campus: peer.Campus(number), For: time.Duration(min(number>>16, longest)) * time.Second}
	}
	if m.Away != nil && m.Reason == placement.Routine {
		m.Reason = placement.Stranded
	}
}

func (m *Request) Read(r *wire.Reader) {
	r.Fill(m.Key[:])
	m.Size = fetch.ReadSize(r)
	reason := r.U8()
	m.Reason, m.IfRecordable, m.Displaces = placement.None, reason&ifRecordableBit != 0, reason&displacesBit != 0
	if number := int(reason &^ (displacesBit | ifRecordableBit | enclosedBit)); number < len(wireReasons) {
		m.Reason = wireReasons[number]
	}
	m.Pass, m.Ticket = fetch.Pass(r.Uvarint()), r.Bytes()
	if reason&enclosedBit != 0 {
		m.Ticket, m.Body = nil, m.Ticket
	}
	if m.Holders.Read(r); m.Reason == placement.None || m.Displaces && !m.Purpose().Class().AtRisk() {
		r.Fail()
	}
	m.readAway(r)
}

// Requests is a batch of repairs, the most urgent first.
type Requests []Request

// MaxRequests fill three or four datagrams.
const MaxRequests = 32

func (m Requests) Write(w *wire.Writer) {
	w.Uvarint(uint64(len(m)))
	var tags tag.Sets
	for _, request := range m {
		request.Write(w)
		tags = append(tags, request.Tags)
	}
	tags.Write(w)
}

func (m *Requests) Read(r *wire.Reader) {
	if *m = make(Requests, r.Count(MaxRequests)); len(*m) == 0 {
		r.Fail()
	}
	for i := range *m {
		if (*m)[i].Read(r); (*m)[i].Reason == placement.Put {
			r.Fail()
		}
	}
	var tags tag.Sets
	tags.Read(r)
	for i := range *m {
		(*m)[i].Tags = tags.At(i)
	}
}

// Outcome is the reply to Requests, with how full the store is now.
type Outcome struct {
	Stored      keyset.Bits
	Used, Limit int64
	Reserve     int64 // of that limit. It is an optional field, like the next two
	Yielding    int64 // of what is used, would make way for blobs at risk
	ForStranded int64 // is left for copies of stranded blobs
}

// Fits reports whether the store says that it has room for a request of the batch.
func (m Outcome) Fits(r Request) bool {
	if r.Reason == placement.Stranded {
		return placement.Footprint(r.Size) <= m.ForStranded
	}
	return placement.Takes(r.Reason, r.Size, m.Used, m.Limit, m.Reserve)
}

// Waste is the part of a batch's bytes that delivered nothing.
func (m Outcome) Waste(bytes int, requests Requests) (waste int) {
	for i := range requests {
		if !m.Stored.Has(i) {
			waste += bytes / len(requests)
		}
	}
	return waste
}

func (m Outcome) Write(w *wire.Writer) {
	m.Stored.Write(w)
	w.Uvarint(uint64(m.Used))
	w.Uvarint(uint64(m.Limit))
	if w.Uvarint(uint64(m.Reserve)); m.Yielding+m.ForStranded > 0 {
		w.Uvarint(uint64(m.Yielding))
	}
	if m.ForStranded > 0 {
		w.Uvarint(uint64(m.ForStranded))
	}
}

func (m *Outcome) Read(r *wire.Reader) {
	const most = 1 << 60 // so that no sum overflows
	m.Stored.Read(r)
	m.Used, m.Limit = int64(min(r.Uvarint(), most)), int64(min(r.Uvarint(), most))
	for _, field := range []*int64{&m.Reserve, &m.Yielding, &m.ForStranded} {
		if *field = 0; r.More() {
			*field = int64(min(r.Uvarint(), most))
		}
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
	Doubtful
	OverQuota // it is sent as NoRoom and one more byte, which older programs pass over

	// Receipts counts the kinds.
	Receipts
)

func (m Receipt) Write(w *wire.Writer) {
	if m == OverQuota {
		w.U8(uint8(NoRoom))
	}
	w.U8(uint8(m))
}

func (m *Receipt) Read(r *wire.Reader) {
	if *m = min(Receipt(r.U8()), Doubtful); *m == NoRoom && r.More() && Receipt(r.U8()) == OverQuota {
		*m = OverQuota
	}
}

func (m Receipt) String() string {
	return [Receipts]string{"silent", "stored", "full or failing", "busy", "not storing", "refusing this publisher",
		"refusing a blob that was taken down", "unable to fetch it", "doubting that it can be recorded", "holding this publisher's quota"}[m]
}
