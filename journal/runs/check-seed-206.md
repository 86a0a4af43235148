# Verdicts of the check of the promises, seed 206

All 43 scenarios were played to the end at 9c462fe by the unchanged check, with every node as its own process and at most 260 at once: 600,486 calls, 74,195 acknowledged blobs and 1,688 faults.
63 promises held, 5 are broken, and 11 are not checked by the record (P34, P35, P52, P55, P65, P67, P73, P76 to P79). At seed 205 (3ff78fa6), 64 held and 4 were broken.
The host withheld 1.5% of the processors' time, at most 13% in any five seconds, and none during the floods of `overload`.

| Broken | Scenario | What the judge found |
|---|---|---|
| P13: four copies at most | `overload`, `overload-lectures` | Over four copies of a blob with no fault, 122 and 5 times. |
| P16: gets in time | `busy-hosts` | 98.08% were in time in a split, 97.93% in its heal, and 82.84% as every lab restarted. Most misses were 503s that named an overload. |
| P21: upkeep with no mass event | `overload` | 5,080 B/s on one machine, by its own meter, in the minute of the flood of puts. |
| P22: upkeep around mass events | 16 scenarios | By the meters up to 15,368 B/s (`storm`), 13,221 (`power-cuts`) and 12,893 (`margin-2-crashes`), and up to 8,725 in the others. By the kernel's count `upkeep` held, with 4,974 as every lab restarted. |
| P33: 80% of its best in an overload | `overload` | Offered 1,641 gets a second, the fleet served 496 in time, which is 77% of its best of 643. |

The first four are among the README's known issues. P33 was not at the time, and had held at seed 205.
It was missed at the onset of the flood: in its five periods of 5 s, 334, 421, 519, 565 and 636 gets a second were in time. Some 2,200 more were let in, and served after their 2 seconds.
No call was answered late, and from 10 s after each flood every get, put and 404 succeeded.

No bytes were wrong. The only false 404s were 150 in `two-live-sides`, which the contract counts apart. They are wrong answers all the same.
666 blobs were lost with three copies or more, which is counted apart too: 580 in the seven scenarios that empty or roll back all their holders, and 86 in `half`.

**A flaw of the check.** With nftables 1.0.6, its rule for TCP that is not between nodes also matches TCP that is. So its cuts stop only UDP, and the kernel's count leaves TCP out.
The record thus does not show what nodes do when a cut stops their TCP too.
So it was in every earlier run. Later runs use a copy with this change to both rules in `world.py`, which keeps the two tests apart:

```diff
-    meta l4proto tcp tcp sport != %(peer)d tcp dport != %(peer)d accept
+    meta l4proto tcp tcp sport != { %(peer)d, 0 } tcp dport != { %(peer)d, 0 } accept
```
