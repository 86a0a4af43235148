package link

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// A lab machine has thousands of sessions, and each would cost five datagrams and four signatures to open again.
// So a link can keep them in memory that outlives its process, and the next process goes on with them. Its peers notice nothing.
//
// This is the persistent security context of OSCORE (RFC 8613, section 7.5), with its two conditions: no nonce is used twice,
// and no datagram is taken twice. Both hold because a session's record is rewritten before each datagram leaves or is delivered.
// A process that dies while it writes one leaves a wrong checksum, and so loses that session alone.

// A Record is one session, as it is kept. The first is the gate's.
type Record = [132]byte

// Records is memory that outlives a process. It must hold what the last link that had it wrote there, or zeros.
// An older state, or a copy that another link uses, would repeat nonces.
type Records interface {
	// Len is how many may be other than zeros.
	Len() int
	// Get returns zeros for one that cannot be read.
	Get(i int) Record
	// Set does nothing if there is no room for so many. It may also fail if no later link will get any of the records.
	Set(i int, record *Record)
}

// recordLayout changes with what a record means, so that no program reads another's.
const recordLayout = "driftwood sessions 1\x00"

const checksumAt = len(Record{}) - crc32.Size

// kept is a link's Records.
type kept struct {
	Records
	seed   uint32    // of the checksums, which so hold for one certificate only
	zero   time.Time // the date at which this process's clock read zero
	stamp  uint32    // the latest that any hello has had which this process or an earlier one took
	buffer wire.Writer
	record Record // that is being written
}

// keep writes a session's record. One whose peer has not shown that it has the session gets none.
func (l *Link) keep(s *session) {
	if l.kept.Records == nil {
		return
	}
	if !s.proved || s.lost {
		l.kept.erase(int(s.slot))
		return
	}
	w := &l.kept.buffer
	*w = (*w)[:0]
	w.U64(uint64(s.peer))
	w.U32(uint32(s.id))
	w.Raw(s.key[:])
	w.U32(s.next)
	w.U32(s.received.top)
	w.U32(uint32(l.kept.zero.Add(s.heardAt).Unix()))
	w.U32(uint32(s.expires))
	w.Flags(s.mayPublish, s.mayStore, s.weCalled)
	w.U8(s.door)
	w.U64(uint64(s.seenAt))
	w.Raw(s.addr.ip[:])
	w.U16(s.addr.port)
	w.U32(s.source)
	w.Bytes([]byte(l.campuses[s.campus]))
	l.kept.fill(int(s.slot), *w)
}

// keepStamp notes that of a hello which is about to be taken. The next process then need challenge only hellos that are no newer,
// and not all of its first seconds.
func (l *Link) keepStamp(stamp uint32) {
	if k := &l.kept; k.Records != nil && stamp > k.stamp {
		k.stamp = stamp
		k.fill(0, binary.LittleEndian.AppendUint32(k.buffer[:0], stamp))
	}
}

func (k *kept) fill(slot int, text []byte) {
	k.record = Record{}
	copy(k.record[:checksumAt], text)
	binary.LittleEndian.PutUint32(k.record[checksumAt:], k.checksum(&k.record))
	k.Set(slot, &k.record)
}

func (k *kept) erase(slot int) {
	if k.Records != nil {
		k.record = Record{}
		k.Set(slot, &k.record)
	}
}

func (k *kept) isSound(record *Record) bool {
	return binary.LittleEndian.Uint32(record[checksumAt:]) == k.checksum(record)
}

func (k *kept) checksum(record *Record) uint32 {
	return crc32.Update(k.seed, crc32.IEEETable, record[:checksumAt])
}

// resume goes on with the sessions that the last process has left.
func (l *Link) resume(now peer.Time, records Records) {
	seed := wire.Writer(recordLayout)
	l.Credential.Certificate.Write(&seed)
	l.kept = kept{Records: records, seed: crc32.ChecksumIEEE(seed), zero: l.Wall(now).Add(-now)}
	if first := records.Get(0); l.kept.isSound(&first) {
		l.gate.floor = min(l.gate.floor, binary.LittleEndian.Uint32(first[:]))
	}
	l.keepStamp(l.gate.floor)
	var left []session
	for i := 1; i < records.Len(); i++ {
		record := records.Get(i)
		if s, ok := l.readRecord(&record); ok && now-s.heardAt <= idleLimit && !s.expires.Passed(l.Wall(now)) {
			s.heardAt = min(s.heardAt, now)
			left = append(left, s)
		}
		l.kept.erase(i) // so that no session ever has two
	}
	slices.SortStableFunc(left, func(a, b session) int { return cmp.Compare(a.heardAt, b.heardAt) })
	for _, s := range left {
		s.burstAt, s.greetedAt = s.heardAt-2*burstLength, s.heardAt-2*burstLength
		l.keep(l.sessions.add(s))
	}
	l.stats.Resumed = len(left)
}

func (l *Link) readRecord(record *Record) (s session, ok bool) {
	r := wire.NewReader(record[:checksumAt])
	s.peer = ring.ID(r.U64())
	if s.peer == 0 || !l.kept.isSound(record) {
		return s, false
	}
	s.id = sessionID(r.U32())
	r.Fill(s.key[:])
	s.next = r.U32()
	s.received = window{top: r.U32(), seen: math.MaxUint64} // whatever lies below the top counts as seen
	s.heardAt = time.Unix(int64(r.U32()), 0).Sub(l.kept.zero)
	s.expires = member.Expiry(r.U32())
	r.Flags(&s.mayPublish, &s.mayStore, &s.weCalled)
	s.door = r.U8()
	s.seenAt = place(r.U64())
	r.Fill(s.addr.ip[:])
	s.addr.port = r.U16()
	s.source = r.U32()
	campus := string(r.Bytes())
	s.campus, s.proved, s.burstFirst = peer.CampusOf(campus), true, s.next
	l.campuses[s.campus] = campus
	return s, r.OK()
}
