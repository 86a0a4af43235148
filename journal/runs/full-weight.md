# A thousand nodes at full weight

**The question.** Do gets of 2 MB keep their promise through the consortium's failures, when each campus has one uplink that is half full in the calm, and packets have 1,500 bytes?
One machine cannot answer: 500 such gets a second are 8 Gbit/s to the readers, and shaping that beside 1,000 processes takes more than 32 cores.
The smallest fleet that the target allows is 50 machines in five sites.

**The uplinks** (reckoned). A campus reads 1,600 Mbit/s. A class shares a fetch, so a third of that is distinct, and four copies on five campuses leave a fifth of those to cross: about 100 Mbit/s.
So each uplink gets 200, from the end of the fill on.

## The first run

Measured once, at b00934b3, on 50 VMs of four cores, 10 to 60 ms apart, with 0.1% loss. It cost 61 core-hours. The VMs were 15% busy in the calm, so two or three cores would do.
The network can cap only what one site sends to one other. A reader takes the nearest copy, so a campus's gets nearly all cross one such link, and each link got the whole 200 Mbit/s.
That is right for gets, and kinder than one uplink to repair, which uses them all. The caps began 47 s into the churn.

| Phase | Gets in 2 s, of those in reach | First reads, p50 / p99 ms | Worst minute of upkeep, B/s |
|---|---|---|---|
| Boot | | | **12,468** |
| Churn | 100% of 88,111 | 31 / 273 | 4,507 |
| Crowd | 100% | 31 / 229 | 1,753 |
| Campus lost | 100% | 31 / 250 | 3,834 |
| Campus back | 99.96% | 29 / 324 | **6,632** |
| Split | **88.2%** | 354 / missed | **6,455** |
| Healed | 99.1% | 29 / 2,181 | **6,063** |
| Labs restart | 100% (97.9% of all) | 37 / 2,828 | **5,916** |

No answer was wrong, and all 5,195 blobs were read back. **In the split 106 answers were late,** by up to ten seconds.

**Why the split failed.** Each side repairs nearly every blob, which fills the link between two campuses for all 90 s. Twenty labs share it, and the sampled ones crossed 0.8 to 1.9 MB/s each.
Beside last copies a get had a fifth of its own node's part, so 2 MB took 8 s. On the smaller side a fifth of the gets must cross, and a fifth missed.
Clients wanted only 0.2 to 0.5 MB/s of each lab. So the shares were fair at each instant, and wrong for work that comes in bursts. Small blobs had hidden this.

**Crossings read zero,** because the lab read that meter and never recorded it. Its checker had been tested on made-up records only.

## The split again

**The question.** Clients may now go first in bursts. Does that hold on real links, where each sending machine has a queue of its own? Only the boot, the fill, a short calm and the split are played.

It cost 21 core-hours. Gets alone filled 57% of the link, with 0.43 crossings, since most blobs have a copy on the campus. In the split **93.5%** were in time, and 61 answers were late.
The smaller side missed 3 gets of 2,000 in the first ten seconds, and about 570 in each ten from the fourth on. So a burst's credit is not enough: gets that want over half of a link cannot live beside last copies that are due four fifths.

## A third split

**The question.** Behind a shared queue, copies now keep a quarter of a window at most while a client waits. Is that enough on the same links?

It cost 31 core-hours, a third of that idle. **99.7% of the gets in reach were in time** (98.3% of all), and no answer was late. In the calm before it only 99.73% were, with VMs up to 87% busy and the cut falling on its last gets.
