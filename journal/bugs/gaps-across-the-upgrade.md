# False 404s that came through the upgrade from data format 3

Found by an independent check of the gaps.

**How they showed.** Three of nine labs took puts behind a cut, died, and were written off under 7103b56. After the upgrade those blobs still got 404.
And under 7103b56 one of three keepers took puts alone. Its disk was restored at the upgrade, and they got 404, with no gap.

**Causes.** A history of format 3 was read as having no gap. And one heir among three leaves none because a write takes two, which was not so then.

**Fix.** A list says whether it is of format 3 or before (`Config.Legacy`). One heir among three leaves a restart gap in such a list.
A node that has such a list, and knows of any write-off by the old program, marks the gap of a write-off. The new program signs write-offs as another kind of order, so no later one is taken for an old one.

**A first fix guessed, and erred both ways.** It marked the gap only if the old orders named as many machines as are now a quorum. Further independent checks found a false 404 where the network had grown since,
needless gaps where it had not, and one for a write-off from after the upgrade, when an old folder came back.

**Why both cannot be had.** Format 3 forgets a list once it is retired. Take six keepers and an old order that names two others. They may have been eight, and then nothing was hidden.
Or they were four, the two took puts behind a cut and died, and four newcomers have joined. The histories and orders are the same, and a journal that has been rewritten keeps nothing else.
With one name it is the same: three keepers, of which one was a quorum, and which kept every partition however large the network is now. So every old order must leave a gap, or some will leave a false 404.
The operator may know, but a vouch must not lift this gap, for it says only that no disk was restored.

**What else the old disks have.** None of it is a proof.

- *The date of the present list.* One that is older than the order may have been opened first, and its predecessor retired by the order afterwards. That is the usual way of a write-off that hides keys.
- *How many machines the orders name.* A hidden key has three holders, but two may be newcomers that died before any list on this side had them, and that nobody knew to write off.
- *The journal's earlier histories.* They are gone once it has passed 1 MiB, and a keeper that joined later never had them. Neither the histories nor their hand-offs are dated, so they do not say whether a list was retired by its members or by the order,
  and nearly every network began with a list of three or fewer. Each keeper would need its own proof, since one that marks the gap marks it for all.

**Cost.** One flag and one kind of order, under the same rise of the link and the format. A network that wrote off any machine under the old program has no 404s and no confirmed names after the upgrade, for ever.
The contract allows no gap where the order hid nothing, so that stays among the known issues: `TestAHarmlessWriteOffFromBeforeTheUpgradeLeavesNoGap` is marked as expected to fail.

**Tests.** In `internal/sim/storm`: `TestAWriteOffFromBeforeTheUpgradeLeavesItsGap`, the same `InANetworkThatHasGrown`, and `TestAWriteOffFromAfterTheUpgradeLeavesNoGapInOldLists`.
`TestAWriteOffByTheOldProgramLeavesAGapAtTheUpgrade` in `internal/node` has folders that 7103b56 wrote. `TestOneHeirAmongThreeLeavesAGapOnlyInALegacyConfiguration` is in `internal/storage/quorum`. All fail without the fix.

**An order that the old program signs after the upgrade.** Found by an independent check of the operator's commands: the authority's machine still had the old program, and its write-off left the gap, though no old node had obeyed it.
A node now refuses such an order from a client if it is dated within ten minutes of the present, and says to upgrade. Older ones, and those that other nodes pass on, are taken as before. A wrong clock costs only the refusal.
`TestAWriteOffThatTheOldProgramSignsAfterTheUpgradeIsRefused` fails without that. The test of an old order now dates it an hour back.
