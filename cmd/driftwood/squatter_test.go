package main

import (
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/localnet/localtest"
)

func TestATitleIsFreeOnceItsSquattersClaimIsTakenDown(t *testing.T) {
	t.Parallel()
	const label = blob.ExclusivePrefix + "course/algebra"
	f := newFaculty(t, 5)
	squatter := f.labs[0]
	localtest.Eventually(t, func() error { return squatter.Client.PostNote(t.Context(), label, 0, nil) })
	claims, err := client.Retry(t.Context(), localtest.Patience, func() (client.Notes, error) { return squatter.Client.Notes(t.Context(), label, "") })
	if err != nil || len(claims.Keys) != 1 {
		t.Fatal(claims, err)
	}
	f.expect(0, "", "authority", "takedown", f.AuthorityDir(), claims.Keys[0], "--api", f.lecturer.API)
	f.awaitEdition(f.publish(coursetest.Tree{"exam": []byte("week 1")}))
}

func TestATitleIsFreeThoughItsSquatterHasClaimedItPastTheEndOfAListing(t *testing.T) {
	t.Parallel()
	const label = blob.ExclusivePrefix + "course/algebra"
	f := newFaculty(t, 5)
	squatter := f.labs[0]
	for serial := range uint32(blob.NotesPerPage + 2) {
		localtest.Eventually(t, func() error { return squatter.Client.PostNote(t.Context(), label, 1+serial, nil) })
	}
	claims, err := client.Retry(t.Context(), localtest.Patience, func() (client.Notes, error) { return squatter.Client.Notes(t.Context(), label, "") })
	if err != nil || len(claims.Keys) != blob.NotesPerPage {
		t.Fatal(claims, err)
	}
	f.expect(0, "", "authority", "takedown", f.AuthorityDir(), claims.Keys[0], "--api", f.lecturer.API)
	f.awaitEdition(f.publish(coursetest.Tree{"exam": []byte("week 1")}))
}
