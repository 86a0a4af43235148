package files

import (
	"context"
	"net/http"

	"driftwood/internal/blob"
	"driftwood/internal/course/names"
	"driftwood/internal/course/restrict"
)

// All that a gateway must know of restricted courses: Library.Enter asks who is calling, and what it returns has a Secret.

type codeKey struct{}

// WithCode takes any code off REF~CODE, and has the context carry it.
func WithCode(ctx context.Context, ref string) (context.Context, string) {
	ref, code := names.CutCode(ref)
	if code != "" {
		ctx = context.WithValue(ctx, codeKey{}, code)
	}
	return ctx, ref
}

func isCode(text string) bool {
	_, ok := names.ParseCode(text)
	return ok
}

// Caller returns the code that a request has brought, if any, and whether it was made to the public site.
func Caller(ctx context.Context) (code names.Code, isVisitor bool) {
	code, _ = ctx.Value(codeKey{}).(names.Code)
	return code, ctx.Value(visitorKey{}) != nil
}

// hasTreeOf reports whether an edition has the same encrypted files as the one in which a file was found. That takes no key.
func (c *Courses) hasTreeOf(ctx context.Context, edition blob.Key, file Found) bool {
	if file.Secret == "" {
		return false
	}
	root, err := c.Library.Root(ctx, edition)
	if err != nil {
		return false
	}
	envelope, _ := restrict.Read(ctx, c.Library, root)
	return envelope.Index().IsFolder() && envelope.Top().Key == file.root.Key
}

// unkept keeps what was decrypted out of browsers' caches, whatever else is said of it.
func (f Found) unkept(w http.ResponseWriter) http.ResponseWriter {
	if _, isAlready := w.(*noStore); isAlready || f.root.Secret == "" {
		return w
	}
	return &noStore{ResponseWriter: w}
}

type noStore struct {
	http.ResponseWriter
	hasBegun bool
}

func (w *noStore) WriteHeader(status int) {
	if w.hasBegun = true; status != http.StatusFound { // a player goes by the age of its redirect
		w.Header().Set("Cache-Control", "no-store")
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *noStore) Write(p []byte) (int, error) {
	if !w.hasBegun {
		w.WriteHeader(http.StatusOK)
	}
	return w.ResponseWriter.Write(p)
}

// Unwrap is for http.ResponseController.
func (w *noStore) Unwrap() http.ResponseWriter { return w.ResponseWriter }
