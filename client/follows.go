package client

import (
	"context"
	"net/http"
	"net/url"
)

// FollowState says how a followed course is doing.
type FollowState string

// The states of a followed course.
const (
	FollowFetching FollowState = "fetching" // or checking what it has
	FollowWhole    FollowState = "whole"    // the newest edition that the node has heard of is all here
	FollowStalled  FollowState = "stalled"  // the last try failed, and the node will try again
	// FollowDisplaced is a course that is all here, but opens only by its full name: the operator has freed the short one.
	FollowDisplaced FollowState = "displaced"
)

// Follow is a course that a node keeps whole on its machine.
type Follow struct {
	Title       string      `json:"title,omitempty"`
	Lecturer    string      `json:"lecturer,omitempty"`
	Description string      `json:"description,omitempty"`
	Ref         string      `json:"ref"` // its full name, or a key
	State       FollowState `json:"state"`
	// Confirmed says that the node's last look proved that there is no newer edition, or that a key is followed.
	Confirmed bool `json:"confirmed"`
	// Successor is the full name of another owner's course, to which the short name has passed.
	Successor string `json:"successor,omitempty"`

	// Paths are the files and folders that are followed, if not all are. Absent are those of them that the whole edition lacks.
	Paths  []string `json:"paths,omitempty"`
	Absent []string `json:"absent,omitempty"`

	Whole  *FollowedEdition `json:"whole,omitempty"`  // the last that was all here, and is kept
	Coming *FollowedEdition `json:"coming,omitempty"` // the one that is to take its place

	// Size is the bytes that the newer of the two needs, with what repeats counted once. It is 0 until that is known.
	Size      int64 `json:"size"`
	Have      int64 `json:"have"`                 // those of them that are here
	Disk      int64 `json:"disk"`                 // what both take of the disk
	TakenDown int   `json:"taken_down,omitempty"` // the files, folders and parts that are left out for that reason

	Problem       string `json:"problem,omitempty"`        // why it has stalled
	ProblemStatus int    `json:"problem_status,omitempty"` // the HTTP status of that kind of failure
	Freed         bool   `json:"freed,omitempty"`          // the problem is an ErrFreed
}

// FollowedEdition is one edition of a Follow.
type FollowedEdition struct {
	Key    string `json:"key"`
	Number uint32 `json:"number,omitempty"` // none if a key is followed
}

// IsHere reports whether the newest edition that the node has heard of is all on its machine.
func (f Follow) IsHere() bool { return f.State == FollowWhole || f.State == FollowDisplaced }

// Err returns the reason why it has stalled, or nil.
func (f Follow) Err() error {
	if f.State != FollowStalled {
		return nil
	}
	return &Error{Message: f.Problem, Status: f.ProblemStatus, Freed: f.Freed}
}

func followPath(ref string) string { return (&url.URL{Path: "/v1/follows/" + ref}).EscapedPath() }

// Follow has the node keep a course, named or by key, whole on its machine. It does not wait for that: ask
// [Client.Following]. If the course is followed already, the node looks for a new edition and checks every byte.
// With REF/PATH it keeps that file or folder, besides any that it has been given before.
func (c *Client) Follow(ctx context.Context, ref string) (Follow, error) {
	return call[Follow](ctx, c, http.MethodPut, followPath(ref), nil)
}

// Following describes one followed course, or returns [ErrNotFound].
func (c *Client) Following(ctx context.Context, ref string) (Follow, error) {
	return call[Follow](ctx, c, http.MethodGet, followPath(ref), nil)
}

// Follows lists the followed courses.
func (c *Client) Follows(ctx context.Context) ([]Follow, error) {
	return call[[]Follow](ctx, c, http.MethodGet, "/v1/follows", nil)
}

// Unfollow stops following a course, or one of its Paths, and frees its room. It returns the course as it was.
func (c *Client) Unfollow(ctx context.Context, ref string) (Follow, error) {
	return call[Follow](ctx, c, http.MethodDelete, followPath(ref), nil)
}
