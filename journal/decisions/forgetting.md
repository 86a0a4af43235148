# Dropping the names of arcs that a keeper has left

## The problem

Names only ever grew. Each time a neighbour is away a keeper's windows reach one arc further back, and a founder has been in every window.
Nothing gave those names back, and at `maxNames` a node refuses new ones, which refuses puts. But *not found* rests on names never being lost.

## Options

| Option | Why not, or why |
|---|---|
| Drop the names, keep the ledger | Whoever shows a sign-off must have its names. |
| Drop both, long after leaving | The node keeps its tag, so to a stale ledger it is still a seat. It warms up from a node that lacks a name which it had promised, and testifies. |
| Drop both, and draw a new tag | Safe, as an emptied disk is. But a tag is the whole node's: it would lose its 24 current seats, and a young fleet would all do so in the same hour. |
| Ask the clerk first whether it has everything | An exchange for every arc, in which the leaver is sent all the names that are new there. And the clerk's word is only one node's. |
| **Drop both, and keep a fence** | Four bytes. The node is cold until its ledger's floor is above every roster that it sat in, and such a ledger comes with all of their names. No message, and no reliance on time. |

## What the bare rule showed

`TestForgettingIsSafeOnlyBehindAFence` lets nodes forget as soon as they may, among any proposals and any order of talk. Once, with a hundred times its seeds:

| Rule | Conclusive polls that missed an accepted name, of about 282,500 |
|---|---|
| No fence | 189 |
| A fence | 28 |
| **A fence, and a seat counts only for a roster that it knows** | **0**, with 1,262,389 forgettings |

The second row is the subtle one. A seat used to be counted for any roster that listed it, even one whose proposal it had missed. Its own ledger then
does not say what it has promised, and the fence is set too low. At the test's usual 400 seeds that is unlikely to show, so a test of its own guards it.

## What it costs

Safety does not depend on the delay, but recovery does. With two seconds in place of six hours, 500 storms forgot 167,704 times and gave no wrong answer, but three
were left in doubt. There a clerk of a passing view had collected the sign-offs, and then it and the signers all forgot before the true clerk asked. To that roster they were lost disks, and
only a write-off would have ended it. So the delay counts running time alone, and is hundreds of times the minute in which a clerk finds a seat.

And a roster now takes no put until its seats have heard of it. One storm showed a clerk that wrote seats off while its allowance was in debt, and for 35 s told nobody.
A write-off now cancels the debt.

| Storms, at e28afdf | Forgettings | Wrong answers | Not mended in time |
|---|---|---|---|
| 1,500 with a look every 2 s | 482,396 | 0 | 21 in doubt or refusing puts, and 2 with a blob at three copies |
| 1,500 with a look every 20 s | 175,157 | 0 | 3 in doubt |

We traced none of these 24 doubts, and take them for the same cause. In one of the other two, every keeper had the name. Looks are now never less than a minute apart.

We had also assumed that generations only rise. They do not when every ledger of a slice is lost: a write-off then began at 1, and each further one added 1, so
laptops that were drafted again after their servers had gone stayed behind their fences. A report now carries the fence that keeps its sender cold, and the clerk numbers
its next roster above it. We did not number write-offs by the calendar, which needs no message, because any three nodes that wrote the rest off would then overrule them.

A surplus copy keeps its arc's names for as long as it stays. So the table is bounded by the windows and the store, and no longer by the node's age.
