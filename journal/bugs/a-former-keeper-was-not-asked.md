# A former keeper that knew the key was not asked (open)

**How it shows** (simulated). Storm 51102035, at a8926124 and at 4089f070. Under a standing vouch, all 13 members of a list go back to old disks, and a blob that was put 21 s before gets 404.
The operator's word was untrue. But the contract counts such a 404 apart only if every node that recorded the key is silent, emptied or rolled back.
The founder, a laptop that had left the list and had been written off while it ran, got the record 7 s after the put. It was in reach, and was not among those who answered.

**Scripted** (simulated). A tenth lab records ten blobs, drains and stays on. The nine others are restored under a standing vouch.

| Their old disks | Result |
|---|---|
| Name the tenth lab | No false 404 on 16 seeds: `TestAVouchForRestoredDisksDeniesNothingThatAFormerKeeperOnTheirListsRemembers`. |
| Are from before it came | False 404s: `TestAVouchForRestoredDisksDeniesNothingThatAKeeperUnknownToThemRemembers`. |

**Why it stays.** In the second row the restored keepers are, bit for bit, a network to which the tenth lab never came. These were weighed, and none was built.

| Option | Why not |
|---|---|
| A 404 asks every member | 60,000 calls. |
| Former keepers report every few seconds, and heirs that are vouched for wait that long | 404s are due 10 s after a vouch, so every former keeper would have to call each of its 24 or more leaders within every 10 s. It forgets the partition after a day in any case. |
| Former keepers report when a vouch arrives | Under a standing vouch nothing arrives. |
| No vouch brings 404s back | That is the side with no wrong answer, and it leaves the vouch without a use. |

The 404 needs an untrue vouch, and would be given just the same had the tenth lab been switched off. The judge is unchanged.
