# To replace a lost quorum, everybody takes the gap first

A write-off says that some machines are gone. Nodes took it to say also that those had left no successors, which gave
[false 404s after true orders](../bugs/a-true-write-off-behind-a-cut.md). All figures here are modelled.

## The rule that was proposed, and its hole

The proposal made it a separate power to replace a lost quorum. The command would call the roll of every machine that ever had the right to store, merge
their histories, and name the lists that are still the newest and have lost their quorum. One machine that is not the founder might be left out, since one is no quorum.

One is no quorum, but it can carry news to one. The model finds this among five machines, of which 0, 1 and 2 are the first list:

1. Machine 0 is destroyed. Machine 2 opens the list 2, 3, 4, backed by 1 and itself, and both hand off. Nobody has told 3 and 4.
2. Machine 1 is destroyed. 0 and 1 are written off while 2 is silent. The others answer, and to them the first list is the newest, and lost.
3. The network is cut. On one side 4 replaces the first list, and takes a put. On the other, 2 tells 3 of their list, and they deny the put.

## The rule that was taken

A replaced quorum leaves a gap for ever anyway. So the gap comes first:

1. The command calls the roll. If it is complete, it **abandons** the partitions that are lost: whoever holds that order has a gap there.
2. It calls the roll again. Once everybody has shown the gap, or is named and has not answered, it signs the order that **replaces** the quorum.

One machine may be left out of both. A gap travels with every vote, and every quorum but the founder's has two members. So each quorum of each list,
known or not, then has a member that is gone or tells of the gap, and nobody can say 404 again. That is the whole proof.

| The proposal needed | Now |
|---|---|
| The order names lists, and a stale list must not match | It names partitions. A stale list that is replaced later forks in a gap, where nothing is denied. |
| The merged histories are the truth, though the roll takes time and lists change meanwhile | They only decide where a gap is needed. To be wrong costs a second command or a needless gap, and never a 404. |
| A named machine that answers shows that it has resigned | It shows the gap, like any other. To resign is not enough: a machine that has not rebooted keeps its votes. |
| Everybody knows who the founder is | Only a fresh start needs that. A history that is lost without naming the founder shows that the founder has backed a successor. |
| Every stand-in needs the power | Only a quorum of them does. Fewer cannot have opened anything that the rest have not heard of. |

Nodes may take a report without its gap, if they have retired all that its teller has. That would let the one left out count a member's vote and not tell of its gap, so a history marks a gap that comes from the order,
and such a report is taken whole or not at all (`TestTheGapOfAnAbandonedPartitionIsNeverLeftOut`). This was found by reading: the model's nodes leave nothing out.

The price is a second roll call, and a gap without puts if machines fall silent between the two. The same command, given again, ends that.

The other ways out were to leave nobody out, which the contract does not allow and which still rests on a roll that is not atomic, or never to replace a quorum.

## The check

`true_orders_test.go` in `internal/storage/quorum` runs the real rule. The [older search](quorum-check.md) takes one message a step, and this fault needs some twenty.
So here a step is a whole change of keepers, one merge, a mishap or half a command, and the operator may give a true order between any two steps, to any set of machines.
Each scene is judged by all that could follow: every two sets of machines that share none are left alone, each with two newcomers and a true vouch, with the orders or without.
One must not be able to take a put while the other can say 404. An order that reaches everybody must bring puts back, and must abandon nothing that could take them.

| Plot | Scenes | Wrong 404s |
|---|---|---|
| deaths | all 17,018 | 0 |
| all named | all 93,808 | 0 |
| two changes | all 31,022 | 0 |
| restores | all 14,151 | 0 |
| reboots | all 11,590 | 0 |
| founder | all 10,901 | 0 |
| two write-offs | the first 360,000 | 0 |
| emptied | all 137,476 | 0 |

`make test` stops each plot at 18,000 scenes, and `-scale` raises that. Each clause is needed:

| Dropped | What the search finds | After so many scenes |
|---|---|---|
| The roll call, as in v0.3.0 | A wrong 404 | 2,475 |
| The gap before the replacement, as in the proposal | A wrong 404 | 617 |
| Only one may be left out | A wrong 404 | 941 |
| That one is not the founder | A wrong 404 | 111 |
| Earlier write-offs account for nobody | A wrong 404 | 4,138 |
| A named machine that has answered shows the gap too | A wrong 404 | 1,552 |
| The authority's list of members is no old copy | A wrong 404 | 1,078 |
| All the answers' histories are merged | A needless gap | 912 |

The random walks have the same command, among up to 48 machines on several campuses, with clones and untrue orders too. Their judge no longer excuses a 404 because the dead had successors.

Not modelled: margins in the search (the walks have them), the time that a machine takes to sync an order, and a standing vouch for restored disks.
