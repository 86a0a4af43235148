# The front door: who may call the API

**The problem.** On loopback the API needs no token, so that `curl` just works. But every web page that a
student opens can make the browser send requests from loopback, and a node can publish in its owner's
name. Worse, the node itself serves strangers' bytes, HTML included, from the API's own origin.

| Attack | Why the simpler rule misses it | What stops it |
|---|---|---|
| A foreign page posts a blob | CORS hides only the answer: a plain `POST` is sent without asking | `Origin` must be the node's own |
| DNS rebinding | The attacker's name resolves to 127.0.0.1, so `Origin` and `Host` agree | Without the token, `Host` must name loopback |
| `<img src=…/v1/blobs/KEY>`, timed to learn what is cached | It sends no `Origin` | `Sec-Fetch-Site` must be the node's own, except for a link to the node's page |
| A blob that is HTML | It *is* same-origin | `application/octet-stream`, `nosniff` and a sandbox |
| A foreign page, with a password that the browser remembers | The token is right | `Origin` is checked before the token |

**Options.**
- *A token always.* The safest, and it also keeps out the machine's other users. But every `curl` line,
  video player and Git remote would need it.
- *Go's `http.CrossOriginProtection`.* It lets every `GET` through and does not look at `Host`, so it
  stops the first and last rows only.
- *Our own guard of about 60 lines.* Chosen. `TestGuard` has a case for each header rule, and a real
  Chromium checks that a published page can neither read the status nor plant a blob.

**Embedding.** A sandboxed page has no origin, so its request for its own style sheet counts as cross-site. At first we therefore let
anybody embed the gateways, and an independent check used that to probe `/files/`. The request has no `Referer` or cookie to tell the two apart.

- *An origin for each course,* such as `algebra.localhost`. It needs a resolver that knows such names, and does nothing for a node on another machine.
- *One secret in the address of every page.* A page can read its address and take it elsewhere, so any publisher could probe all courses.
- *A pass for each course, in the address.* Chosen. The price is that a page cannot load `/files/other-course/x`, or its own files by an absolute path.

We had also taken links for harmless. But a site can time a window that it opens. So a link from elsewhere gets a page that comes at once, cuts the
opener off and moves on by itself, and links to the API's calls are refused.

**Other logins.** On a lab machine everybody shares loopback, and could publish as the node or drain it.

- *The token for every change.* The node's own user would need it in each `curl` line, Git remote and browser.
- *A Unix socket,* which carries credentials. Browsers and Git cannot use one.
- *Ask the kernel who owns the caller's socket.* Chosen, once for each connection that changes anything. On Linux `sock_diag` takes 8 µs,
  where reading `/proc/net/tcp` takes 3 ms and grows with the machine's sockets (measured).

The trap is that Linux names root as the owner of a socket that has been closed, so a request followed by a hang-up would pass for root's.
Such a socket has no inode, and is refused.

**An unknown error is a 503.** The usual default is 500, and the usual mistake is to turn a missing file
into 404. Here 404 is a claim about the whole network, so only the one error that means it can produce it.
The client is as strict: a 404 without the node's JSON, as from another server on that port, is not
"not found".

**Not defended.** Eavesdroppers on plain HTTP off loopback, and a login that uses up the machine's memory or sockets.
