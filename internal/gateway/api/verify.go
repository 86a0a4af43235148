package api

import (
	"net/http"

	"driftwood/client"
	"driftwood/internal/blob"
)

var errManyKeys = Errorf(client.ErrTooLarge, "ask about %d keys at most", client.MaxVerified)

func (s *Server) verify(w http.ResponseWriter, r *http.Request) error {
	const maxRequest = 100 * client.MaxVerified
	if r.ContentLength > maxRequest {
		return errManyKeys
	}
	var request client.Keys
	if err := ReadJSON(http.MaxBytesReader(nil, r.Body, maxRequest), &request); err != nil {
		return Errorf(client.ErrInvalid, `send {"keys":[...]}: %w`, err)
	}
	if len(request.Keys) > client.MaxVerified {
		return errManyKeys
	}
	keys, err := blob.ParseKeys(request.Keys)
	if err != nil {
		return Errorf(client.ErrInvalid, "%w", err)
	}
	safe, err := s.node.Verify(tagged(r), keys)
	if err != nil {
		return err
	}
	return WriteJSON(w, http.StatusOK, client.Keys{Keys: blob.Strings(safe)})
}
