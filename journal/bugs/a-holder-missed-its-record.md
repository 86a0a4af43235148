# One lost datagram delayed a fourth copy by 20 s, or made a fifth

**How it showed.** In the check of the promises at b00934b3, a blob that was put in a calm had three copies for 21 s, and then got two more at once. The network lost one datagram in a thousand.

**Cause.** A put ends once a quorum has its record, and then repeats no request. Holders learn of each other only from that record, and the relay passes over those whom the publisher has asked.
So a holder that missed it waited out its 20 s. If it was the one to make the fourth copy, nobody did. If no comparison had brought the record by then, it took its copy for the last.

**Fix.** The request to a holder is repeated even after the put has ended. That costs nothing unless one is lost.

| 2,000 puts among 30 labs at 3% loss (simulated, one seed) | Before | After |
|---|---|---|
| Three copies 3 s after the last put | 15 | 0 |
| Five copies in the end | 20 | 7 |

We take the rest for [puts that went round a keeper which seemed silent](b4-five-copies.md), and did not trace them.

**Test.** `TestAHolderThatMissesAPutsRecordIsSentItAgain`.
