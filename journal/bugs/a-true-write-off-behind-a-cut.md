# A true write-off behind a cut gave a false 404

**How it shows** (simulated). Of three keepers, one process is stopped. Six labs join and take over, and the other two first keepers are destroyed.
The stopped one comes back behind a cut, with two newcomers. The operator writes off the two that really are dead. That side then takes puts, and the six say 404 for them until the cut heals.
It was found by reading the contract's list of excuses. No random storm had come to it. An independent test then showed it on real processes.

**Cause.** The near side sees just what it would if two of three keepers had died and nobody had ever joined, and must then take puts.
The far side has all its keepers, and must say 404. No message passes between them. A write-off thus says more than that machines are gone: it says that they left no successors out of reach.

**Fix.** We had believed that no rule avoids it. That holds for the nodes, but the authority knows who has ever joined. To replace a lost quorum is now [a separate order, after a complete roll call](../decisions/the-gap-comes-first.md).
The command asks every machine that may store for its histories. Guests cannot be dialled, so an order has them call the command's node. The storms' judge has lost its excuse for successors.

**Cost.** After a lost quorum, puts wait until every machine that may store is in reach or named, but for one. Simulated, in storms 1 to 300, whose operator follows the command's advice once the storm is over:

| | Before | After |
|---|---|---|
| Puts acknowledged | 11,257 | 11,285 |
| Puts refused | 5,564 | 5,554 |
| Write-offs that replaced a quorum or started afresh | not counted | 152 |
| Those after which puts went on waiting, for an incomplete roll | 0 | 80 |
| Those that had to name more dead machines than were missing | 0 | 34 |

So a third of the write-offs that met a loss did not end it, yet the refusals are within the noise: a storm is over in a minute or two. A real fleet waits for as long as two of its machines that may store are off, and the operator will not name them.

**A wrong guess.** The model showed that only a fresh start needs to know the founder, so we first let a fresh start leave nobody out. An older test on real processes then failed, for one credential that had been issued and never used.
So the founder's id travels beside the founding order. It is not signed: a member that lies about it could have a fresh start leave out a founder that has never had a successor. Networks that an older program founded lack it.

## Before the fix

**The side with no wrong answer was built** (fa161be3, and undone by the next commit). There, machines that are written off never help to open a configuration, and no history starts afresh.
A network that has lost a quorum then refuses those keys' puts for ever. On real processes (seed 5302, once), five of the consortium's cases that give write-offs failed, each because puts or publishing did not come back:
`reboots` with `all-restored`, `one-campus-restored-404`, `course-rollback`, and `write-off-refused-after-reimaging` in both modes. Ten others passed, and one was stopped unfinished.
We had believed that `write-off-denies-later-keepers` stood in the way. It passes, since its three sleepers are a quorum once they are vouched for.

| Other options | Why not |
|---|---|
| Refuse only orders that name silent machines | Emptied machines can have successors too. And dead machines are what the order is for. |
| Take every order, but let it replace a quorum only if each machine that may store has answered or is named | Among 60,000 some laptop is always asleep, so the operator would have to name thousands that are not gone. The same 404 would follow, and only the blame would move. An order that was complete when it was signed can also meet a stale list later. This is what was built in the end. |
| The far side withholds 404s while any member of a retired list has not handed off | One dead machine would end them, and five keepers must bear two. A history that starts afresh needs no member at all. |

**Tests.** `TestAWriteOffOfDeadKeepersWhoseSuccessorsAreCutOffDeniesNothing`, `TestAWriteOffOfRestoredKeepersWhoseSuccessorsAreCutOffDeniesNothing`, `TestNoTrueWriteOffGivesAWrong404` and, on real processes, `TestALostQuorumIsReplacedOnlyAfterAWholeRollCall`.
The first two replace tests that demanded puts on the near side. `TestAVouchDoesNotOvertakeAWriteOff` now gives its write-off again before it demands puts, since nobody had answered the first.
