# W9: `fetch` and `ls` said *not found* while in doubt

**How it showed.** A student's campus was cut off, and a new edition added a file. `/files/` said 503 for it, but `fetch` and `ls` exited with 3. Found by an independent review of 7103b56.

**Cause.** The commands follow a path themselves, and lacked the gateway's rule for an unconfirmed edition. So did `authority takedown`.

**Fix.** All three exit with 4.

**Cost.** A mistyped path gets 4 for as long as its name is unconfirmed. No format or protocol changes.

**Test.** `TestAPathThatAnUnconfirmedEditionLacksIsInDoubt` in `cmd/driftwood`.
