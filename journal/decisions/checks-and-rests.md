# What a first read wastes in a calm

**The problem.** First reads at 1% loss had become [8% slower than v0.3.1's](../runs/the-main-job-in-turn.md) at the p90 and the p99, and an exam crossed each uplink 1.6 times for 1.25.

**The floor** of 2 MB from another campus, 35 ms away, is one round trip for the offer, one for the first pull, and 168 ms of a laptop's link with headers. We logged every transfer of two builds side by side, and took those away.

## A reader that rested let its link idle

To wake less often, a laptop leaves its socket alone for 6 ms. Its window allowed for the mean wait in the socket, which is half of that, so each further millisecond in either machine cost an eighth of the link.

| Beyond the bytes' time, over 2 MB from a lab of the campus, median; measured, one run each on shared cores | |
|---|---|
| As it was | 25 and 27 ms |
| Rests of 2 ms; of 4 ms | 13; 21 ms |
| **The window allows for the whole rest,** which adds no wake-ups | 14 ms, and 11 beside v0.3.1's 8 |

A rest now also ends before the fetch does, and before a relay runs dry. That took 6 ms off a relayed get (simulated). It costs some wake-ups, which were not counted again.

## A loss cost a round trip

A relay passes pieces on in order, and at 1% loss two pieces in five lose a chunk. So nearly every relayed get began a round trip late, in v0.3.1 too.

| Option | |
|---|---|
| Pass on chunks before they are proven | Nobody could then be blamed for a wrong byte. Not built |
| Ask for the first pieces twice | 18% more bytes across (reckoned) |
| Reed and Solomon's code, two chunks a piece | 1.6% of pieces still lose, for 3.8% more bytes and a library (reckoned) |
| **The exclusive or of a stripe,** three a piece at 1% loss | 4.4% still lose, for 5.7% more. But only where a loss costs time: a relay's first round trip, and the last of a slower transfer |

| Beyond the floor, relayed, 2 MB, p50 and p90; simulated | Without | With checks | Bytes for each |
|---|---|---|---|
| 0.1% loss | 5; 37 ms | 5; 6 ms | 1.053 to 1.056 |
| 1% loss | 41; 62 ms | 8; 33 ms | 1.068 to 1.076 |

On real processes at 1% loss, side by side with v0.3.1, a relayed get of under 2 MB wasted 15 ms after its first byte for 22, and a larger one 23 for 31 (medians of one run). That is less than the simulator promised, and we have not found out why.

## An exam's students raced the holders

A student's link of 25 Mbit/s carries ten gets at once, so each seemed to be behind, and had the holders race its source. A holder then outran that one get by taking the link from the rest, and the whole class was told to leave.

| Sixteen students on two campuses, 60 MB; measured, one run each | Crossings | Races won |
|---|---|---|
| As it was | 1.62 | 49 of 107 |
| A large body's holders must outrun all the node's gets together | 1.44 | 12 of 98 |
| And a laptop's link counts as full by the bytes that it carries, not those that are proven | 1.17 | 8 of 64 |

## Tests that missed on other seeds

Thirteen had no rate. Tracing them found seven faults. The rates are of seeds that miss.

| Fault | Test | Before | After |
|---|---|---|---|
| A home with several gets in line took them for a download behind a shallow buffer, and kept to one TCP flow on an empty link | Forty homes' worst time | 1 of 24 | 0 of 24 |
| An overflow was answered twice, the second time from a window that was already small | Eleven fresh homes, and its twin | 2 of 12 | 0 of 24 |
| Repair took the queue of its own start for a busy hour | A fresh keeper | 2 of 12 | 0 of 24 |
| A get behind a second of queue blamed its source, and failed | A burst on a slow link | 2 of 12 | 0 of 40 |
| Three lost pulls passed for an overflow, and 27% loss for a policer | Heavy loss | 2 of 12 | 0 of 60 |
| A lab doubted its port only after a whole sample | Its own link | 3 of 40 | 0 of 40 |
| A run of gets took TCP's full buffer for distance, and left it a quarter | Eight gets beside Cubic | 1 of 12 | 0 of 24 |

The second has a price: forty homes with no usher lose 10 to 12% at their uplink on 7 seeds of 24, where none did, and 31 of 40 at v0.3.1.
The bell's homes now have an usher, and miss on none of 40. With no usher they missed on 4 of 24, and at v0.3.1 on none of 20.
Gets beside last copies miss on 4 seeds of 20, once with a p99 of 6.2 s, where v0.3.1 missed on 2. That is not traced. A slowed lab's own get missed on none of 40. Three tests are rated against v0.3.1, and two that it lacks against b0df8154.
A chain of four fresh laptops still misses by up to 9 ms on 6 seeds of 40, and at v0.3.1 on none. Each laptop's pulls wait behind what it relays (inferred).
