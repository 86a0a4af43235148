# W13: one rogue keeper and a cut give a 404 (a limit)

**How it showed.** `docs/security.md` said so, and an independent review of 7103b56 listed it as a bug. It now has two reproductions, in `internal/sim/storm/rogue_stories_test.go`.
Thirteen keepers are cut into six and seven, and the seven take puts. One of the six claims that the old list is retired, and its side says 404.

**Cause.** Histories are not signed. A reader merges every voter's, and a keeper takes any whose new lists are made of real keepers. Nobody checks that those who are said to have handed off did so.

**The attempt.** Two rules, of about 40 lines. All results are simulated.

1. A 404 must also hold with any one voter's history left out.
2. A keeper does not take one teller's word that a list no longer waits for lab machines which have left its view. Another keeper must know that too.

| The rogue speaks | Without them | With them |
|---|---|---|
| A minute into the cut | 404 | No 404 on 5 seeds of 5 |
| As the cut begins, before the views have lost the far side | 404 | 404 on 5 seeds of 5 |

A rogue chooses its moment, so the rules stop none that means harm, and they were not kept. They also had a risk, which was not measured: an honest leader may be the only one to have heard a machine hand off before it left.
To close the second row, every keeper would have to hear each hand-off from the member itself, or have it signed, with a chain of such proofs behind each floor.

**Why that would not be enough either.** The rogue need forge nothing. Take five keepers, which by the contract must take puts and say 404 without any two. While C and D are silent, A, B and the rogue record a key.
Then A and B are cut off, and the rogue says that it has no such key. C and D see exactly what they would if A and B had died and the key had never been put, where they must say 404.
Larger lists are the same: a quorum may be one campus and three machines, and 404s must go on without a campus and two.
A fix needs reads and writes that share two keepers, and so one crash less of tolerance than is promised.

**What holds.** The rogue must have the right to store, and every honest keeper that has the key must be out of reach. Any one in reach overrules it.

**Tests.** `TestARogueKeeperBehindACutDeniesNothing` and `TestARogueKeeperThatSeesACutFirstDeniesNothing` are expected to fail. Nothing was changed, so there is no cost.

**Since then.** By the proof above this is N9 of [the promises](../../docs/promises.md#what-cannot-be-promised). Since 658b150f the two tests demand only that the false 404s stay on the rogue's side, and end with the cut.
