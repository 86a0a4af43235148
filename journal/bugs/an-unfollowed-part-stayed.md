# A part that was unfollowed stayed on the disk

**How it showed.** `unfollow NAME/PATH` exited with 0, and freed nothing while another part was stalled for want of that very room. Nor did a part of a withdrawn course ever leave. Found by an independent test of the clients.
By reading, it freed nothing within two hours of an update, and failed on a disk with no byte free.

**Cause.** The old paths stayed until the new ones were whole, and only a round that succeeded swept the shelf.

**Fix.** The path leaves the whole edition at once, and the next round sweeps before it does anything else. If the state cannot be saved, the sweep comes first.

The first fix also swept the other parts' earlier edition, which stopped a player that was pinned to it, as an independent test showed. That now keeps its two hours.

**Cost.** Offline amid an update, parts of the new edition may have to be fetched again.

**Tests.** `room_test.go` in `internal/gateway/follows`.
