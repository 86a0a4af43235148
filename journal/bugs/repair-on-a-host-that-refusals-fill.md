# Repair falls behind on hosts that refusals fill (a limit)

**Found by** `TestRepairKeepsUpInAnOverload`. Its figures are simulated.

**How it shows.** Hosts are sized so that the usual load takes 70% of them, and then get nine times that load. Two keepers die. After a minute, 154 to 1,843 blobs still have two copies (16 seeds).

**No scheduling can pass the test.** It needs all of 16 seeds to mend every blob within a minute. On seed 16 the two machines that die share 1,977 of the 4,000 blobs. The hosts' time and the counts were read from the simulator, whose prices [were measured on real processes](../decisions/overload-simulator.md).

| In the minute after the deaths, on seed 16 | Core-seconds |
|---|---|
| All the hosts have | 2.39 |
| 23 idle processes, at 0.5 ms a second | 0.69 |
| Taking clients' calls, even if every one is refused | 0.86 |
| Left for everything else | 0.84 |
| 1,977 copies, at 1.1 ms for the two ends and the sync | 2.17 |
| Their syncs alone | 0.99 |

So repair would need two and a half times what is left, though it began at once and no datagram cost anything. It would not fit if there were no clients at all. To send bodies in their requests would not do either, since the syncs alone do not fit. Only a store that syncs many bodies at once could change that sum.

**The other seeds are not proved.** They have 247 to 494 blobs to mend, at 0.27 to 0.54 core-seconds, and about 0.75 left, of which the ring, the keepers' gossip, the orders and the heartbeats take about 0.35. An earlier claim of a proof for seed 1 had miscounted its copies.

**Shedding clients gains nothing.** With every call refused from the moment of the deaths, 135 to 427 blobs were still at two copies on those fifteen seeds, against 154 to 414. Most calls are refused already, and it is their arrival that fills the hosts. So that was not kept.

**What could still be gained.** The first copy comes 20 to 25 s after the deaths, since a lagging node lets a partner miss one heartbeat. That has not been shortened, because live machines would be taken for dead.

**On real processes** (measured, one run each). In `busy-processors-starve-repair` with `OP=put`, 13 labs on one core made 15,400 third copies within 33 s. Beside 13 busy loops they got 0.63 of that core, and needed up to 48 s.
Progress was steady and no blob was stuck. So the case takes about 30 core-seconds, and by that reckoning passes its 70 s only with 0.45 of a core or more. That is the likely cause of its one failure on a shared core, which did not repeat.

## The test that replaces it

The sum still holds, so the deadline is now a limit of the manual. `TestRepairGainsInEveryMinuteOfAnEndlessOverload` plays the same fleets under a flood that never ends, and demands fewer short blobs after every minute. `make soak` plays all sixteen seeds.

| Simulated, 16 seeds | 51aabf68 | Now |
|---|---|---|
| Seeds with a minute that gained nothing | 2 | 0, in two deals of the seeds |
| Minutes to mend 250 to 500 blobs | 4 to 7 | 4 to 7 |
| … and nearly 2,000 | over 24 | 26 |

**So the pace is what it was.** Nothing was done about the two stalls, and a new deal may bring one back. We traced why the last blobs are slow: they stand in line behind blobs that only seem to be at risk.
When four were left, one holder had 234 in line. Half of all the copies that are made here are fourth ones. Either a holder has yet to hear of the third, or it takes a live holder for dead.

| Tried | Minutes, summed over the seeds |
|---|---|
| As it is | 101 |
| News of a copy is taken though it has gone stale, as the request for one is | 95, which is within the seeds' spread |
| And under lag the second holder waits for as long as the first makes any progress | 110 |

Neither was kept. Ending that waste would halve these times at best.

The waste, and with it the stalls, was [traced and mended later](../decisions/repair-outwaits-an-overload.md).
