# Two labs on slow links held up the others (open beyond 3.5 s)

**How it showed** (measured, by an independent test of the core). Two labs of nine had round trips of 1.3 to 2 s. One sound lab's reboot then ended up to five sixths of the 404s until a vouch, and a sound lab's drain never ended.

**Cause.** A call gives up after 1.1 s of silence, while gossip adapts. So such labs stay in every view and list, and never hand off. With the one that had rebooted they were a quorum.
A drain also needs a word from each leader or its deputy, and here both were slow.

**Fix.** Their replies do come, after the calls have ended. After three such in a row, the calls that change lists, and those that ask a leader what a lab held, wait 3.6 s for that peer. A drain that misses a leader tries any of its five deputies.

**Tried, and not kept.** Heartbeats waited longer too at first. The slow labs then counted as live holders, which no reader waits for, and a drain kept a third of its copies.
To wait 6 s made a single lab at round trips of 4 s half work, which was worse than its silence. Even to wait 3.6 s for it in vain held up a drain, so after one such call a peer is not waited for in the next two minutes.

**Cost.** A leader can wait 3.6 s for a slow keeper that has just died.

**Test.** `TestTwoLabsOnSlowLinksHoldUpNoOtherLab`. With round trips of up to 3.2 s it passes on eight seeds of eight (simulated).

**Open.** Two labs that are slower still count as dead, though they stay listed. One sound lab's reboot then needs a vouch on one or two seeds of eight: `TestTwoLabsOnTheSlowestLinksCostNoVouch` is marked.
