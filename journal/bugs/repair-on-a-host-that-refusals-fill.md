# Repair falls behind on hosts that refusals fill (open)

**Found by** `TestRepairKeepsUpInAnOverload`. Its figures are simulated.

**How it shows.** Hosts are sized so that the usual load takes 70% of them, and then get nine times that load. Two keepers die. After a minute, 64 to 818 blobs still have two copies (16 seeds).

**It is close to impossible, but that is no proof.** We had claimed that no scheduling could pass, since seed 1 needed 2.62 core-seconds of 2.54. That counted 680 copies. A recount on three seeds found 324 to 440 blobs at two copies.

| Work that no node can leave out, on seed 1 | Core-seconds of 2.52 |
|---|---|
| 23 idle processes, at 0.5 ms a second | 0.69 |
| About 109 calls a second, at 0.18 ms even if each is refused | 1.18 |
| 440 copies, at 1.1 ms for the two ends and the sync | 0.48 |
| In all, before a single datagram | 2.35 |

That leaves 7% of the hosts, and the ring, the keepers' gossip and the orders take 11%. So to pass, those must nearly stop, and repair must begin at once. It has about 18% from the twentieth second on, and makes a third of its copies in the minute.
A copy of 1,000 bytes could travel in its request, which would save 0.6 ms of the 1.1. That was not built, since it would help only such tiny blobs.

**What could still be gained.** The first copy comes 20 to 25 s after the deaths, since a lagging node lets a partner miss one heartbeat. That has not been shortened, because live machines would be taken for dead.

**On real processes** (measured, one run each). In `busy-processors-starve-repair` with `OP=put`, 13 labs on one core made 15,400 third copies within 33 s. Beside 13 busy loops they got 0.63 of that core, and needed up to 48 s.
Progress was steady and no blob was stuck. So the case takes about 30 core-seconds, and by that reckoning passes its 70 s only with 0.45 of a core or more. That is the likely cause of its one failure on a shared core, which did not repeat.
