package api

import (
	"cmp"
	"io"
	"math"
	"net/http"
	"strconv"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/ring"
)

var errNoteTooLarge = Errorf(client.ErrTooLarge, "a note is %d bytes at most: put a blob, and note its key", blob.MaxNoteText)

var errMayBeClaimed = Errorf(client.ErrRetryLater, "nobody can say whether that label is taken: too few machines answer, or it lies in a gap")

func serialOf(r *http.Request, unlessGiven uint32) (uint32, error) {
	text := r.URL.Query().Get("serial")
	if text == "" {
		return unlessGiven, nil
	}
	serial, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, Errorf(client.ErrInvalid, "a note's serial is a number below 2^32")
	}
	return uint32(serial), nil
}

func (s *Server) postNote(w http.ResponseWriter, r *http.Request) error {
	serial, err := serialOf(r, 0)
	if err != nil {
		return err
	}
	text, err := io.ReadAll(newUpload(w, r, int64(blob.MaxNoteText), errNoteTooLarge))
	if err != nil {
		return err
	}
	label := blob.LabelFor(r.PathValue("label"))
	// Keepers take a claim in a gap, so that a title's owner can put back one that was lost. No other is to be made there.
	if first := label.FirstKey(0); first.IsClaim() {
		_, complete, err := s.node.Notes(r.Context(), first)
		if !complete {
			return cmp.Or(err, errMayBeClaimed)
		}
	}
	receipt, err := s.node.PostNote(excused(r), label, serial, text)
	if err != nil {
		return err
	}
	return WriteJSON(w, http.StatusCreated, receipt)
}

func (s *Server) listNotes(w http.ResponseWriter, r *http.Request) error {
	from, err := ring.ParseID(cmp.Or(r.URL.Query().Get("from"), ring.ID(0).String()))
	if err != nil {
		return Errorf(client.ErrInvalid, "%w", err)
	}
	serial, err := serialOf(r, math.MaxUint32)
	if err != nil {
		return err
	}
	keys, complete, err := s.node.Notes(r.Context(), blob.LabelFor(r.PathValue("label")).KeyAt(from, serial))
	if err != nil {
		return err
	}
	page := client.Notes{Keys: []string{}, Complete: complete} // [] for none, not null
	for _, key := range keys {
		page.Keys = append(page.Keys, key.String())
	}
	return WriteJSON(w, http.StatusOK, page)
}

func (s *Server) readNote(w http.ResponseWriter, r *http.Request, key blob.Key) error {
	text, err := s.node.ReadNote(r.Context(), key)
	if err != nil {
		return err
	}
	return WriteJSON(w, http.StatusOK, client.Note{Text: append([]byte{}, text...)})
}
