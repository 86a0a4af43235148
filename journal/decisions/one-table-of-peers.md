# One table of peers

## The problem

Each package kept its own picture of who is missing, and the operator's tools disagreed. `status` left out a lab that had died in its drain or before the node's start, which `health` called down.
It listed labs that `health` called closed, so a `write-off` without ids at night named machines that were only asleep.
[Three](../bugs/labs-were-missed-by-three-half-rules.md) [earlier](../bugs/drained-labs-were-missed.md) [bugs](../bugs/a-drain-behind-a-cut-stayed-missing.md) each patched one list from another.
A review proposed one table for everything, and reckoned that it would save 600 lines.

## The census, at cb87723a

The tests are those that are about each table, found by reading. None was shown to need it by breaking the code.

| Table | Remembers | Fed by | Read by | Tests | Now |
|---|---|---|---|---|---|
| `health.ledger` | 256 labs, each with a dated word: keeps, or has left empty. Saved. Keepers only | The view, the lab itself, neighbours | `health`, `lost`, `write-off`, `ok-to-stop` | `storage/labs_test.go` | `presence.Labs` |
| `writeOffs.seen` | 1,024 labs that have been in view | The view, write-offs | `status`, and whether the node is cut off | `TestAWriteOffNamesTheMissingOrACampus` | `presence.Labs` |
| `writeOffs.draining` | Which of those drain | Reports, the view's `Drained` | The same | `TestKeepersListNoDrainedMachineAsMissing` | `presence.Labs` |
| `directory.lost` | 64 labs that left without a word, and when | The view | A get before its 404; leaders | Not traced | `presence.Labs` |
| `partners.Missed` | Nothing: it is a query | `presence.Table` | `health`, `ok-to-stop` | The away stories | Shares its type and its rule of precedence |
| `presence.Table` | Each partner's answers, silence and excuse. In the log | Heartbeats | Repair | `presence_test.go`, the third-copy stories | Stays |
| `keepers.drained` | Labs that resigned by their own word | Gossip, or a copied list | The view | `TestALaptopListsNoDrainedMachineAsMissing` | Stays, as a feeder |
| `directory.whereabouts` | Any member's last address, and the last search | The view, searches, reports | Fetches, leaders | Not traced | Stays |
| `keyindex.survivors` | Who has run since a write-off. In the log | Any message | `health`, gets | `TestABlobIsLostOnceItsSilentHoldersAreWrittenOff` | Stays |
| `rpc` `trouble` | Calls missed in a row | Every call | Whom to ask first; now `status` too | `TestAPeerThatWasSilentIsAskedLastUntilItIsHeard` | Stays |
| `rpc` `slow` | Late replies in a row | Replies to upkeep | How long a call waits | `TestALabOnASlowLinkHoldsUpNoOtherLabsVotes` | Stays |
| `rpc` `Processes` | Each keeper's process | Every message | Heartbeats, deputies | `TestRequestsAndRepliesShowANewProcessOnce` | Stays |
| `rpc` `outage` | Counts, and no peer | Calls to keepers | Gets | `rpc/outage_test.go` | Stays |
| `campus.shunned` | Homes that were silent for 200 ms, and liars | Calls within the campus | The choice of a home | `TestTheNextHomeTakesOverOnlyOnceItHasFoundTheFirstSilent` | Stays |
| `fetch.strikes` | Sources that failed a fetch | Transfers | The order of sources | `TestALiarIsNotTriedAgainAndComesLastInTheNextFetch` | Stays |
| `neighbours.met` | Each keeper's run | Reports, cards | Leaders, vouches | `neighbours_test.go` | Stays |
| `deputy.mute`, `unfit`, `restarts` | Greetings and restarts of the keepers just ahead | Greetings, `Processes` | Deputies | `TestTwoNeighboursInACrashLoopArePassedOver` | Stays, but see the end |
| `follower.link` | A member's part in one leader's round | Reports | That leader | `reconfig`'s own | Stays |

## The design

The first four all followed the view, and all were about labs. They are one table, [`presence.Labs`](../../internal/storage/presence/labs.go), with a row for each lab and one `Follow`.
It answers [three questions](../../internal/storage/presence/missing.go), which differ in what ends the wait. One state would not do: a lab that is written off is no longer missing, but may be running beyond a cut, and must still be asked before a 404.

- **A row may have no word.** A laptop's view is a copy, and may be older than a lab's word that it is empty. So what a laptop sees is neither saved nor told to others, and it writes no more to its disk than before.
- **What is saved has not changed,** and neither has any message. A test opens the text that v0.3.1's own type writes.
- **A keeper calls the labs whose death the view cannot show:** those that drain, and those that it knows only from an earlier run or a neighbour. It greets each once a minute, and one in ten seconds at most, out of routine upkeep.
  That is some 7 B/s for each dead one, and 40 B/s at most (reckoned). A calm network has none.
