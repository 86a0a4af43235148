# A remembered proof outlived a takedown

**How it showed.** `PUT /v1/courses` took a sum that was down, at a node that had proved it earlier. By reading, such a node also said 410 for a sum for a day, if only one cut's manifest was down.
Found by an independent check of the clients.

**Cause.** A node remembers for a day which manifest makes a sum, and used that without a look at its orders.

**Fix.** It looks, and forgets a proof whose file is down. It costs no call.

**Test.** `TestAProofEndsWithATakedown` in `internal/course`.
