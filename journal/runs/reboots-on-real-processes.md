# The rule for reboots on real processes

All figures are measured, once each, on three cores of a busy machine, with up to twelve scenarios at a time.
All but the patch night ran on the branch, before it was merged.

| Scenario | Result |
|---|---|
| The table of prices on one campus and on three, and three restores that nobody can notice, each also under machines that stay up | All 8 held. On one campus, puts and 404s were back by the time that `vouch` returned, which took 5 s. |
| Thirty earlier scenarios of 404s, write-offs, power cuts, clones, full disks and upgrades | 29 held. The other is below. |
| Four labs, all killed 40 times under a flood of 37,409 puts | All 160 starts were restarts. Puts and 404s needed no operator, and 3,000 sampled blobs were all served. |
| `driftwood dev`, started again with its run folders emptied | No 503 asked for a vouch. For 3 s some advised a write-off, which dev gives by itself. |
| The lab's `faults`, with 40 nodes in place of 100 | Held. The busiest node's upkeep, which it does not judge, reached 10.8 KB/s in the minute in which all restarted. |
| A patch night of 60 nodes: all labs reboot, one campus is reimaged and another rolled back | Held. 97.8% of gets were in time in the 13 s in which the labs started, and all after that. The test's own router lagged in two phases. |

## The one failure

Sixteen labs, of which one is in a crash loop while one dies and four reboot. After the loop, 200 absent keys got 404. A second later 16 of 16 got 503, and so did 6 of 200 stored blobs.
Tests were being compiled on the same cores, and the errors' texts were not kept.

The guess was that the reader had shed load. Forty busy loops on those cores did not bring that about. To stop all the nodes for 150 ms at a time, for 3 s, did:
16 of 16 absent keys got "too busy" or "overloaded", and 3 of 200 stored blobs got 503. At cf50dd8 it was 16 and 28.
The scenario then held on the same seed and on another. So starvation is the likely cause, and is not proved.

## What was overlooked

The head of a message became a byte shorter with the stamps gone. The tests of `lookup` and `attack` spell frames out by hand, and twelve of them failed or hung until their helpers followed.
