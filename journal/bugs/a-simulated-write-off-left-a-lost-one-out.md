# A simulated write-off left a lost one out

**A fault of the simulator, not yet mended,** since the change would have dealt the release's last check anew. All figures are simulated, at 80059352.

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

**Why the program does not do this.** Every command of the authority's first gives the node each final order that it lacks (`contact` in `cmd/driftwood/orders.go`), and `write-off` signs nothing if that fails.
So the lost order would have come back at 49.1 s, with the second one, and the lists would have changed long before the reboot. The simulator gives earlier write-offs again only before a vouch.

**Fix.**

```diff
--- a/internal/sim/whole/orders.go
+++ b/internal/sim/whole/orders.go
@@ func (p *Process) WriteOff(gone []ring.ID) {
 	w.Tell("the operator writes off %.4s at %v", gone, p.m)
+	p.giveWriteOffs()
 	roll := p.callRoll()
```

With it the seed passes, but then draws another drill, so that shows little. This story fails on 4 seeds of 4 without the line, and passes on all 4 with it. No other test was run with it.

```go
func TestAWriteOffBringsBackOneThatWasLost(t *testing.T) {
	s := story(t, shape{Size: 12, Campuses: 3, AlwaysOn: 1})
	desk := s.Machines[11]
	image := desk.Backup()
	heal := s.Sever(func(a, b *whole.Machine) bool { return (a == desk) != (b == desk) })
	desk.Process.WriteOff(idsOf(s.Machines[:8]))
	s.Run(time.Second)
	desk.CutPower()
	desk.PutBack(image)
	heal()
	desk.Start()
	s.Run(5 * time.Second)
	desk.Process.WriteOff([]ring.ID{desk.ID})
	s.Run(time.Minute)
	s.rebootAllAndVouch(nil)
	s.demand(NoOperator, s.Await(serviceTime, s.checkUnaidedService))
}
```

**What remains true of the program.** A write-off is final. One that was lost with its disks comes back at the authority's next contact, even if that is a vouch after a power cut, and has its price then.
