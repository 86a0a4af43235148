// Package coursetest has a network in memory, and trees to publish to it, for tests of the course layer.
package coursetest

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
)

// Call is a call of a Store, as its Before hook sees it.
type Call struct {
	Method string // "Put", "Get", "PostNote" or "Notes"
	Key    blob.Key
	Label  string
}

// Store is a course.Store in memory.
type Store struct {
	mu     sync.Mutex
	before func(Call) error
	blobs  map[blob.Key][]byte
	notes  map[string][][]byte
	served int64
}

// NewStore returns an empty Store.
func NewStore() *Store {
	return &Store{blobs: map[blob.Key][]byte{}, notes: map[string][][]byte{}}
}

// Before has hook run at the start of each call, concurrently. An error from it fails the call.
func (s *Store) Before(hook func(Call) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.before = hook
}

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
	s.blobs[key] = bytes.Clone(body)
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
		s.blobs[key] = bytes.Clone(body)
		return nil
	})
}

// Get implements course.Store.
func (s *Store) Get(ctx context.Context, key blob.Key, limit int64) (body []byte, err error) {
	err = s.do(ctx, Call{Method: "Get", Key: key}, func() error {
		stored, found := s.blobs[key]
		if !found {
			return client.ErrNotFound
		}
		body, err = course.ReadBlob(bytes.NewReader(stored), int64(len(stored)), limit)
		s.served += int64(len(body))
		return err
	})
	return body, err
}

// PostNote implements course.Store.
func (s *Store) PostNote(ctx context.Context, label string, text []byte) error {
	return s.do(ctx, Call{Method: "PostNote", Label: label}, func() error {
		if !slices.ContainsFunc(s.notes[label], func(t []byte) bool { return bytes.Equal(t, text) }) {
			s.notes[label] = append(s.notes[label], bytes.Clone(text))
		}
		return nil
	})
}

// Notes implements course.Store.
func (s *Store) Notes(ctx context.Context, label string) (texts [][]byte, err error) {
	err = s.do(ctx, Call{Method: "Notes", Label: label}, func() error {
		texts = slices.Clone(s.notes[label])
		return nil
	})
	return texts, err
}
