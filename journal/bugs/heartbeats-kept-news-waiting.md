# Heartbeats kept two holders' news waiting

All figures are simulated.

**How it showed.** In a rehearsal of `churn` with 2,000 nodes, the busiest keeper had 400 to 560 heartbeats in a minute, in three runs of four that were traced. Nearly all were with one partner, eight a second for 35 s or more. That is 1,340 B/s at each end.

**The cause.** Each of two holders listed a blob that the other did not, so their counts were equal and their digests were not. Each also had news that would have ended that.
A heartbeat with another digest has its callee look for itself, at its next beat. A beat sends the heartbeat first, and news only if no call is under way. So the two took turns, and the news never left.
Any burst of puts can set that up, and only a lost datagram or a further copy ended it. No answer was wrong, but each holder had a copy too few on its books meanwhile.

**The fix.** News goes as soon as a heartbeat has been answered.

**The test.** `TestHeartbeatsDoNotKeepHoldersFromTellingEachOtherTheirNews` had 463 heartbeats in a minute without the fix, and the digests still differed.
