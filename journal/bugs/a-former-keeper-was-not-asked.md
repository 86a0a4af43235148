# A former keeper that knew the key was not asked (open)

**How it shows** (simulated). Storm 51102035, at a8926124 and at 4089f070. Under a standing vouch, all 13 members of a list go back to old disks, and a blob that was put 21 s before gets 404.
The operator's word was untrue. But the contract counts such a 404 apart only if every node that recorded the key is silent, emptied or rolled back.
The founder, a laptop that had left the list and had been written off while it ran, got the record 7 s after the put. It was in reach, and was not among those who answered.

**What is not known.** It was read from the trace, and no fix was tried. A node that no list names may be beyond any reader's asking, in which case the contract demands too much. The judge is unchanged.
Script it before the next change of protocol, which will hide it.
