# A second founder denied the real network's blobs (its permanent gap is open)

**How it showed** (measured, on real processes). An independent test of the votes found four ways to a false 404, none of which took an order:

- A cut-off campus installed labs from an image with the prepared folder, over ten minutes after `found`. Once an old lab was switched on there, 16 of 16 blobs got 404.
- Such a copy took puts, which the real network denied.
- A copy that started within the ten minutes denied everything at once.
- A backup of the authority from before `found` founded the network again.

**Cause.** Only a timer told the prepared folder from its copies, and nothing told the authority from its backups. A late founder had a gap, but was a member like any other.
So it opened lists and took puts. Its gap was a stand-in at the first epoch, which the real history's floor deleted, while its own floor deleted the real lists.

**Fix.**

- `found` notes the record's inode and birth and the machine's boot, in a second file. The node is the founder only if those still hold, within the ten minutes. They stay because a file system's snapshot keeps all three.
  The note is not in the record itself: where a file system has no births the time of change stands in, and to write the note would change that.
- Any other prepared folder makes its node the *heir* to a made-up founder. The rule for reboots does the rest: no list opens until a vouch. A history that never leaves its first epoch can overrule none, so the stand-in is gone.
- The record is emptied before it is deleted, since a hard link to it is the original.
- `init` leaves a sealed file that `found` deletes. Without it `found` takes `--not-restored`. A seal of the key alone would outlast a restore in place that skips unchanged files.

**Cost.** A folder that was moved to another disk, or whose machine reboots before its first start, takes no put until a vouch. An authority from an older program needs `--not-restored`. Nothing else was measured.

**Tests.** `TestAPreparedFolderThatMayBeACopyTakesNoPutUntilAVouch`, `TestACopyOfTheFoundersFolderTakesNoPutAndDeniesNothing`, `TestAHardLinkToASpentFoundingRecordFoundsNothing`
and `TestABackupFromBeforeTheFoundingFoundsOnlyOnTheOperatorsWord`. The first replaces `TestAFounderThatStartsLateBeginsInAGap`, which demanded the very puts that were unsafe.
The test of power cuts during the first start now expects the vouch after each of them, and not only after those that had reached the journal.

**Two foundings merged without a gap,** and the higher floor won. That takes an untrue word (a vouch for a copy, or `--not-restored`), or a file system that is rolled back within one boot and ten minutes.
A history now carries its first list's nonce, and two that differ merge with a permanent gap, unless one has never left the founder's list. Like any gap it needs a second keeper's word.
That costs four bytes in each ballot and report, and v0.3.0 cannot read them. Networks that it founded have the name zero, which takes no bytes.
Tests: `TestTwoFoundingsMergeOnlyWithAGap`, `TestTwoNetworksOfOneAuthorityDenyNothingOnceTheyHaveMet` and `TestOneKeeperCannotForgeASecondFounding`. The other tests' forgers now use the true name, or the new gap would have given them away.
A node that has no history believes any name, as it believes [any list](s7-one-rogue-keeper.md).

**In fresh storms** (simulated). Seeds 61000000 to 61000699 kept every promise. A sweep of 550 from 62000000 was cut short, and had three failures, none of them a wrong answer.
In 62000373 a vouch was refused for a copy of the founder, and the storm's operator did not follow the advice to write it off. In 62000161, after twelve copies behind cuts, 1,005 partitions stayed in doubt 75 s after a write-off.
That one and 62000425 [have other causes](two-storms-traced.md).

## Still open

An independent test pointed out that the contract allows a permanent gap only after a write-off, and that the error blamed one. The error now names both causes. It takes an untrue word.

We had written that the choice is that gap or a false 404. That holds only while a quorum of either network is out of reach, as in `TestTwoNetworksOfOneAuthorityDenyNothingOnceTheyHaveMet` before its heal.
Once a quorum of every list of both has handed off its keys, no acknowledged key can be hidden, and a 404 is safe. So there is no proof, and the gap is a bug.
A fix would keep both histories' lists active through the merge and retire each as usual, where today the higher floor drops one. It has not been tried.

`TestAbsentKeysGet404OnceTwoFoundingsHaveMet` is marked: every machine is in reach with its own disk, and the gap is still there after 80 rounds, on 24 seeds of 24 (simulated). The storms count such answers on a line of their own.
