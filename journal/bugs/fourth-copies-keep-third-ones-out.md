# In a full fleet, fourth copies keep third ones out (open)

**Found by** an independent test of the core, on real processes.

**How it shows.** Fifteen labs take puts until they are full, and two die. There is room for three copies of everything, but 90 s later 180 blobs have four, 35 to 40 have two, and one or two have one. The next crash loses those. `health` says throughout that the stores are full.

**Cause.** Puts may fill a store to its last byte, and only a fifth copy is ever deleted.

**Why it stays.** Two fixes were weighed, and neither has been tried.

| Option | Why not yet |
|---|---|
| A full store that is asked for an urgent copy gives up one that three others have just hashed | The design promises that only a drain deletes a fourth copy, and the simulator judges that. It is the better fix, and needs that promise changed first. |
| Puts stop short of full | Two deaths among fifteen need a reserve of several percent, and a small fleet needs far more. Machines that stay on at night take puts when over 90% full. |

**Test.** `TestFourthCopiesMakeWayForThirdOnes`, marked.
