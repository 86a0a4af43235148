# What a forged ledger may do

## The problem

Ledgers only grow, and the highest floor wins. An independent review showed that one report with a floor of 2^31-1, from any member,
emptied a keeper's ledgers for the whole ring, and spread. Puts stopped, and a write-off could not help: there was no higher number
left. We reproduced it in the whole-node simulation before changing anything. Signing every ledger was out of reach, so we asked for
less: that the harm can be undone, and if possible that it stays near the forger.

## What we kept

- **Refuse what no honest node could have.** A seat only leaves a roster for a newer open one, so the newest open roster has no
  sign-offs. Merging preserves that. It also leaves no dead end: that roster either accepts names, or lacks enough seats to be written off.
- **Bound generations by the calendar:** at most one for each second since 1970. We first thought of bounding how far one merge may
  raise a ledger. But two forged reports then put a node two leaps ahead, where nobody may follow, and a node with no ledger has
  nothing to measure from. The calendar needs no state, and what is too high now is allowed a second later. A wrong clock can
  delay a recovery from a forgery by its error. It cannot touch honest ledgers, which stay under the 2^30 that is always allowed.
- **Let a put leave one witness out,** once all have answered and the name is not accepted. That is as safe as a lost reply.
  A *not found* leaves nobody out: there, one honest voice must be able to overrule the rest.

## What we dropped: heeding only those who have a say

An unasked report counted only from a seat or a keeper of the slice's window, or if the receiver was cold. It worked: a laptop's
forgery did nothing, and a keeper's harmed 36% of the slices of 100 nodes instead of all. But when windows move, honest news comes
from just those strangers. All figures are simulated; the fleets of the trials have 200 nodes.

| Heed | Storms of 300 that stayed in doubt | `half`: puts after 40 s | `boot`: 404s in the first 5 s (seeds 1, 2, 3) |
|---|---|---|---|
| Anybody, before any of this | 0 | 100% | 93% |
| **Anybody, with the three rules above** | 0 | 100% | 93, 100, 86% |
| Seats and the window | 3 | 96.2% | 68% |
| Also any keeper in view, and anybody while in doubt | 0 | 100% | 71, 55, 63% |
| Also anybody in a process's first 30 s | 1 | 100% | 93, 100, 86% |

One storm in 300 may be chance, but each exception that wins liveness back is also a moment at which a patient forger gets in.
The strict rule is in the commit
"replica: keep a forged ledger to its sender's arcs, and let a write-off undo it", and was removed by "replica: heed every member's
report again, since strangers bring honest news too". So a forgery can be undone, but is not contained: see [security.md](../../docs/design/security.md).