- **The silence itself is `rpc`'s count of misses,** so heartbeats and audits feed it too, and any message from the lab ends it. After the first miss the keeper asks the lab's heir whether it had drained. After the second the lab is missing.
- **`status` and `write-off` judge by one function,** on the accounts that `health` uses. `status` has only its own node's, and the others those of all keepers around.

| Option for `status` | Why not |
|---|---|
| List every lab that has not ended its drain | A `write-off` without ids would name labs that are draining well. |
| Have `status` run the audit's roll call | It is polled, and must answer at once in a cut. |
| Go by heartbeats alone | Only partners send them, and a lab that drains says that it is no lab. |

Whether a node is itself cut off or revoked is still judged by what this process has seen vanish (`LostTouch`). Otherwise a drafted laptop that restarts before the labs would count its saved rows, and could give UDP up.

## What was left apart, and why

- **`rpc`'s silent and slow peers.** [Merged](one-table-of-peers-rpc.patch), they gave the same digests on 8 storms, and were five lines longer. Any word ends a silence, while lateness is learnt from just those words, so no rule was shared.
- **`rpc`'s processes** have a row for every keeper that speaks, and the troubled only for the few that do not. In one bounded table either would push out the other.
- **The campus's silences** are judged after 200 ms and last 3 s. `CallNear` keeps them out of `rpc`'s table on purpose, since queues on Wi-Fi would otherwise count against holders.
- **`whereabouts`** is a cache of searches, for laptops and far holders too. It has waiters and a back-off, and no verdict.
- **`keepers.drained`** is part of the overlay's message that copies a view, and lies below storage.
- **Heartbeats.** A holder has up to 4,096 partners anywhere on the ring, whose rows go with its copies and are in its log. The labs around it are at most 256, whether or not they share a blob. One table would need both rules of forgetting, and a migration. This was not tried.

**The review's saving is not there.** It counted whole files, but most of their lines are searches, words and comparisons, which any table needs. **The code has grown by 198 lines,** tests apart: 100 for the one table, and 98 for what `status` gains.

## Done, run and next

**Done.** Four lists are one. A keeper's `status` lists the labs that `health` calls down around it, and none that it knows to be closed, unless votes wait for them.

**Where the tools can still differ.**

- A laptop's `status` lacks a lab that died in its drain or before the laptop started, since only keepers hear that a drain has ended.
- A keeper takes up to 80 s to list one, and ten more for each other lab that it must call (reckoned).
- `status` lists a lab that it saw vanish, if it does not know its hours, though a partner knows that it is closed.
- A keeper that missed a lab's last word may list it until a neighbour's comparison brings that. It used not to, if it had seen the drain begin. No test shows this.

**Run,** all simulated but the last, on a machine that other work kept full.

| What | Result |
|---|---|
| The one table alone, against cb87723a: `storm --seeds 40 --digests` | All 40 digests are the same, and no promise is broken. The tests of `storage/...` pass. |
| With the calls, before their last two small changes: 8 storms | No promise is broken. One digest differs. |
| The final code: the stories | Of 476, 264 had passed and 16 were skipped when time ran out, and none had failed. All 97 whose names or files speak of drains, third copies, slow labs, away labs or write-offs were played: 92 passed, and five ended as the known issues that they are marked as. |
| The final code: the trials `health` and `outages`, and the tests of `storage` on labs, drains and health | They pass. |
| The four new tests of `status`, on the one table alone | All fail, as they should. |
| The command's `TestAWriteOffNames...`, on real processes | They pass. |

The table is not quite a move. A laptop now also forgets a lab that stays on as a laptop, a full view forgets the labs beyond its arc for all three questions, and one bound of 256 replaces 64 and 1,024. The 40 storms did not tell the difference.

All the stories and trials passed on the final code before it was merged, and so did the tests of `node` and `attack` under the race detector. The upkeep of the calls was not measured.

**Next.**

1. Run a few hundred storms. The storms' operator writes off what `status` lists, so their orders may change.
2. Break four rules in turn, and delete those that no story needs: the reports' word on a drain (`NoteDrain` in `exchange`), `Operator.Follow` with `namedAt`, `whereabouts.wasLost`, and `Labs.Lost`. The first two passed 14 stories on missing machines, in a run that was cut off and proves nothing.
3. Try `Peers.Misses` in place of `deputy.mute`. It is the one table left that seems to say the same as another.
4. Have `health`'s `describe` share `isDownIfSilent`. It still has its own cases, for labs that answer and do not keep.
