# Gets are late on a busy core, in a split and as every lab restarts (open)

**Found by** the check of the promises, in `busy-hosts`: forty real nodes share one core that is 70% busy. All figures are measured, once each, on a machine that had other work. They vary by a factor of two between runs.

## The split

**Cause.** Thirty holders each keep at least four copies under way in each of two lanes. Together with their share, that makes up to 380 copies a second, which is more than the core has to spare. The lag then stops gets from turning to a second holder, and shuts the door on some.
A sixth to a third of the misses come earlier, in the first five seconds, when a get takes 1.7 s to give up on holders beyond the split.

| Attempt | Gets that missed, of 1% allowed |
|---|---|
| As it is | 3.6% |
| One copy at a time beyond repair's share | 1.8% |
| That window grows only while there is no lag, and the door waits for a higher lag | 2.2% |
| And the share is two fifths of the clients' work, where it is as much | 0.4%, 0.8%, 1.2% and 1.3%, with four settings of the door |
| That share and a later door, but four at a time | 3.2% |

**None was kept.** One at a time is what helps. But a node cannot tell its neighbours' repair from other programs' work, and beside those it would only slow third copies: the three tests `TestThirdCopiesDoNotGoOneByOne…` fail.
The smaller share alone fails one of them. And a door that refused gets only from 200 to 400 ms of lag served a quarter of a flood's gets too late, and once fell to 79% of its best.

## The restart

3 to 9% of the gets miss in the 40 seconds after every lab restarts, all within the first nine. A start takes about 95 ms of processor time, so thirty fill the core for three seconds, and a get counts from the moment that a holder's process exists.
Of those 95 ms, the command line's parser took 14, the packages' variables 12, the kernel's log 12 and the journal 10. The kernel's log is now searched for two words before it is matched. No gain from that shows beside the noise.
The first second alone has twice the misses that are allowed. So a start would have to cost under half as much.

**Tests.** `TestGetsStayInTimeOnBusyHostsAsAFifthIsLost` and `TestTinyGetsStayInTimeBesideARepair`, which are marked. `TestTinyGetsStayInTimeBesideProofs` passes since [gets are refused last](../decisions/gets-are-refused-last.md).
