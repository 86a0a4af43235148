package fake

import "driftwood/internal/link"

// Records is link.Records for a simulated machine, whose processes share one address space.
type Records []*link.Record

// Len implements link.Records.
func (r *Records) Len() int { return len(*r) }

// At makes room for a record, and returns it.
func (r *Records) At(i int) *link.Record {
	for len(*r) <= i {
		*r = append(*r, new(link.Record))
	}
	return (*r)[i]
}

// Get implements link.Records.
func (r *Records) Get(i int) link.Record { return *r.At(i) }

// Set implements link.Records.
func (r *Records) Set(i int, record *link.Record) { *r.At(i) = *record }
