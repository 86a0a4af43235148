# A guest kept its list of dead keepers

**Found by** putting a bound on the misses of `TestWhenAllKeepersDieTheListsEmptyAndFillAgain`. They were taken for lateness, but on 2 seeds of 60 one node still listed 23 dead keepers after five minutes (simulated).

**Cause.** About every two minutes a follower gives up its source, and asks a neighbour for another. A guest has no neighbours, and looks itself up instead. If all keepers had died just then, the lookup named none, so the guest never polled anybody, and never learnt that its list was dead. It recovered once there was a keeper again.

**Fix.** If a lookup succeeds and names no keeper, the guest polls its own list, as a member does. It costs nothing while any keeper lives.

**Test.** `TestAGuestThatIsToldOfNoKeeperPollsItsOwnList`. Both seeds pass.
