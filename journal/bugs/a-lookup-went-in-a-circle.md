# A newcomer's lookup went in a circle

**Found by** `TestFleetsOfEverySizeFindOwnersAndWindows`, on one simulated seed of 60, after a change that moved the timing of joins.

**How it showed.** A second after the last of 90 nodes had joined, one lookup failed, with every node running.

**Cause.** The origin took a far peer for the target's owner, as a node does whose view still has a gap. That peer knew nobody nearer before the target than the origin, and passed the query back. The origin sent it there again, where it was dropped as a repeat. All five attempts went that way.

**Fix.** A node does not send a query back to a presumed owner that has just passed it on, if it knows a peer nearer before the target. That changes the way, and never the answer.

**Test.** `TestAQueryDoesNotGoBackToAPresumedOwnerThatPassedItOn`.
