# Another login answered at the API's port

**How it showed.** While the node restarted, another login took its port and answered 201. `driftwood put` exited 0, and the blob was nowhere. Found by an independent check of what other logins can do.

**Cause.** The node asks the kernel who is calling, and no client asks who is answering.

**Fix.** On Linux a command asks whose the listener is, before it sends a change to loopback. Another login's is refused with exit code 5, as that login's node would have done. It costs a question to the kernel for each call.

**Still open.** Root, and anybody with a token, may rightly use another user's node, so they do not know whose it should be. curl, git and browsers do not ask. A port below 1024 covers every client.

**Tests.** `TestAnotherLoginAtTheAPIsPortAcknowledgesNoUsersPut`, and the expected failure `TestAnotherLoginAtTheAPIsPortAcknowledgesNoPutOfRoots`.

A second check got past the first form of this with a listener that was bound to `lo`, which the kernel did not find, and with other spellings of the address. The check is now made of the address that was dialled, and trusts no listener that it cannot find.

**Since then.** The marked test has passed unmarked since c0939541.
