# In a large boot, keepers come in waves

**The problem.** Every lab became a keeper as it started. An early keeper then met several views, changed its lists again and again, and was asked for its list by every newcomer. All figures are simulated.

| Option | Verdict |
|---|---|
| Hold all storage until the ring is built | Two gets in five of a pilot's blobs missed, for two minutes. |
| Let keepers grow by 1% a second | Every list changes twice a minute, for ten minutes. |
| **Two dozen keepers at once, and then three times as many every 70 s** | Chosen. The first serve all along, and a wave costs the same in a fleet of any size. |

A node sees a boom when most of the last sixteen peers that answered it are under a minute old. No message changed, but for one flag in a list of keepers.

## What went wrong on the way

| Fault | Mend |
|---|---|
| A newcomer's estimate of the population stays near 50 for some seconds, so most labs took themselves for a small fleet | It also goes by its eight nearest neighbours, and waits 3 s if the list is full |
| Two dozen keepers had 90 followers each, and ran every newcomer's test of its firewall | Lists pass along the ring, and others run the tests |
| With no keeper left, a relayed list went round for ever | Only while labs wait for their turns |
| A head paid 90 to 260 KB, where a wave without heads costs an old keeper about 100 | No heads in a boom |
| Members that a wave had pushed out asked each other about every proposal: 240 KB at one of them | A node presumes nothing about a list that it cannot see |
| Drafted laptops resigned just after a wave. Views had holes, and leaders took spans that were not theirs | They resign with a wave, and leaders wait until it has shown |
| Fourfold waves | Threefold |

**Slow join addresses were tried, and not kept.** At a thirtieth of the pace, `first-day` with 1,500 nodes went from 10,708 to 10,113 B/s. With one referral in 8 s from each new address it took 7,926.
But a slowing of new addresses failed the tests of one ring in 40 rounds.

**The price.** A lab in a large boot waits one to eight minutes to keep, and puts meanwhile go to the first keepers. A node that may store takes no relayed list from a reader, so it asks a keeper.
A reader takes any neighbour's, so a hostile one can misdirect the readers after it while labs wait.

## Larger waves, once a block of keepers has one list

A wave's cost to an old keeper was the calls of its new leaders, and blocks have a seventh as many. So only the first wave still triples the keepers. Simulated with `rush`, on one seed each, and with nearly empty stores:

| Later waves | Labs | All keep, seconds after the first minute | The waves' worst minute, B/s |
|---|---|---|---|
| Threefold | 570 | 174 | 4,606, in the first wave |
| Eightfold | 570 | 104 | 4,606, in the first wave |
| **Tenfold** | 720 | 104 | 4,574, of which lists are 2,350 |

The seconds include 45 for the lists to follow. No partition refused puts or was in doubt after that. 6,000 labs now need three waves in place of six, which is under four minutes in place of over seven (reckoned). A fleet of that size was not run.
