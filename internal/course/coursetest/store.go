// Package coursetest has a network in memory, and trees to publish to it, for tests of the course layer.
package coursetest

import (
	"bytes"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/ring"
)

// Call is a call of a Store, as its Before hook sees it.
type Call struct {
	Method string // such as "Put" or "PostNote"
	Key    blob.Key
	Label  string
}

// Store is a course.Store in memory, as member 1 sees it. See As for the others.
type Store struct {
	*network
	author ring.ID
}

type network struct {
	mu       sync.Mutex
	before   func(Call) error
	delay    func(blob.Key) time.Duration
	blobs    map[blob.Key][]byte // and the texts of notes
	copies   map[blob.Key]int    // of every key that is recorded
	away     map[blob.Key]int    // the copies of those that are recorded only on absent machines
	noQuorum bool
	isBehind bool // with the takedowns
	isCutOff bool
	atQuota  bool
	gap      error
	served   int64

	banned    map[blob.Key]bool
	revoked   map[ring.ID]time.Time
	writeOffs int
}

// NewStore returns an empty Store.
func NewStore() *Store {
	return &Store{author: 1, network: &network{
		blobs: map[blob.Key][]byte{}, copies: map[blob.Key]int{}, away: map[blob.Key]int{},
		banned: map[blob.Key]bool{}, revoked: map[ring.ID]time.Time{},
	}}
}

// As returns the same network, as another member sees it.
func (s *Store) As(author ring.ID) *Store { return &Store{s.network, author} }

// Before has hook run at the start of each call, concurrently. An error from it fails the call.
func (s *Store) Before(hook func(Call) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.before = hook
}

// Delay has each get take some time, unless it is called off. Set it before the first.
func (s *Store) Delay(of func(blob.Key) time.Duration) { s.delay = of }

// Add stores a blob whatever the hook says, and returns its key.
func (s *Store) Add(body []byte) blob.Key {
	key := blob.KeyOf(body)
	s.Corrupt(key, body)
	return key
}

// Corrupt makes the store answer a get of key with body.
func (s *Store) Corrupt(key blob.Key, body []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.blobs[key], s.copies[key] = bytes.Clone(body), 3
}

// Served is the number of bytes that gets have returned.
func (s *Store) Served() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.served
}

func (s *Store) do(ctx context.Context, call Call, act func() error) error {
	s.mu.Lock()
	before := s.before
	s.mu.Unlock()
	if before != nil {
		if err := before(call); err != nil {
			return err
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return act()
}

// Put implements course.Store.
func (s *Store) Put(ctx context.Context, key blob.Key, body []byte) error {
	if blob.KeyOf(body) != key {
		return client.ErrWrongHash
	}
	return s.do(ctx, Call{Method: "Put", Key: key}, func() error {
		if s.atQuota && !client.IsBeyondQuota(ctx) {
			return client.ErrForbidden
		}
		return s.keep(key, body)
	})
}

func (s *Store) keep(key blob.Key, body []byte) error {
	if s.banned[key] {
		return client.ErrGone
	}
	s.blobs[key], s.copies[key] = bytes.Clone(body), 3
	return nil
}

func (s *Store) find(key blob.Key) ([]byte, error) {
	switch copies, recorded := s.copies[key]; {
	case s.banned[key]:
		return nil, client.ErrGone
	case copies > 0:
		return s.blobs[key], nil
	case recorded:
		return nil, client.ErrLost
	case s.noQuorum || s.gap != nil:
		return nil, client.ErrRetryLater
	}
	return nil, client.ErrNotFound
}

// Get implements course.Store.
func (s *Store) Get(ctx context.Context, key blob.Key, limit int64) (body []byte, err error) {
	if s.delay != nil {
		select {
		case <-ctx.Done():
		case <-time.After(s.delay(key)):
		}
	}
	err = s.do(ctx, Call{Method: "Get", Key: key}, func() error {
		stored, err := s.find(key)
		if err != nil {
			return err
		}
		body, err = course.ReadBlob(bytes.NewReader(stored), int64(len(stored)), limit)
		s.served += int64(len(body))
		return err
	})
	return body, err
}

// Copies implements course.Store.
func (s *Store) Copies(ctx context.Context, key blob.Key) (copies int, err error) {
	err = s.do(ctx, Call{Method: "Copies", Key: key}, func() error {
		copies = s.copies[key]
		_, err := s.find(key)
		return err
	})
	return copies, err
}

// Verify implements course.Store.
func (s *Store) Verify(ctx context.Context, keys []blob.Key) (safe []blob.Key, err error) {
	err = s.do(ctx, Call{Method: "Verify"}, func() error {
		if len(keys) > client.MaxVerified {
			return client.ErrTooLarge
		}
		for _, key := range keys {
			if body, err := s.find(key); err == nil && s.copies[key] >= 3 && blob.KeyOf(body) == key {
				safe = append(safe, key)
			}
		}
		return nil
	})
	return safe, err
}

// TakenDown implements course.Store.
func (s *Store) TakenDown(_ context.Context, key blob.Key) (bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.banned[key], nil
}

// PostNote implements course.Store, and refuses what keepers would.
func (s *Store) PostNote(ctx context.Context, label string, serial uint32, text []byte) error {
	key := blob.NoteKey(blob.NewNote(blob.LabelFor(label), s.author, serial, text))
	return s.do(ctx, Call{Method: "PostNote", Key: key, Label: label}, func() error {
		next := func(from blob.Key) blob.Key { return append(s.page(from), blob.Key{})[0] }
		if !s.revoked[s.author].IsZero() || !blob.MayFile(key, s.author, next, func(claim blob.Key) bool { return s.banned[claim] }) {
			return client.ErrRetryLater
		}
		return s.keep(key, text)
	})
}

func (s *Store) page(from blob.Key) []blob.Key {
	return blob.NotesPage(from, slices.Collect(maps.Keys(s.copies)))
}

// Notes implements course.Store.
func (s *Store) Notes(ctx context.Context, label string, from ring.ID) (course.Listing, error) {
	return s.NotesBelow(ctx, label, from, math.MaxUint32)
}

// NotesBelow implements course.Store.
func (s *Store) NotesBelow(ctx context.Context, label string, from ring.ID, serial uint32) (listing course.Listing, err error) {
	err = s.do(ctx, Call{Method: "Notes", Label: label}, func() error {
		listing = course.Listing{Keys: s.page(blob.LabelFor(label).KeyAt(from, serial)), WriteOffs: s.writeOffs, FirstPervades: true}
		if !s.noQuorum {
			listing.Complete, listing.Gap = s.gap == nil, s.gap
		}
		return nil
	})
	return listing, err
}

// ReadNote implements course.Store.
func (s *Store) ReadNote(ctx context.Context, key blob.Key) (text []byte, err error) {
	err = s.do(ctx, Call{Method: "ReadNote", Key: key}, func() (err error) {
		text, err = s.find(key)
		return err
	})
	return text, err
}
