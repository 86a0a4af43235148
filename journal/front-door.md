# The front door: who may call the API

**The problem.** On loopback the API needs no token, so that `curl` just works. But every web page that a
student opens can make the browser send requests from loopback, and a node can publish in its owner's
name. Worse, the node itself serves strangers' bytes, HTML included, from the API's own origin.

| Attack | Why the simpler rule misses it | What stops it |
|---|---|---|
| A foreign page posts a blob | CORS hides only the answer: a plain `POST` is sent without asking | `Origin` must be the node's own |
| DNS rebinding | The attacker's name resolves to 127.0.0.1, so `Origin` and `Host` agree | Without the token, `Host` must name loopback |
| `<img src=…/v1/blobs/KEY>`, timed to learn what is cached | It sends no `Origin` | `Sec-Fetch-Site` must be the node's own, except for a link |
| A blob that is HTML | It *is* same-origin | `application/octet-stream`, `nosniff` and a sandbox |
| A foreign page, with a password that the browser remembers | The token is right | `Origin` is checked before the token |

**Options.**
- *A token always.* The safest, and it also keeps out the machine's other users. But every `curl` line,
  video player and Git remote would need it.
- *Go's `http.CrossOriginProtection`.* It lets every `GET` through and does not look at `Host`, so it
  stops the first and last rows only.
- *Our own guard of about 60 lines.* Chosen. `TestGuard` has a case for each header rule, and a real
  Chromium checks that a published page can neither read the status nor plant a blob.

**Two ways in.** Refusing all embedding would break a course's own pages: a sandboxed page has no origin,
so its request for its own style sheet counts as cross-site. Hence `Call` for the API, which refuses
embedding, and `Mount` for the gateways, which allows it. The price is that the timing probe is still
open through `/files/`, to a page that knows a key.

**An unknown error is a 503.** The usual default is 500, and the usual mistake is to turn a missing file
into 404. Here 404 is a claim about the whole network, so only the one error that means it can produce it.
The client is as strict: a 404 without the node's JSON, as from another server on that port, is not
"not found".

**Not defended.** Other users of the same machine, and eavesdroppers on plain HTTP off loopback.
