// Package login tells work for the node's own user from work for the other logins of its machine.
package login

import "context"

type key struct{}

// With marks the work of a request. isOwn is called only if somebody wants to know.
func With(ctx context.Context, isOwn func() bool) context.Context {
	return context.WithValue(ctx, key{}, isOwn)
}

// IsOwn reports whether work is for somebody who may act as this node, or for no request at all.
func IsOwn(ctx context.Context) bool {
	isOwn, isRequest := ctx.Value(key{}).(func() bool)
	return !isRequest || isOwn()
}
