# Does 400 TB fit, and survive?

## The problem

The placement was chosen from a model that shared no code with the node. The shipped rules differ from it (scarcity is judged from a
local view; shedding works from mean sizes), and no real test can hold 400 TB for days.

## Options

- *The whole-node simulator.* It runs every message, at about a core-second for a few minutes of 40 nodes. Four days of 60,000 are
  out of reach by five orders of magnitude.
- *The shipped `placement` package inside a coarse model.* Who is stable, who keeps, who holds and who sheds is the node's own code.
  Time moves by minutes, and repair is a flow. Twenty minutes of one core. We took this, as `cmd/driftwood-capacity`.

So **the repair protocol itself is not simulated at this size**, only its policy (rarest first, 200 Mbit/s on a lab machine, surplus kept
until 85% full). Also left out: limits at the sending end, finding strays, and any loss smaller than one sample (1,500 blobs).

## What it showed (simulated; the table is in [docs/capacity.md](../docs/capacity.md))

With 10% lab machines nothing was lost or unavailable through any event. Repair was 154 TB a day, against the first model's 100. We did
not trace the difference; here a lab machine that is away for two hours is recopied at once.

## Wrong guesses

- *3,000 lab machines are enough.* The first model said so, for up to 55% full. Here they are enough until a campus is destroyed: then
  two thirds of the keepers shed, repair is 830 TB a day, and one sampled blob was lost. The advice is now 6,000.
- *Shedding is for the odd unlucky node.* With arcs of random length, a tenth of the keepers shed even when the mean disk is a third
  full. Each change of a shed moves copies, which is why repair triples as the disks fill. Spreading a slice's keys over more of its
  window would even the load, at the price of more distinct sets of holders. We have not built that.
