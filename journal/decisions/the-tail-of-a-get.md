# The tail of a get, once campuses had homes

**The problem.** At full size `no-labs` had a p99 of 838 ms, where cf50dd8 had about 755. A bell with eleven labs took up to 1,250 ms.
[summary.py](../runs/halls/summary.py) splits a get into its own bytes, those of its node's other gets, and the *rest*. We traced the gets with the longest rest. Figures are measured, unless a line says otherwise.

## Laptops as sources

| Cause | Change | Gain by itself |
|---|---|---|
| One lender, which might be gone, or sending to another | Up to four are asked at once, and an offer says whether its source is engaged. | The rest's p99 in `no-labs` went from 382 to 251 ms, in a shorter run. |
| A dead lender cost 200 ms, and the home's probe then 100 more. | The home probes as it refers. | About 100 ms in place of 310 (reckoned). |
| A get inherited the window of a spare copy that had given way, of 3 Mbit/s. | It opens the trunk, as it does beside a blob at risk. | From 719 ms to under 490, where it takes 444 alone (simulated). |
| A home that found its copy rotten was left for the next, which knew of no other. | It is asked once more. | No 503 behind a cut (simulated). |

## Many homes behind one uplink

One home serves its blobs in turn: the slowest takes 821 ms (simulated). Eleven share the uplink, and one that yields at the wrong moment is left with a sliver.

| Floor under a trunk's window (simulated) | Slowest blob, p50 / p90 of many bells | Dropped with 40 homes, where 10% is allowed |
|---|---|---|
| None | 1,047 / 1,175 | 9% |
| Enough to end at 0.9 s | 1,006 / 1,046 | not run |
| Growing with the square of its age | about 1,010 / 1,060 | 32% |
| The same, until a late overflow | 1,021 / 1,107 | 12% |
| **The same, while it has a tenth of a laptop's link and can be in time** | 1,023 / 1,074 | just under 10% |

On real processes an early form took three bells from 1,181-1,248 ms to 878-1,060. A get that can be in time also no longer counts as a long download, which had held it to CUBIC after a second.
A slow fetch used to add three more holders, and some bells then had 1.22 crossings. An offer that has met the same queue is now held back. One run in about twenty still had 1.23.
Turns given out by one machine, and one machine that fetches for all, were not built: both need to know that the uplink is narrow before the first bell.

## Answers in time

- Behind a full uplink, gets were answered after up to 21 s, since every byte earned time. Now only the node's own link earns any, and the fetch goes on for the retry. A split on 50 machines then had no late answer, against 106.
- A change of source after the deadline cancelled the last transfer, which users saw as "context canceled".
- The wait for orders was counted in polls, so on a starved host it had no end. The worst simulated flood took 18.6 s, and now 10.7. We first blamed bursts of transfers, and a limit on those did not cure it.
- After its home has searched in vain, a reader gives its own search 600 ms. In the first moments of a cut the home itself still takes over 2 s.
- The dearest get took nine datagrams. We blamed the reader's repeat, and the home now says unasked that it is at work: two seeds of 16 still failed. The home was asking a keeper that the reader had just tried. Now none of 32 fails.

A 404 still takes 222 datagrams (simulated): 48 keepers, at four each, are 192 of them. [Every way to lower that](remembered-keepers.md#a-404-is-still-dear) weakens the proof or its secrecy.

## The roster

Simulated, on one or two seeds, with 1,200 members for a restart of all labs, and 3,000 for a boot.

| Change | Result | Kept |
|---|---|---|
| A lab checks a laptop's strike of another | 51 members are wrong 10 s after the restart, and not 871. The busiest spends 181 KB, and not 332. | Yes |
| Only some laptops follow the stand-ins while labs are off | 137 to 153 KB | Yes |
| A hail names the root only to labs | The busiest of a boot spends 233 KB, and not 471. | Yes |
| No news for a follower that has stopped polling; no comparing with a parent that is copying | Within the noise | No |
| Pages of 52 words, and not 30 | Within the noise | No |
| About four followers for each lab | No better in a boot, and worse in a restart | No |
| A laptop taps a lab before it follows it (6d1ae93d) | Labs spend a tenth less in a boot of 1,200, and a quarter less in a restart. But `TestKeepersFindEachOtherInTimeOnEverySeed` failed with it, twice. | No |

A campus of 12,000 was not started again. Its pace is set by the room for upkeep, since a lab without room copies 30 words in 3 s.

## What is left in the slowest 1%

| Mean ms | Own bytes | The node's other gets | The rest |
|---|---|---|---|
| `afternoon` | 623 | 93 | 83: two round trips between campuses, and the window's opening |
| `no-labs` | 586 | 133 | 184: the same, and holders that are shared or gone |
| `eduroam` | 531 | 125 | 835: by [earlier traces](access-points.md), the access point |
