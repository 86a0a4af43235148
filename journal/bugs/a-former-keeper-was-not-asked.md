# A former keeper that knew the key was not asked (open)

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

**Why it stays under a standing vouch,** which has no command to ask. In the second row the restored keepers are, bit for bit, a network to which the tenth lab never came. These were weighed, and none was built.

| Option | Why not |
|---|---|
| A 404 asks every member | 60,000 calls. |
| Former keepers report every few seconds, and heirs that are vouched for wait that long | 404s are due 10 s after a vouch, so every former keeper would have to call each of its 24 or more leaders within every 10 s. It forgets the partition after a day in any case. |
| Former keepers report when a vouch arrives | Under a standing vouch nothing arrives. |
| No vouch brings 404s back | That is the side with no wrong answer, and it leaves the vouch without a use. |

**What to try next.** Heirs that count only by a standing vouch could withhold their votes on reads until every member on the ring that may store has been asked. Each keeper would ask those between it and the next keeper,
who then offer their old histories as they do after a write-off (`member.offer`), and the tree of `health` would tell when all have. The leader pulls a teller's keys even where it refuses its history. That was not attempted, so nothing here proves the bug beyond mending.

The 404 needs an untrue vouch, and would be given just the same had the tenth lab been switched off. The judge is unchanged.
