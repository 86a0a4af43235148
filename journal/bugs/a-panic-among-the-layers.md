# A broken invariant ended a node for good, or left it hanging

**How it showed.** By reading, in a review of known issues. No assertion is known to fire. Where no service could be installed, nothing would have restarted the node.
And the layers also run on clients' goroutines, whose panics `net/http` swallows. The node would then have gone on with its state left halfway, and every later client would have waited in a line that nobody served.

**Fix.** A panic among the layers halts them, on whichever goroutine. A node that the page's first start or a desktop's login has started then starts anew within its process, from its disk, as after a kill.
Any other ends, so that its service restarts it. Restarting all within the process would hide crashes from every test that watches for an exit.

**Cost.** An entry for the login that an earlier version has installed lacks the flag. A panic outside the layers and the handlers still ends any node.

**Tests.** `panic_test.go` in `internal/node`.
