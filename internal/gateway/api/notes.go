package api

import (
	"io"
	"net/http"

	"driftwood/client"
	"driftwood/internal/blob"
)

var errNoteTooLarge = Errorf(client.ErrTooLarge, "a note is %d bytes at most: put a blob, and note its key", blob.MaxNoteText)

func (s *Server) postNote(w http.ResponseWriter, r *http.Request) error {
	text, err := io.ReadAll(newUpload(w, r, int64(blob.MaxNoteText), errNoteTooLarge))
	if err != nil {
		return err
	}
	receipt, err := s.node.PostNote(r.Context(), blob.LabelFor(r.PathValue("label")), text)
	if err != nil {
		return err
	}
	return WriteJSON(w, http.StatusCreated, receipt)
}

func (s *Server) listNotes(w http.ResponseWriter, r *http.Request) error {
	texts, err := s.node.Notes(r.Context(), blob.LabelFor(r.PathValue("label")))
	if err != nil {
		return err
	}
	return WriteJSON(w, http.StatusOK, client.Notes{Texts: append([][]byte{}, texts...)}) // [] for none, not null
}
