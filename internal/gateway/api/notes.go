package api

import (
	"cmp"
	"io"
	"net/http"
	"strconv"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/ring"
)

var errNoteTooLarge = Errorf(client.ErrTooLarge, "a note is %d bytes at most: put a blob, and note its key", blob.MaxNoteText)

func (s *Server) postNote(w http.ResponseWriter, r *http.Request) error {
	serial, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("serial"), "0"), 10, 32)
	if err != nil {
		return Errorf(client.ErrInvalid, "a note's serial is a number below 2^32")
	}
	text, err := io.ReadAll(newUpload(w, r, int64(blob.MaxNoteText), errNoteTooLarge))
	if err != nil {
		return err
	}
	receipt, err := s.node.PostNote(r.Context(), blob.LabelFor(r.PathValue("label")), uint32(serial), text)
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
	keys, complete, err := s.node.Notes(r.Context(), blob.LabelFor(r.PathValue("label")).FirstKey(from))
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
