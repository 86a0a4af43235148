# Small gets waited for a slow lab (partly open)

**How it showed.** Six guests each opened four files of 500 KB while one of their campus's two labs fell to 2 Mbit/s. Of 144 gets, 26 to 39 missed two seconds, and some took 11. Before homes held races it was 0 to 4. Found by an independent test on real processes.

**Causes.** A trace of the real programs showed four. A race that is lost keeps a whole hall at its home for ten seconds, so each wrong verdict was dear.

| Cause | Fix |
|---|---|
| A relayed get had to bring 450 KB to win. When the holders brought all that was left and that was less, the race counted as lost. | If the body ends during a race, the holders win by having sent half as fast again as that transfer had been going. |
| A get with under 225 KB to go could neither race nor leave on another's word. | It can, unless it is one of a burst of eight. |
| A racer got nothing while its node's other gets, which had just left, had the link. | Its time runs only once its turn has come. |
| A get that fell behind during a call to its home said so a step later, and a slow home's calls are long. | It says so on the answer. |

**What failed.** With no exception for bursts, `TestAGetThatWaitsBehindItsNodesOthersIsNotRefused` failed. Prolonging a race only when the other gets had brought 490 KB still left a round of 11 s.

**Result.** On real processes, on a busy host: 0 of 144 late and 5 of 192, the slowest at 2.2 s. A class behind 20 Mbit/s still shares one fetch.

**Test.** `TestAClassThatOpensSeveralSmallFilesLeavesASlowLab` (simulated: 6.4 and 11.6 s before, 1.2 and 0.9 s with the first two fixes). The last two causes showed only on real processes, and have no test of their own.

**Cost.** Small files are now raced for too. Simulated, with the first two fixes: guests whose own links have 2 Mbit/s need 3.2 s for four files of 150 KB where they needed 2.4, and those cross 2.2 times where they crossed 1.2.

**Open.** A burst of small gets still stays with a slow lab: `TestAClassThatOpensManySmallFilesLeavesASlowLab` is marked. And if the other lab was itself slow in the last ten seconds, it declines, every guest crosses for itself, and the last can be a little late.
