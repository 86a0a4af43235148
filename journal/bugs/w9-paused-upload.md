# W9: a paused node called a sound upload invalid

**How it showed.** Nodes that were paused for 35 s while they took puts answered 400, and `publish` gave up with "the command line is wrong".
Found by an independent review of 7103b56.

**Cause.** The deadline for a silent upload passed while the node itself stood still, and any failure to read the body was a 400.

**Fix.** When a deadline has passed, the connection is looked at for one more second: if it was the node that stood still, the bytes are waiting.
The same goes for an answer that seems not to be read. An upload that is silent even then gets 503, since silence says nothing against the body.

**Cost.** A silent client is dropped a second later.

**Test.** `TestASilenceIsNoFaultOfTheBody`.
