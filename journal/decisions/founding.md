# Founding once, and naming the gone

**The problem.** A founder vouches that nothing was ever put. In v0.2.0 any node with an empty disk and no `--join` was one, and that is
just how the guide had the first machine started. An independent check reimaged it while the other lab machines were off: 160 of 160 gets
of acknowledged blobs said 404 (measured).

| Who may found | Why not |
|---|---|
| A node with a flag | The flag stays in the service's file, and survives the reimaging. |
| A node with a right in its certificate | So does the credential. |
| A running node, on an order over the API | It needs a node to be up first, and the same order could be handed to a second one. |
| **A node with a record in its data folder** | Chosen. The record goes with the disk, which is the very thing whose loss must not found. |

**Spending the record.** Deleting it first would leave no network after a crash, and no way to make one. Deleting it at leisure would let a node
that had been heard lose its journal and found again. So the node syncs its journal, deletes the record and syncs the folder before it sends or
hears anything. A test fails the disk at each operation of that start and cuts the power. That leaves four sorts of disk, and each grows into a working network.

**What is left.** Nothing on one machine can tell a prepared folder from a copy of it, so an image that is taken between `found` and the first start can found again.

**Telling that nobody has founded.** To storage, that looks like a network whose keepers are all away. But the record is an order, so the founder passes it on like any other,
for 74 bytes a node. A node that has not seen it after ten seconds says so.

## Write-offs

The old order said "whoever is missing now", so it could be obeyed only within five minutes of its date, and a node that was off missed it.
One that names machines is true at any time. For 750 machines:

| | Bytes to each node | Round trips for each hop | Signatures to check |
|---|---|---|---|
| An order for each | 61,500 | 75 | 750 |
| **100 ids in an order** | 6,600 | 8 | 8 |

Those are calculated. The second reached the last of 1,000 nodes in 7.7 s, at 1% loss (simulated).
