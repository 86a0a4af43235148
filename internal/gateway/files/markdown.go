package files

import (
	"context"
	"errors"
	"net/http"
	"path"
	"strings"

	"driftwood/client"
	"driftwood/internal/due"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/markdown"
	"driftwood/internal/room"
)

// rendersAtOnce bounds the cores and the memory that Markdown can take from the node's other work.
const rendersAtOnce = 2

func (c *Courses) serveMarkdown(w http.ResponseWriter, r *http.Request, file Found) (bool, error) {
	if file.Size > maxConverted {
		return false, nil
	}
	text, err := c.readText(r, file)
	if err != nil {
		return false, err
	}
	page, _, err := room.Keep(r.Context(), 1, func() ([]byte, error) { return c.render(r.Context(), file, text) })
	if errors.Is(err, markdown.ErrTooIntricate) {
		return false, nil // it can still be read as text
	}
	if err != nil {
		return false, err
	}
	// It keeps its origin, so that the node's own page can frame it. It runs nothing, whatever the sifting may have missed.
	w.Header().Set("Content-Security-Policy", "sandbox allow-same-origin allow-downloads allow-popups allow-popups-to-escape-sandbox; "+
		"default-src 'none'; img-src "+ownFiles(r)+" data:; style-src 'unsafe-inline'; base-uri 'none'")
	w.Header().Set("Referrer-Policy", "no-referrer")
	beginView(w.Header(), "text/html; charset=utf-8", int64(len(page)))
	_, _ = w.Write(page) // a client that has left needs no answer
	return true, nil
}

func (c *Courses) render(ctx context.Context, file Found, text []byte) ([]byte, error) {
	turn, cancel := context.WithTimeout(ctx, due.Step(ctx))
	defer cancel()
	if c.renders.Acquire(turn, 1) != nil {
		return nil, api.Errorf(client.ErrRetryLater, "this node is formatting too many texts at once: retry in a moment, or add ?raw")
	}
	defer c.renders.Release(1)
	return markdown.Render(path.Join(path.Dir(strings.Trim(file.path, "/")), file.Name), text)
}
