package fetch

import (
	"crypto/sha256"
	"hash"
	"io"
	"sync"

	"driftwood/internal/blob"
	"driftwood/internal/course"
)

// A runningSum hashes a file from its start while its parts arrive in any order. It reads them
// back from the file, so that one late part holds up no other.
type runningSum struct {
	file io.ReaderAt

	mu      sync.Mutex
	waiting map[int64]int64 // the ends of the parts that are on the disk, by their offsets
	hashed  int64
	hash    hash.Hash // belongs to whoever has taken the part at hashed
}

func newRunningSum(file io.ReaderAt) *runningSum {
	return &runningSum{file: file, waiting: map[int64]int64{}, hash: sha256.New()}
}

// add notes a part that has been written, and hashes all that it was the last to hold up.
func (s *runningSum) add(part course.Span) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting[part.Offset] = part.End()
	for {
		from := s.hashed
		end, isThere := s.waiting[from]
		if !isThere {
			return nil
		}
		delete(s.waiting, from)
		s.mu.Unlock()
		_, err := io.Copy(s.hash, io.NewSectionReader(s.file, from, end-from))
		s.mu.Lock()
		if err != nil {
			return err
		}
		s.hashed = end
	}
}

// check is for when every add has returned.
func (s *runningSum) check(sum blob.Key) error {
	if blob.Key(s.hash.Sum(nil)) != sum {
		return course.ErrWrongSum
	}
	return nil
}
