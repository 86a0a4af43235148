# The lab starts nodes one at a time

Three [floods among 3,000 nodes](floods-and-full-weight-with-tags.md) were cut off after 140 s, and [`churn`](../decisions/first-nodes-of-a-boom.md) had started 1,270 of 2,000 nodes after 80 s. Do nodes start or stop more slowly than v0.3.1's?

**The lab's issuing of credentials sets the pace.** It runs one `driftwood authority issue` for each node, under one lock (`internal/lab/fleet/fleet.go`). So it starts 21 to 28 nodes a second, whatever `boot_s` says, while 80 to 90% of the processors idle.
When the last phase ends it goes on starting the nodes that still wait, and only then can it stop.

Measured on a quiet 32-core VM, three runs each, in turn. The lab of e28192ef drove both programs, with `--dense`, data in memory, 3,000 nodes, a `boot_s` of 15, and 52 s of phases: a boot of 38, a fill and a flood of gets.

| | 51aabf68 | e28192ef |
|---|---|---|
| One `authority issue` alone, in memory, ms | 29.5, 32.5, 33.9 | **39.6, 44.9, 38.2** |
| The same on the disk | 30.2, 33.2, 35.3 | 39.3, 45.6, 40.2 |
| Nodes after 38 s, of 3,000 | 810, 1,031, 1,056 | 886, 811, 894 |
| So, ms for each node | 47, 37, 36 | 43, 47, 43 |
| Seconds for 3,000 at that pace (reckoned) | 141, 111, 108 | 129, 141, 128 |
| Memory still free after 92 s, GiB | 103, 100, 97 | 106, 106, 105 |
| Puts that the progress lines called bad, of about 4,500 | 0, 2, 0 | 19, 33, 26 |

**All six runs were cut off at 93 s,** with the count of processes still rising. So the time to stop was not measured, and no judge read these runs.

- **One issue takes about a fifth longer** than v0.3.1's, by the medians, and the fleet grows 14% more slowly, in ranges that overlap. That fits the three runs that were cut off. Which commit added the time is not traced.
- Neither the disk nor the run folders in `/dev/shm` explain it: the lab starts nodes at about the pace of the bare command, and memory was plentiful.
- **The earlier flood "among 3,000" can have had only about half of them** in its flood of gets (reckoned), and its fleet was still growing. The runs among 2,400 were not checked for this.
- `churn`'s 63 ms a node is slower than any run here, and the rest of that gap is not explained. Nor are the bad puts.

The mend, not made, is to issue all credentials before the clock starts, and to drop waiting starts when the run ends. Until then, give a boot 65 ms for each node of a host.
