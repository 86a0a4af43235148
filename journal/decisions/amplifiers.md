# What multiplied the work after a failure or a flood

**Problem.** With [one request layer](request-layer.md) in place, a split of 6,000 real nodes still took five times the calm's datagrams, a restart of every lab six times,
and after a flood of puts 1,600 real nodes never recovered. We took it for clients' retries. **That was wrong.** Counted by kind and by who asked, a simulated split of 1,000 nodes
sent fewer of clients' datagrams than the calm. The causes were repair, the proofs behind 404s, and a lag that nobody heard of.

The real runs here are of 250 to 400 processes on a few cores of a machine that was busy with other work, one run each. Only large differences mean anything.
Nothing has been run again at 1,600 or 6,000.

## Repair

The record of the 6,000 counts the copies that repair fetched, and the datagrams follow them, at about 40 to a copy. The split made 510,000 copies in 40 s.
The labs' restart made 1,050,000, five for each blob, although none had been lost. The simulated trials had hidden this, since they stock few blobs.

**Copies that nobody needed.** Labs that start together miss each other at first. By the time a holder should ask again its ceiling is full, so a heartbeat of 200 bytes waited while
megabytes went out on the strength of the old silence. Now, for 40 s after its start, a node does not act on a silence that it is due to check. It also takes its view's word that a partner is back,
and counts no silence against one that is in view while it is congested itself. 
We took the price to be a repair that begins up to 30 s later. **It was lost blobs.** Where each machine restarts every 36 s, a holder is never past its first 40, and its calls to the dead found no room. Two real runs of three lost a blob, and simulated,
25 times as many were down to two copies. The rule now covers only a silence from the first ten seconds, and only while the view still has the partner or cannot tell. The table below is from before that.

| Simulated: 500 nodes, 20,000 blobs, labs back within 8 s | Urgent copies for each node and second |
|---|---|
| With the reserve for heartbeats alone | 0.099 |
| **And the rule for the first 40 s** | **0.001** |

**Repair that did not yield.** A congested node still fetched eight copies at once, which is far more than a shared processor can take. The window now halves for each 10 ms of lag.

| Simulated: 8 of 20 keepers are destroyed, on a host that was half busy | Gets in time | The processor |
|---|---|---|
| Eight at once when congested | 56% | full |
| A window that follows the median lag | 66% | full |
| **One that follows the peak, and opens again slowly** | **100%** | full |

The median is half a second old, so the window opened in each lull and the lag swung from 0 to 290 ms. With the peak it stays at 20 to 50. The loser is in the commit
"rpc, intake: repair only as fast as the lag allows, and ask after a queued repair less often". Changes of keepers follow the same leeway. They used to stop altogether under congestion, which kept 404s in doubt.

**Asking after the queue.** After one real flood 23,000 frames a second only asked whether batches were still in line, against 3,300 that brought or answered them. They are now asked after every 4 s.

## The flood

In the run of 1,600 no put of the flood was taken, so over half of the later gets were for absent keys, by our reckoning from the load's popularity. A 404 costs over ten gets. Those kept the lag up,
the lag kept the puts refused, and any refusal kept the overload going for all classes. We got the same on 280 processes, with half of all gets for absent keys.

- **The proof of a 404 is turned away first,** and each class's overload ends by itself.
- **Keepers that are behind say so.** They dropped stale requests in silence, so callers failed over and retried as after a crash. The few samples of their lag were then outvoted by idle laptops' answers to lookups.
  In one run the doors let in puts that made 2,100 requests to store a second, and got 500 answers.
- **A busy keeper's refusal costs the put extra work.** On a slow disk each put went round all 24, several times: 45,000 requests a second for under 900 tries.
- **Waiting pulls are not hashed at every step.** That took a third of all processor time after a flood. The simulator charges nothing for computing, so only a real profile showed it.

| 280 real processes, from 30 to 50 s after the flood | Gets in time | Puts taken | Late answers in the run |
|---|---|---|---|
| Two cores, before | 39% | 17% | 803 |
| Two cores, with all but the keepers' word | 60% | 55% | 677 |
| Three cores, before | 98.7% | 96.6% | 4 |
| **Three cores, now** (two runs) | **100%** | **100%** | **0** |

The lab's own `flood` now passes with 400 processes on four cores. Before, it failed with them on eight.

## A get asks two

A get asked four keepers, and every holder or reader that they named, which for a warm blob made nine calls and mostly as many handshakes. It now asks the rest only if the first two do not serve.

| Simulated: cold gets of 2 MB under churn, 400 nodes, two seeds | p50, ms | p99, ms |
|---|---|---|
| Four at once | 203, 201 | 442, 428 |
| Two of the four, by lot | 226, 228 | 480, 464 |
| **The nearest two** | 211, 214 | 449, 463 |

So the slowest 1% take about 20 ms longer, and at 1,000 nodes a get costs 15 to 19 datagrams and 2.3 ms where it cost 22 and 3.4.

**What failed.** We let a get give up once two keepers had named the same silent holders. But a repaired copy is not in the record while the old holders may only be asleep,
and 19 of 2,000 real gets failed. And at first a congested node waited three seconds for two dead keepers, where four had hidden that. It now turns to the rest after 350 ms whatever the load.

## Two faults of the measures

- The simulator charged a sync for every call, where a node makes one for all who wait. Mending that alone took `busy-hosts` from 50% to about 70% in the heal.
- The price of a cut-off get included keepers' searches for their lost partners, which come in waves: it read from 47 to 116 datagrams. Without them it was 31 at 1,000 nodes before any of this, and is 29 now.

## What is left

| `busy-hosts`, 300 nodes: gets in reach, in time | A fifth lost | It returns | A split | Healed |
|---|---|---|---|---|
| Before (one seed) | 100% | 91% | 75% | 53% |
| Now (two seeds) | 95 to 99% | 86 to 89% | 87 to 88% | 79 to 82% |

- **The target of 99% is missed.** The trial sizes its hosts by the calm, so they are now a fifth smaller, and every ratio to the calm reads worse for the same failure. What fills them does not yield: gossip, timers and handshakes.
  Refusing gets frees little, and a higher ramp (110 to 280 ms) gained nothing there and failed `floods` on two seeds of six, against one.
- **`busy-uplinks`** fails even in the calm: 55 to 61% of gets in time at 150 nodes, and 67 to 83% before, on uplinks that were sized by a dearer calm. Full uplinks raise no lag, so nothing here helps.
- **`floods` at 70 nodes** does under 80% of its best on about one seed in four, where it passed eight of eight. At 300 it serves 294 gets a second in place of 220.
- **Ample hosts** (600 nodes, 32,000 blobs) work 1.6 to 2.5 times as hard as in the calm, against a target of 1.4. Over the minute of a split they send 2.4 times the datagrams, since repair takes all the room that there is.
- **When every lab restarts,** two thirds of the processor time goes on handshakes, and 250 real processes on four cores turned gets away for about seven seconds: 88 to 93% of those in reach were in time in that half minute, and 95% before.
- **A 404 still takes 33 ms** at 1,000 nodes. Its 48 handshakes alone are 23, so 16 needs another rule or another handshake.
