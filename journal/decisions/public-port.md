# The public port is a server of its own

**The problem.** Tried from a phone, a link pointed at 127.0.0.1. Behind a proxy a browser got 403, and the only token that lifted that was the administrator's.

| Option (reasoned, not built) | Why not |
|---|---|
| A token that only reads, on the API's port | Each call that is added later would be public until somebody thought of it. `/v1/waits` lists recent gets. Visitors would fill the user's connections. |
| A filter of paths in front of the API | The requests would come from loopback and the node's own account, so one slip in the filter would be the administrator. |

**Chosen:** a second `api.Server` with no node and no token, on which only the course gateways are registered. Its front refuses each method that is no read,
and behind that nobody is the node's user. It shares `files.Courses` with the API, so the rule against joining editions is the same code.

## Limits

By address, since a visitor has nothing else. A lecture hall behind a NAT is one address, so the limits must pass 200 players: 256 open requests, and 64 MB/s, which is 2.5 Mbit/s each.
The price is that six addresses can fill the port. A proxy can set stricter limits. Bytes are slowed, not refused, since a player cannot retry.

## Embedding

`Cross-Origin-Resource-Policy` knows no list of sites, and a `<video>` sends no `Origin`. So the front goes by `Referer`, and lifts the policy for that one answer.
Frames get `frame-ancestors`. A listed site's frame is treated as a link, or a page in it would lack the pass for its own pictures.

## What still leaks

The time of an answer shows whether the node has the file. A cache for visitors alone would hide the user's reads, but not the store, and would need a second shelf.
A fixed delay would have to exceed the slowest get. Neither was built. The manual says to use a server, and `--private` refuses `--public`.

## Checked

`TestVisitorsOpenACourseWithNoNode` has Chromium follow the link that `publish` prints, at 360 pixels too, embed a lecture from a listed site and fail to from another.
Then 200 visitors have a range open at once. [Measured figures](../runs/public-and-s3.md).
