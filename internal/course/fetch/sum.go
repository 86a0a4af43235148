package fetch

import (
	"crypto/sha256"
	"hash"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"

	"driftwood/internal/blob"
	"driftwood/internal/course"
)

// maxUnsummed bounds the parts that a fetch keeps in memory until their turn to be hashed. It is two of the widest windows.
const maxUnsummed = 64 << 20

// A runningSum hashes a file from its start while its parts arrive in any order. They wait in memory while there is room.
// Beyond that they are read back from the file, so that one late part holds up no other.
type runningSum struct {
	file io.ReaderAt
	room *semaphore.Weighted

	mu      sync.Mutex
	waiting map[int64]unsummed // by their offsets
	hashed  int64
	hash    hash.Hash // belongs to whoever has taken the part at hashed
}

// unsummed is a part that is in the file.
type unsummed struct {
	course.Span
	body []byte // or nil
}

func newRunningSum(file io.ReaderAt, room *semaphore.Weighted) *runningSum {
	return &runningSum{file: file, room: room, waiting: map[int64]unsummed{}, hash: sha256.New()}
}

// add notes a part that has been written, and hashes all that it was the last to hold up. Its body may be nil.
func (s *runningSum) add(part course.Span, body []byte) error {
	if !s.room.TryAcquire(int64(len(body))) {
		body = nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting[part.Offset] = unsummed{part, body}
	for {
		next, isThere := s.waiting[s.hashed]
		if !isThere {
			return nil
		}
		delete(s.waiting, next.Offset)
		s.mu.Unlock()
		err := s.extend(next)
		s.mu.Lock()
		if err != nil {
			return err
		}
		s.hashed = next.End()
	}
}

func (s *runningSum) extend(part unsummed) (err error) {
	defer s.room.Release(int64(len(part.body)))
	if part.body != nil {
		_, err = s.hash.Write(part.body)
	} else {
		_, err = io.Copy(s.hash, io.NewSectionReader(s.file, part.Offset, part.Size))
	}
	return err
}

// abandon gives back the room of the parts whose turn never came. It is for when every add has returned.
func (s *runningSum) abandon() {
	for _, part := range s.waiting {
		s.room.Release(int64(len(part.body)))
	}
	clear(s.waiting)
}

// check is for when every add has returned.
func (s *runningSum) check(sum blob.Key) error {
	if blob.Key(s.hash.Sum(nil)) != sum {
		return course.ErrWrongSum
	}
	return nil
}
