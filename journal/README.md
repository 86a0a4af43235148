# The journal

Why Driftwood is as it is. An entry gives the problem, the options with their numbers, the choice, what failed and what we guessed wrong.
It tells of its own day, and is not kept up to date: [the manual](../README.md#the-manual) describes today's product. Only a bug's title is: it says whether the bug is still open.

## Read these ten first

| | |
|---|---|
| [The target](decisions/target.md) | The job, the number that matters, and what it assumes. |
| [Gossip alone](decisions/gossip-alone.md) | One exchange on a Trickle timer, in place of repair, walks and death notices. |
| [The transport](decisions/transport.md) | Why bodies move over our own UDP protocol, and not TCP. |
| [Homes](decisions/homes.md) | How the readers of a campus share one fetch. |
| [Placement](decisions/placement.md) | Why copies do not go to three successors. |
| [The second design of storage](decisions/second-design.md) | Repair by the holders, and records that say where a blob is. |
| [Not found](decisions/not-found.md) | When a node may say that a blob does not exist. |
| [Reboots](decisions/heirs-need-a-vouch.md) | Why a keeper that has rebooted has no vote until somebody vouches for it. |
| [Overload](decisions/overload.md) | An overload that outlasted its cause. |
| [On real machines](runs/scale.md) | What gave way at size. |

## All entries

- [Decisions](decisions/README.md): one for each choice that had a real alternative.
- [Bugs](bugs/README.md): how each showed, its cause, its fix and its test. [One page](bugs/bugs.md) has all those up to 7103b56.
- [Runs](runs/README.md): checks and measurements of one commit.

## Words in older entries

- *The design's model* is a calculation or a rough simulation from before any code was written. *The audit* is the consortium's acceptance test. Neither is in this repository.
- *Roster, ledger, clerk, slice* and *annex* belong to the first design of storage. [Today's roster](decisions/roster.md) is another thing.
- Codes such as L1 or W3 number a review's finds: L for losses, W wrong answers, K leaks, H hangs and outages, S security, B other broken promises, T tests and D documents.
  The reviews of 7103b56 and of cf50dd8 each count from 1. P1 to P79 are the promises as an independent check listed them at 7103b56.
