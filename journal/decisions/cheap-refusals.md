# A refusal is cheap

**The problem.** On 60,000 real nodes four puts in five were refused. Each first stored its body three times, and then polled two partitions again and again. That filled the machines, and cost the gets their promise (measured).

The trial `refusals` replaces 92% of the labs, and prices single calls of 1 kB from laptops. Simulated, 600 nodes, 120 labs, 1% loss, seed 1, about 55 calls a row. Bytes are IP bytes besides bodies.

| | Datagrams | Bytes | Processor, ms | Median wait, s | Copies left |
|---|---|---|---|---|---|
| A get | 13.5 | 4,129 | 2.1 | 0.09 | |
| A put that is taken, before and after | 54.1 | 14,642 | 7.3 | 0.35 | |
| A refusal at cf50dd8: a node's first; a later one | 424; 398 | 125,832; 119,377 | 47.5; 33.9 | 5.1 | 4.0 |
| **A node's first refusal** | 32.5 | 6,119 | 4.0 | 0.32 | 0 |
| **A later one, within five minutes** | 22.2 | 3,969 | 2.2 | 0.25 | 0 |

So a later refusal costs the bytes and the work of the smallest get. **It misses that target in datagrams, by 1.6 times,** and a first one costs about two gets.
A put has two partitions to rule out, each with its lookup, where a get needs one.

| Option | Verdict (reckoned, unless it has a figure) |
|---|---|
| Record first, store afterwards | A put that then fails leaves a record which no get can satisfy, and the key never gets a 404 again. |
| Poll the quorum before storing | Exact, but every good put pays a round trip, and a refusal costs as much as a 404: 198 datagrams. |
| The three keepers judge alone | They see only their views. Laptops that have resigned are in no view and still vote, so good puts would be refused. |
| Keepers poll for themselves, and remember | At the real run's rate a keeper hears of each of its 24 ranges once in three seconds, so little is shared, and three polls replace one. |
| A circuit breaker at the publisher | A client that spins on one bad key takes every probe, and starves the node's good puts. |
| **Keepers guess, and two leaders decide** | Chosen. The guess rides on the request to store, so a good put sends the same datagrams as before. A wrong doubt costs two round trips. |

What each part gains by itself:

- The guess and the leaders' word: 424 datagrams to 32.5, and no body.
- Asking the leaders first after a refusal: 32.5 to 22.2. The price is one round trip on the first put that is taken again.
- Remembering a leader's no for a second: a refusal now comes twenty times sooner, so a client that does not wait would come back twenty times as often. With the memory, 1,000 such tries take fewer than 1,000 datagrams in all (a test holds it to that).

**A wrong guess.** At first a keeper counted every member as alive that it had not seen leave. Members beyond the end of its view then made up quorums: 705 refusals left 620 copies, and took 91 to 129 datagrams.
Since a leader corrects a doubt and nobody corrects a hope, the guess now counts only those in view.

**The price.** A put no longer waits out the last seconds of an outage, unless a leader says that its list is changing.

**A bug of this change.** A put that asked the leaders first began its seven seconds anew when it went on to store, so it could take over ten. Storms 96 and 3152 showed it, about one in a thousand.
That time now counts. The test is `TestTheTimeThatAPutTakesToAskTheLeadersCountsTowardItsLimit`.
