# Another login could own `localhost`, or shut the node's user out

**How it showed.** Another login listened on `[::1]` at the API's port, where browsers look first for `localhost`. The page that it served there then signed an edition through the node.
And with 1,536 slow downloads it left the node's own user nothing but 503. Found by an independent check of the clients.

**Cause.** The node trusted the name `localhost`, but held only one of its two addresses. All callers shared one bound on requests.

**Fix.** A node whose API is at one of the two serves at both. If the other is taken, it trusts no page from `localhost` without the token. The node's own user, or its token, has 256 places beyond the bound.

**Cost.** One more listening socket.

**Tests.** `TestNoOtherProgramsPageIsTakenForLocalhosts` in `cmd/driftwood`, and `TestIdleConnectionsMakeWayAndBusyOnesAreBounded` in `internal/gateway/api`.
