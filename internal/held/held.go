// Package held lets a reader tell its node that it would serve a blob from memory, when it asks whether that is taken down.
// What is remembered is a cached copy, though no disk has it, and so needs the same comparison of orders.
package held

import "context"

type mark struct{}

// InMemory marks such a question.
func InMemory(ctx context.Context) context.Context { return context.WithValue(ctx, mark{}, true) }

// IsInMemory reports whether a question is so marked.
func IsInMemory(ctx context.Context) bool { return ctx.Value(mark{}) != nil }
