# The slowest 1% of lookups

**Problem.** The target was a p99 of 160 ms at 60,000 nodes, with 4% churn and 1% loss; the design's model gave 142. The first simulation of the real code gave
190 ms at a mere 1,000 nodes. The model had no stalls, and knew every round trip in advance. All figures here are simulated.

A lookup crosses between campuses two or three times, so at 1% loss more than 1% of lookups meet a loss there, and each waits out a timeout of 25 to 85 ms.

| Step | Nodes | p99, ms | Verdict |
|---|---|---|---|
| Each hop and the answer acknowledged; timeouts from a mean and spread for each campus | 1,000 | 190 | |
| A sample counts as twice the mean at most, so that one stalled peer does not slow its whole campus | 1,000 | 187 | Our first guess, and no measurable gain. Kept as a guard |
| Each leg between campuses is sent twice (703dc2e) | 1,000 | **108** | Kept |
| The same | 60,000, three seeds | 160, 167, 161 | Still a miss: 1.5% of fingers were dead |
| Fingers on other campuses are checked three times as often as near ones (6df56a3) | 60,000, three seeds | **154, 155, 145** | Kept |

The last step adds no exchange. It *raises* the share of dead fingers, from 1.5% to 2.0%, but moves them to the node's own campus, where one costs 12 ms.
Those two rows were measured at slightly different ages of the fleet (from about 105 s, and from 90 s).

**What sending twice costs.** About 100 B a leg, or up to 800 for an answer with a window, against a body of 2 MB; and a second signature when the answer goes to a stranger.
The simulator loses datagrams independently. Real losses come in bursts, which take both copies, so expect less of it.

**Not built.** Sending the second copy to the *next best* hop would cover dead fingers too, but a longer path would sometimes win, and hops are at 4.39 of an allowed 4.5.
Preferring fingers on nearby campuses gave 126 ms in the design's model; it needs a finer rank on the wire.

**The slowest 0.1%** take about 490 ms, whatever we do about loss: their owner is dead or stalled. Passing over an owner changes the answer, so it waits for three timeouts and
250 ms. On a LAN three timeouts alone would be 36 ms, which is less than a busy machine's pause.

**Members that swallow lookups.** An acknowledged query that goes nowhere is started again after 400 ms by another first hop. That does not help if the liar is the owner.
