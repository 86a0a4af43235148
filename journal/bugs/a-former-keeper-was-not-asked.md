# A former keeper that knew the key was not asked

**How it shows** (simulated). Storm 51102035, at a8926124 and at 4089f070. Under a standing vouch, all 13 members of a list go back to old disks, and a blob that was put 21 s before gets 404.
The operator's word was untrue. But the contract counts such a 404 apart only if every node that recorded the key is silent, emptied or rolled back.
The founder, a laptop that had left the list and had been written off while it ran, got the record 7 s after the put. It was in reach, and was not among those who answered.

**Scripted** (simulated). A tenth lab records ten blobs, drains and stays on. The nine others are restored under a standing vouch.

| Their old disks | Result |
|---|---|
| Name the tenth lab | No false 404 on 16 seeds: `TestAVouchForRestoredDisksDeniesNothingThatAFormerKeeperOnTheirListsRemembers`. |
| Are from before it came | False 404s: `TestAVouchForRestoredDisksDeniesNothingThatAKeeperUnknownToThemRemembers`. |

**What is mended.** An independent test showed the second row on real processes too.

- A node denies no key that is in its own index or store, and lists its own notes beside the keepers': `TestAVouchForRestoredDisksDeniesNothingAtTheFormerKeeperThatRemembersIt`.
- `authority vouch` first asks the keepers for their histories, and then for up to ten seconds the other machines that may store. It refuses if one holds a hand-off that a rebooted disk lacks, or has retired a list of which such disks are a quorum:
  `TestAVouchIsRefusedIfAFormerKeeperCanProveARestore`. The storms' judge fails a refusal where nothing was restored. Among tens of thousands of laptops that may store, it does not get round to all.

**A standing vouch** has no command to ask. In the second row the restored keepers are, bit for bit, a network to which the tenth lab never came. These were weighed, and dropped.

| Option | Why not |
|---|---|
| A 404 asks every member | 60,000 calls. |
| Former keepers report every few seconds, and heirs that are vouched for wait that long | 404s are due 10 s after a vouch, so every former keeper would have to call each of its 24 or more leaders within every 10 s. It forgets the partition after a day in any case. |
| Former keepers report when a vouch arrives | Under a standing vouch nothing arrives. |
| No vouch brings 404s back | That is the side with no wrong answer, and it leaves the vouch without a use. |

**The fix** is a *call-up*. A standing vouch now lets heirs record keys and back proposals, but their hand-offs count for nothing, so a mass reboot leaves the usual gap.
A leader that has such a gap has every member on the ring bring the records that it keeps no more to their leaders, and only then counts those heirs. Whoever hears of that retirement has the leader's keys.
Requests go up one tree and down another, so leaders share the work. A second call-up follows 40 s later, since a young ring may lack members. A former keeper also brings its records unasked when it starts, wakes or sees a new keeper, at most twice a minute.

We had meant to offer histories, as after a write-off. That would not do: the restored keepers' epochs soon overtake the former keeper's, whose history then looks outlived. Records alone are enough, and need no trust.

**Cost.** Puts come back as soon as before. After a reboot of every lab, 404s are back in 7 s among 39 nodes, where it was 2.8 s, in 23 s among 390, and in 27.4 s among 975 (simulated).
A node that has records all round a large ring asks one leader after another, and all 404s wait for it. So they do for a member that may store and never finishes, until it is revoked or the operator vouches. No call-up was run among thousands.

**Tests.** The second row's, `TestACallUpFindsAFormerKeeperAmongLaptopsAndReaders` and `TestAFormerKeeperThatMissedTheCallUpBringsItsRecordsOnItsReturn`. The case on real processes passes on three seeds. The judge is unchanged.

## What the fix broke, and what it missed

An independent test of the call-up found both on real processes. The times above are from before these changes.

**A call-up never ended where some members could not reach each other,** such as laptops on Wi-Fi that isolates them. Any member could be an inner node of the tree, and repeated a failed lookup for ever.
Only keepers divide arcs now, and each asks the laptops after it in turn. After two failed lookups it goes on with the next keeper in its view. `TestACallUpEndsThoughSomeMembersCannotReachEachOther` shows it.

**A former keeper that reached only one campus brought nothing.** The call-up missed it, and it tried only three keepers. It now tries twelve, favours the last that took anything, and goes on for a minute after any failure or change of its view.
`TestAFormerKeeperThatReachesOneCampusBringsItsRecordsThere` allows 80 s for that.

**Until it had got through, the keepers that it reached still denied its keys,** for up to 68 s, though they had had it as a neighbour since the third second (simulated). Only the one keeper on whose arc it lay had called it up.
Now every keeper also calls up its neighbours on the ring that are no keepers, and its part ends only when they have finished. The former keeper offers its records first to whoever called it. That one passes them on to the leader before it gives a receipt.
The records then come 2 s before the first 404. `TestAFormerKeeperThatReachesOneCampusIsNeverDeniedThere` passes on ten seeds. It costs a keeper one small call to each such neighbour, at most twice a minute.
At first two laptops that had just become keepers could each wait for the other as its neighbour, which a storm showed. One that is asked for itself alone now asks nobody.
A former keeper that no keeper has yet heard of cannot be waited for: to them it is silent.

**Storm 70100546** once ended with a call-up that was late, on a commit that was never merged. It passes at 39a290e3 and later. With its fleet of 40 labs and 20,000 keys, and three to six mass reboots in a row, 404s were back in 16 to 21 s on 16 seeds of 16 (simulated). The cause was not found.
