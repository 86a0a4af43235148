package site

import (
	"context"
	"io"
	"net/http"
	"strconv"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/gateway/api"
	"driftwood/internal/member"
)

// Host is the node behind a public site.
type Host interface {
	Judge
	// Admit is Refuses, once the node has the orders about that member. It fails with client.ErrRetryLater if it cannot tell.
	Admit(ctx context.Context, asker member.Certificate) error
	// Body returns a blob or a note, as it is stored.
	Body(ctx context.Context, key blob.Key) (body io.ReadCloser, size int64, err error)
	List(ctx context.Context, from blob.Key) (api.Page, error)
	TakenDown(ctx context.Context, key blob.Key) (bool, error)
}

var errStranger = api.Errorf(client.ErrForbidden, "this call is for the nodes of this network's members: open a course under /files/")

// Register adds the calls under /v1/members/ to a public server.
func Register(server *api.Server, node Host) {
	add := func(c call, answer func(context.Context, reply) error) {
		server.Call("GET "+string(c)+"{key}", func(w http.ResponseWriter, r *http.Request) error {
			key, err := blob.ParseKey(r.PathValue("key"))
			if err != nil {
				return api.Errorf(client.ErrInvalid, "%w", err)
			}
			out := reply{w, node, question{c, key, r.URL.Query().Get("nonce")}}
			asker, err := signer(r.Header, node, requestPurpose, []byte(out.path()))
			if err != nil {
				return errStranger
			}
			if err := node.Admit(r.Context(), asker); err != nil {
				return err
			}
			if isDown, err := node.TakenDown(r.Context(), key); err != nil {
				return err
			} else if isDown && c != notesCall { // whose key only says where to begin
				out.begin(http.StatusGone, 0, nil)
				return nil
			}
			return answer(r.Context(), out)
		})
	}
	add(bodyCall, sendBody)
	add(notesCall, sendNotes)
	add(standingCall, func(_ context.Context, out reply) error {
		out.begin(http.StatusOK, 0, nil)
		return nil
	})
}

type reply struct {
	http.ResponseWriter
	node Host
	question
}

func (w reply) begin(status int, size int64, signed []byte) {
	header := w.Header()
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.FormatInt(size, 10))
	header.Set("Cache-Control", "no-store")
	sign(header, w.node.Credential(), answerPurpose, w.answered(status, signed))
	w.WriteHeader(status)
}

func sendBody(ctx context.Context, out reply) error {
	body, size, err := out.node.Body(ctx, out.key)
	if err != nil {
		return err
	}
	defer body.Close()
	out.begin(http.StatusOK, size, nil)
	_, _ = io.Copy(out, body) // the asker sees that it is short
	return nil
}

func sendNotes(ctx context.Context, out reply) error {
	page, err := out.node.List(ctx, out.key)
	if err != nil {
		return err
	}
	var keys []byte
	for _, key := range page.Keys {
		keys = append(keys, key[:]...)
	}
	out.begin(http.StatusOK, int64(len(keys)), keys)
	_, _ = out.Write(keys) // an asker that has left needs no answer
	return nil
}
