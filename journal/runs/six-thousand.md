# Six thousand real nodes, with blocks of keepers

**The question.** Which limits of `consortium-after-waves` does today's code break among 6,000 real nodes, and by what cause? The 60,000 may be tried only once these pass.
One machine of 32 cores carries 2,400 nodes at half of its processors, and has neither round trips nor a split. So the answer needs twenty VMs of eight cores, with 300 nodes each, as among 60,000.

**The method.** Five sites of four VMs are 10 to 60 ms apart, with 0.1% loss and 1,500-byte packets. The split puts the first two sites, which have the large campus and ten others, against the rest. Blobs have 1 kB, and one in a thousand has 2 MB.
Each build was played once, with `--nodes 6000 --dense`. A run takes 20 minutes and 58 core-hours.

## b0df8154

[The whole report.](six-thousand-b0df8154.txt) **No answer was wrong in 1.9 million gets,** and all 79,441 blobs were read back. Other tenants took 4 to 8% of the processors.

| Phase | Gets in reach and in time, % | Most datagrams, over the calm's | The worst node's upkeep, B/s |
|---|---|---|---|
| Boot | | | **7,862** |
| Fill: 99.6% of puts | | | 4,943 |
| Churn | 100 | 1.27 | **5,259** |
| A crowd | 100 | 1.10 | 3,357 |
| A campus is lost | 99.997 | 1.83 | 3,950 |
| It returns | **99.68** | **2.30** | **6,607** |
| A split | 99.07 | **4.33** | **13,230** |
| It heals | 99.998 | **2.04** | **8,741** |
| Every lab restarts | **97.33** | **4.71** | **9,360** |
| The next minute | 100 | 1.58 | **9,428** |

What the nodes' counters show:

- **A split has two bursts.** In its first ten seconds every node's ring takes 2,100 to 2,300 B/s, eight times the calm's, and a lab's view of the keepers takes 6,700. From then to 45 s each lab copies stranded blobs, up to 11.5 a second, at about 25 datagrams each.
  Such copies take what clients leave idle and are charged by their bytes, so nothing holds tiny ones back. That is the peak of datagrams, and where gets are refused.
- **The split's worst lab spends half on configurations:** 6,601 B/s, and 5,456 in the heal. No simulated trial had shown that.
- **In a restart's first 20 s** a lab spends up to 5,800 B/s on the view, 7,300 on comparing holders and 1,100 on the roster, and makes 20 to 34 handshakes a second.
- **Nearly every miss is a refusal as overloaded,** on hosts that are under half busy over the phase. In the split 715 more were told that no holder could be reached, though one could.

## With kept sessions, turns for puts, and less to say

This is a6b7f6f9 with the six commits that brought turns ([the report](six-thousand-a6b7f6f9.txt)). Other tenants took 7 to 18% of the processors, twice as much as before. No answer was wrong, and every blob was read back.

| Phase | Gets in reach and in time, % | Most datagrams, over the calm's | The worst node's upkeep, B/s |
|---|---|---|---|
| Boot | | | **8,701** |
| Fill: 99.8% of puts | | | 3,534 |
| Churn | 100 | 1.25 | 3,705 |
| A crowd | 100 | 1.10 | 2,321 |
| A campus is lost | 99.995 | 1.56 | 3,554 |
| It returns | **99.89** | **2.09** | **5,997** |
| A split | 99.62 | **3.47** | **7,588** |
| It heals | 100 | 1.73 | **5,849** |
| Every lab restarts | 99.63 | **2.54** | 4,659 |
| The next minute | 100 | 1.35 | 4,581 |

No get in the split was refused as overloaded any more. Nearly all its misses were 769 that found no holder, [since a fourth copy lay off the list and out of the record](../decisions/placement.md#a-fourth-copy-that-no-get-could-find).

## ffad5ed2

[The report.](six-thousand-ffad5ed2.txt) No answer was wrong, and all 79,436 blobs were read back. **It fails more limits than the run before,** now also those of the fill and of churn. [Performance](../../docs/performance.md#many-machines) has its table.

Other tenants took 13 to 24% of the processors, and over a tenth on 13 hosts of 20. Two hosts had 81% of the misses under churn, and the seven quiet ones served 99.98% in time.
So starved hosts probably explain the gets, but **that no change since the last run has a part in it is not shown.** Even on the quiet hosts, first reads under churn had a p99 of 324 ms, where all hosts had 125 before.

- **The fourth copy is found.** In the split 66 gets found no holder though one was in reach, where 769 did. But 1,016 were refused as overloaded, and none was before.
- **Upkeep after the fill rose from 3,705 to 7,698 B/s** at one lab, half of it pulls of records. A keeper that is starved may miss many puts and pull them later. That is a guess, and is not traced.
- **The boot fell from 8,701 to 6,614 B/s.**

## The answer

**The 6,000 do not pass.** In all three runs the boot, a campus's return, the split and its heal broke the limit on upkeep, and the return, the split and the restart broke that on datagrams.
The split's datagrams are mostly repair of stranded blobs. Two copies a second would fit the limit, but would take two minutes for what the judge of neglect demands in one, so we left it.
The three runs took 172 core-hours.
