# The storms' judge under the rule for reboots

All figures are simulated.

## The problem

The judge excused a false 404 wherever no witness could have been heard, and so had to model witnesses: who had seen how much of whose life, and who was in reach for five seconds.
Each hole in the product became a clause in the excuse. The contract now excuses only two untrue words of the operator's. It also promises less: after a quorum reboots, a vouch is needed.
A judge that simply vouched before each demand would not notice a fleet that asks for vouches all the time.

## What was chosen

**The judge keeps its own account of runs.** It knows which starts must be restarts and which must be reboots, from what the story did to the two folders, and condemns a node that thinks otherwise.
That verdict failed 93 of 200 storms on code without the run note. A put's quorum is counted without the heirs that nobody vouched for.
So a broken rule shows at the first put or start, and not only when a false 404 happens to follow.

**The operator does only what a node asks for.** The old calm vouched first wherever no disk had been restored. The new one waits 75 s with no operator, checks by its own arithmetic that the contract
lets those partitions wait, and then gives at most one vouch and one write-off. This found that a list which needs both never asked for the vouch (7 of 200 storms).

| Choice | Options | Why |
|---|---|---|
| When a list may wait for the operator | Play a perfect leader with the product's quorum code, as before; or count from the contract | The count. The old way excused whatever the product's rule could not do, such as outlive the only keeper off a campus. |
| Random waits | Stretch the calm's deadlines by the longest wait; or draw for the storm and go back to the program's for the calm | The second, which keeps every deadline. |
| An untrue vouch | Also demand that the rollback erased something on which the key rests, as before; or go by the contract | The contract. Restored keepers that are vouched for can take a put on an old list later, and have then erased nothing of that key. |
| A write-off of dead keepers whose successors run beyond a cut | Excuse it, as before; or not | The contract does not name it, so it is condemned. [No rule could avoid it](../bugs/a-true-write-off-behind-a-cut.md), and no storm has come to it. |
| Last blows | Only for a margin of 3, one fleet in nine; or for all | All. Restarts, reboots in turn and a vouched power cut found two of the bugs below. They take about a seventh of a storm's time. |
| Planted bugs | 15 s of real time for eight seeds; or 300,000 events a seed | Events. Each of the 17 is caught by seed 74. |

## What it found

| In the first form of the rule | How it showed |
|---|---|
| A list that needs a write-off and a vouch asked for no vouch | 7 of 200 storms |
| A write-off was never applied if everybody rebooted within seconds of it | 3 of 550 |
| A rebooted laptop that had been pushed out of a full list waited five minutes for its votes | 10 of 550 |
| A write-off of bystanders made a folded gap permanent | A story, and 1 of 400 |
| Reboots ten seconds apart beside two crash loops left a gap | A story |
| Without the wait for a silent campus, leaders duelled across a partial cut | An old story, on 7 seeds of 8 |
| Upkeep behind full uplinks rose from a median of 19.9 to 25.7 KB/s as a campus returned | A trial, on 12 seeds |

None was a wrong answer.

## Wrong guesses

- Two stories that were written to fail at cf50dd8 passed there. The witness kept its proof unless the later disks had longer logs than the restored one, and in a crash loop unless it had seen only the lost life and each process wrote. Both were sharpened until they failed.
- The wait for a silent campus looked like a part of the deleted safety rule, and its story was relaxed. It also lets leaders learn that a campus is only distant. The wait and the story came back.
- Upkeep through power cuts passed on 16 seeds, and its mark was taken off. The next deal had 5,006 B/s.

[The table of tests](../runs/tests-under-the-rule-for-reboots.md) says what became of each.
