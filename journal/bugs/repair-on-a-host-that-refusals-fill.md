# Repair falls behind on hosts that refusals fill (open)

**Found by** `TestRepairKeepsUpInAnOverload`. Its figures are simulated.

**How it shows.** Hosts are sized so that the usual load takes 70% of them, and then get nine times that load. Two keepers die. After a minute, 64 to 818 blobs still have two copies (16 seeds).

**No scheduling can pass this test.** On its first seed the hosts have 0.0423 cores, which is 2.54 core-seconds in that minute.

| Work that no node can leave out | Core-seconds |
|---|---|
| 23 idle processes, at 0.5 ms a second | 0.69 |
| About 109 calls a second, at 0.18 ms even if each is refused | 1.18 |
| 680 copies, at 1.1 ms for the two ends and the sync | 0.75 |
| In all, before a single datagram | 2.62 |

Repair has about 13% of the hosts, of the 26% that the first two rows leave, and a copy costs it about 1.4 ms. To pass, a refusal or a copy must become cheaper.

**What could still be gained.** The first copy comes 20 to 25 s after the deaths, since a lagging node lets a partner miss one heartbeat. That has not been shortened, because live machines would be taken for dead.

**On real processes** (measured, one run each). In `busy-processors-starve-repair` with `OP=put`, 13 labs on one core made 15,400 third copies within 33 s. Beside 13 busy loops they got 0.63 of that core, and needed up to 48 s.
Progress was steady and no blob was stuck. So the case takes about 30 core-seconds, and by that reckoning passes its 70 s only with 0.45 of a core or more. That is the likely cause of its one failure on a shared core, which did not repeat.
