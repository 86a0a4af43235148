package scenario

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"time"
)

// A Blob is a number that stands for its bytes. Blobs are put in order from 0,
// each by host number blob mod hosts. A negative one is never put.
type Blob int64

const (
	// stampBytes is the least size of a blob: enough that no two are equal.
	stampBytes = 16
	// raceWindow is how far back a "recent" get reaches: from puts still on
	// their way to those acknowledged a moment ago.
	raceWindow = 3 * time.Second
	// censusSize blobs are counted on every node's disk, at one call for each pair.
	censusSize = 100
)

// Absent says whether nobody ever puts b.
func (b Blob) Absent() bool { return b < 0 }

func (s *Scenario) stamp(b Blob) [sha256.Size]byte {
	text := binary.BigEndian.AppendUint64(make([]byte, 0, 16), s.Seed)
	return sha256.Sum256(binary.BigEndian.AppendUint64(text, uint64(b)))
}

// Size returns b's length, and whether it is of the large class.
func (s *Scenario) Size(b Blob) (size int, large bool) {
	if b.Absent() {
		return stampBytes, false
	}
	stamp := s.stamp(b)
	fraction := func(at int) float64 { return float64(binary.BigEndian.Uint32(stamp[at:])) / (1 << 32) }
	mean := s.Blobs.SmallBytes
	if large = fraction(16) < s.Blobs.LargeShare; large {
		mean = s.Blobs.LargeBytes
	}
	return int(float64(mean) * (0.5 + fraction(20))), large
}

// Bytes returns b's content: a key stream, which no one can compress or share.
func (s *Scenario) Bytes(b Blob) []byte {
	stamp := s.stamp(b)
	size, _ := s.Size(b)
	block, _ := aes.NewCipher(stamp[:16]) // fails only for other key lengths
	body := make([]byte, size)
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(body, body)
	return body
}

// Key returns the SHA-256 of b's content.
func (s *Scenario) Key(b Blob) [sha256.Size]byte { return sha256.Sum256(s.Bytes(b)) }

// putRate is the whole fleet's in phase i. Puts are evenly spaced, so any host
// can tell how many blobs exist at any time.
func (s *Scenario) putRate(i int) float64 { return s.Phases[i].Load.Puts * float64(s.Fleet.Nodes) }

// Due returns how many blobs are due to be put before t.
func (s *Scenario) Due(t time.Duration) Blob {
	var n Blob
	for i, p := range s.Phases {
		n += Blob(math.Ceil(s.putRate(i) * max(0, min(t, p.Length.Duration())).Seconds()))
		t -= p.Length.Duration()
	}
	return n
}

// PutTime returns when b, a blob of phase i, is due to be put.
func (s *Scenario) PutTime(i int, b Blob) time.Duration {
	from, _ := s.Span(i)
	return from + Seconds(float64(b-s.Due(from))/s.putRate(i)).Duration()
}

// zipf inverts the continuous power law on [1, n+1). The library's Zipf needs
// an exponent over 1, and the popularity of files is flatter than that.
func zipf(u, exponent float64, n Blob) Blob {
	top := float64(n + 1)
	rank := math.Pow(top, u)
	if e := 1 - exponent; e != 0 {
		rank = math.Pow(1+u*(math.Pow(top, e)-1), 1/e)
	}
	return min(Blob(rank)-1, n-1)
}

// Census returns the blobs whose copies are counted in phase i, evenly spread
// over those put before it.
func (s *Scenario) Census(i int) []Blob {
	from, _ := s.Span(i)
	n := s.Due(from)
	sample := make([]Blob, min(n, censusSize))
	for k := range sample {
		sample[k] = Blob(k) * n / Blob(len(sample))
	}
	return sample
}
