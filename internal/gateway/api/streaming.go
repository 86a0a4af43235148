package api

import "context"

type streaming struct{}

// WithStreaming marks the gets that read a file for one request. Once begun reports true, somebody is in the middle
// of that file, and an overloaded node turns others away first. It may be called from any goroutine.
func WithStreaming(ctx context.Context, begun func() bool) context.Context {
	return context.WithValue(ctx, streaming{}, begun)
}

// IsStreaming reports whether a get is for a file that somebody has begun to play.
func IsStreaming(ctx context.Context) bool {
	begun, marked := ctx.Value(streaming{}).(func() bool)
	return marked && begun()
}
