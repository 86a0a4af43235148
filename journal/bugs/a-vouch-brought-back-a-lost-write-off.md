# A vouch brought back a lost write-off

**Open.** All figures are simulated, at 80059352.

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

**A wrong guess.** This was first put down to the simulator, whose write-off does not give earlier ones again, since every command begins by giving the node the final orders that it lacks (`contact` in `cmd/driftwood/orders.go`).
But write-offs are not among those (`Authority.Final`). Only `vouch` gives them again, so the simulator does as the program does.

**A fix that was tried only in the simulator.** Let `authority write-off` call `giveWriteOffs` first, as `vouch` does. The lost order then comes with the next one, and the lists change long before any reboot.

```diff
--- a/internal/sim/whole/orders.go
+++ b/internal/sim/whole/orders.go
@@ func (p *Process) WriteOff(gone []ring.ID) {
 	w.Tell("the operator writes off %.4s at %v", gone, p.m)
+	p.giveWriteOffs()
 	roll := p.callRoll()
```

With that line the story below passes on 4 seeds of 4, and without it on none. The storm passes too, but then draws another drill, so that shows little.
It came too late for the release. It also has a price: a lost write-off of machines that run would take effect, with any gap that it leaves, in a network that might never have needed a vouch.

**Test.** `TestAVouchThatBringsBackALostWriteOffLeavesNoDoubt`.
