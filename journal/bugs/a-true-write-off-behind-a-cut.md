# A true write-off behind a cut can give a false 404 (open)

**How it shows** (simulated). Of three keepers, one process is stopped. Six labs join and take over, and the other two first keepers are destroyed.
The stopped one comes back behind a cut, with two newcomers. The operator writes off the two that really are dead. That side then takes puts, and the six say 404 for them until the cut heals.
It was found by reading the contract's list of excuses. No random storm has come to it.

**Why no rule avoids it.** The near side sees just what it would if two of three keepers had died and nobody had ever joined, and must then take puts.
The far side has all its keepers, and must say 404. No message passes between them. A write-off thus says more than that machines are gone: it says that they left no successors out of reach.

**What is done.** The contract does not excuse it, so the judge condemns it. The command lists the machines that may store and did not answer, and the manual says where to give the order.
To refuse the order while any such machine is silent would also refuse it after every true loss of a laptop that once stored.

**The side with no wrong answer was built** (fa161be3, and undone by the next commit). There, machines that are written off never help to open a configuration, and no history starts afresh.
A network that has lost a quorum then refuses those keys' puts for ever. On real processes (seed 5302, once), five of the consortium's cases that give write-offs failed, each because puts or publishing did not come back:
`reboots` with `all-restored`, `one-campus-restored-404`, `course-rollback`, and `write-off-refused-after-reimaging` in both modes. Ten others passed, and one was stopped unfinished.
We had believed that `write-off-denies-later-keepers` stood in the way. It passes, since its three sleepers are a quorum once they are vouched for.

| Other options | Why not |
|---|---|
| Refuse only orders that name silent machines | Emptied machines can have successors too. And dead machines are what the order is for. |
| Take every order, but let it replace a quorum only if each machine that may store has answered or is named | Among 60,000 some laptop is always asleep, so the operator would have to name thousands that are not gone. The same 404 would follow, and only the blame would move. An order that was complete when it was signed can also meet a stale list later. Not built. |
| The far side withholds 404s while any member of a retired list has not handed off | One dead machine would end them, and five keepers must bear two. A history that starts afresh needs no member at all. |

**Write-offs were kept,** although the project's rule is to take the side with no wrong answer where the contract asks the impossible. The contract accepts the same false 404 after a write-off of keepers that still run, which is the likelier mistake, for the sake of this very recovery.
So it must give up one of two things: puts after a lost quorum, or its wording "of keepers that still run", which could read "or whose successors do". That choice is its owner's.

**Test.** `TestAWriteOffOfDeadKeepersWhoseSuccessorsAreCutOffLosesNothing` shows what holds.
