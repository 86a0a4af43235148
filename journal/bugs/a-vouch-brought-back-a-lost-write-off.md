# A vouch brought back a lost write-off

All figures are simulated, at 80059352.

**How it showed.** Storm 53002976 broke "no needless operator" in its drill: every machine rebooted and was vouched for, and 75 s later 53,351 partitions were in doubt. Puts went on, and no answer was wrong.

**Cause.**

| Second | What happened |
|---|---|
| 44.8 | Behind a cut, the operator writes off 53 machines that run. |
| 45.7 | That campus goes back to old disks. No node has the order now. |
| 49.1 | The operator gives a second write-off, which spreads. New lists take its date. |
| 137.5 | Everybody reboots. |
| 149.6 | The vouch first gives every earlier write-off again, as the command does. The first order reaches the network, 105 s late. |

The machines that it names draw new disks, and so are nobody's heirs. But the order does not apply to lists of a later date, which go on waiting for them: see [a list dated after an order](a-list-dated-after-an-order-that-it-lacked.md).
Neither time nor a second vouch ended that. A further write-off did, and left a permanent gap in most of the ring.

Storm 53004272 is the same. Three of its nine write-offs, of seconds 72 to 89, reached most nodes only with the vouch at second 156. The lists had the date of second 85, and 2,864 of one leader's partitions stayed in doubt.

**A wrong guess.** This was first put down to the simulator, whose write-off does not give earlier ones again, since every command begins by giving the node the final orders that it lacks (`contact` in `cmd/driftwood/orders.go`).
But write-offs are not among those (`Authority.Final`). Only `vouch` gives them again, so the simulator does as the program does.

**Fix.** `authority write-off` now gives the earlier ones again first, as `vouch` does. A lost order then comes with the next one, and no list is dated after an order that the network lacks.
The story below passed on 4 seeds of 4 with that, and on none without. Both storms pass too, but they then draw other faults, so that shows little.
1,000 fresh storms pass (from 53,005,000), and so do 18 of the consortium's cases and modes about write-offs, reboots and restores, on real processes (seed 5405).

The price is that a lost write-off of machines that run takes effect, with any gap that it leaves, in a network that might never have needed a vouch. The operator was told that it could not be undone.
The other way was to let a member that has drawn a new disk give up its old seat by its own word. That would change the model-checked rule for the sake of a 503, so it was not built.

**Tests.** `TestAVouchThatBringsBackALostWriteOffLeavesNoDoubt`. `TestASignedOrderIsGivenAtEachContactAndARefusedOneIsNeverSigned` had demanded that a write-off give no earlier one. It now demands that it does, and still that a revocation does not.
