# A yes to a wipe lasts because at most two of the machines take copies

## The problem

An operator asks, gets a yes, and wipes the machines minutes or days later. [Puts and moves in between lost blobs](../bugs/a-yes-to-a-wipe-went-stale.md).

## Options

All but the last were judged by reasoning, and not built.

| Option | Verdict |
|---|---|
| Allow for each kind of change, as was done for surplus copies | The third patch to one mechanism, and no rule on today's copies covers tomorrow's put |
| The question itself stops the machines from taking copies | Any reader may ask, and so could stop all puts. An operator who only wonders would have to restart machines |
| Machines remember earlier yeses, and later questions count them too | The answer would depend on what strangers have asked |
| Yes only for drained machines, like Ceph's `safe-to-destroy` | Yeses would add up, but one machine whose blobs have three other copies would wait for a drain, which a full fleet never ends |
| Yes only if at most two still take copies | Chosen. It deletes `leavesOnlySurplus`, and keeps no state |

## Why it holds

At the yes, every blob on those machines has a copy that was hashed on one that stays. Afterwards a copy comes or goes in two ways. A put is acknowledged with three holders, and a machine that drains refuses to be one.
A deletion, whether it trims, moves, drains or [makes way](making-way.md), needs three other holders to vouch, and a machine that drains vouches for nothing. At most two of the three are to be wiped, so one stays.

A first version counted every machine that drains as harmless. Reading it against that proof showed three holes:

- A put that was admitted before the drain began still ends there. So a machine counts as taking copies until none is on its way.
- A node also drains of its own accord while it serves copies from beneath a mount, and then stops. That drain does not count.
- A long reading goes on over several calls. What was read while three machines took copies may since have been deleted on their word, so such a question starts afresh.

The advice to drain also led to a dead end: a campus whose labs had all drained had no machine left to find, and got "cannot tell". The asking keeper now also asks the drained labs that it remembers, and at first excused their silence. [That lost blobs](../bugs/a-yes-for-a-campus-out-of-reach.md), so a silent one now counts towards the three.

## What it does not give

Two yeses do not add up. Each relies on the other's machines, and lapses once those are wiped: the command says so with every yes. Two sets of two that are wiped together can still lose a blob that was put in between.
A yes for a campus does not cover a machine there that begins to keep copies later. In a fleet far larger than one view, the node that is asked may remember none of a drained campus's labs, and cannot tell.

**Price.** Three machines or more need drains first, or two at a time. The trial `outages` now judges its sets as if they drained, and checks that just those of three or more are told to.
