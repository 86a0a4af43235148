# An order that was handed to a revoked node went nowhere, with exit code 0

**How it showed.** `authority revoke` or `takedown` with `--api` at a revoked node said that it "is passing it on". No node listens to that one. An independent check read that in the code.

**Cause.** The node took any signed order, and the command asked no more.

**Fix.** Every command that gives an order first looks the node up among the authority's own revocations, since a revoked node may never hear of its own.
And a node that knows itself to be revoked, or that is alone and refused by others, as after its credential has expired, obeys the order but answers 503. It costs one call for the status.

**Tests.** `TestOrdersTakeHoldUnderChurn` in `cmd/driftwood`, and `TestARevokedNodeDoesNotPromiseToPassAnOrderOn` in `internal/node`.
