# Verdicts of the check of the promises, seed 101

Every scenario was played with seed 101, on the newest commit at the time that it began. Every run is listed.
43 of the 43 scenarios were played, with 700,513 calls and 85,551 acknowledged blobs.
9 promises were broken in some run: P2, P7, P13, P16, P18, P21, P22, P23, P45.
59 held wherever they were checked: P1, P3, P4, P5, P6, P8, P9, P10, P11, P12, P14, P15, P17, P19, P20, P24, P25, P26, P27, P28, P29, P30, P31, P32, P33, P36, P37, P38, P39, P40, P41, P42, P43, P44, P46, P47, P48, P49, P50, P51, P53, P54, P56, P57, P58, P59, P60, P61, P62, P63, P64, P66, P68, P69, P70, P71, P72, P74, P75.
These were not checked by these records: P34, P35, P52, P55, P65, P67, P73, P76, P77, P78, P79.
Not played: none.

| Scenario | Commit | Calls | Acknowledged | Verdict |
|---|---|---|---|---|
| `emptied-few` | 84fb8c5 | 2,532 | 100 | **broken: P2, P7** |
| `no-gap-three` | 84fb8c5 | 3,972 | 634 | all that was checked held |
| `storm` | 84fb8c5 | 27,308 | 2,509 | **broken: P22** |
| `cuts` | 84fb8c5 | 24,387 | 2,374 | **broken: P22** |
| `rollback-and-write-off` | 84fb8c5 | 1,431 | 80 | **broken: P2, P7** |
| `rollback-alone` | 84fb8c5 | 620 | 80 | **broken: P2, P7** |
| `power-cuts` | 84fb8c5 | 35,414 | 6,270 | **broken: P22** |
| `no-gap-five` | a9683e2 | 8,386 | 1,076 | all that was checked held |
| `two-crashes` | 84fb8c5 | 18,488 | 2,943 | **broken: P22** |
| `island` | 84fb8c5 | 18,601 | 2,303 | **broken: P22** |
| `damage` | a9683e2 | 9,832 | 1,405 | **broken: P22** |
| `frozen` | 84fb8c5 | 16,273 | 1,717 | **broken: P22** |
| `emptied-newcomer` | a9683e2 | 2,532 | 100 | **broken: P2, P7** |
| `full` | a9683e2 | 5,705 | 2,641 | all that was checked held |
| `emptied-all` | a9683e2 | 3,544 | 354 | **broken: P2, P7** |
| `api` | a9683e2 | 1,135 | 347 | **broken: P45** |
| `confirmers-written-off` | a9683e2 | 1,663 | 60 | **broken: P2** |
| `cloned-campus` | a9683e2 | 2,397 | 100 | all that was checked held |
| `cloned-spread` | a9683e2 | 2,484 | 207 | all that was checked held |
| `retire` | a9683e2 | 16,343 | 1,915 | **broken: P22** |
| `cloned-before-growth` | a9683e2 | 3,341 | 100 | **broken: P2, P7** |
| `lone-witness-spread` | 0325fe1 | 1,140 | 60 | **broken: P2, P7** |
| `margin-0` | 0325fe1 | 8,646 | 1,058 | all that was checked held |
| `wrong-write-off` | 0325fe1 | 9,574 | 1,183 | **broken: P2** |
| `rollback-in-turn` | 0325fe1 | 13,362 | 1,562 | **broken: P22** |
| `clones` | 0325fe1 | 7,035 | 933 | **broken: P22** |
| `lone-witness-one-campus` | d0ebb55 | 1,140 | 60 | all that was checked held |
| `two-live-sides` | 0325fe1 | 10,183 | 1,243 | **broken: P2** |
| `no-gap-spread` | d0ebb55 | 3,856 | 612 | all that was checked held |
| `margin-2` | d0ebb55 | 11,742 | 1,358 | **broken: P22** |
| `margin-3` | d0ebb55 | 9,823 | 1,163 | **broken: P22** |
| `margin-2-late` | d0ebb55 | 17,929 | 1,924 | **broken: P22** |
| `margin-2-crashes` | d0ebb55 | 18,166 | 1,928 | **broken: P22** |
| `laptops` | d0ebb55 | 22,107 | 1,801 | all that was checked held |
| `growth-catalogue` | d0ebb55 | 20,150 | 10,540 | **broken: P23** |
| `half` | d0ebb55 | 13,725 | 3,449 | **broken: P22** |
| `growth` | d0ebb55 | 0 | 0 | **broken: P23** |
| `upkeep` | d0ebb55 | 0 | 0 | **broken: P22** |
| `lab-restart` | 4a9b290 | 41,910 | 6,416 | **broken: P22** |
| `rollback-alone` | 370e4f9 | 620 | 80 | all that was checked held |
| `emptied-newcomer` | 370e4f9 | 2,571 | 100 | **broken: P13** |
| `emptied-few` | 370e4f9 | 2,564 | 100 | all that was checked held |
| `emptied-all` | 370e4f9 | 4,043 | 368 | all that was checked held |
| `no-gap-three` | 370e4f9 | 8,357 | 1,058 | **broken: P18** |
| `rollback-and-write-off` | 370e4f9 | 1,432 | 80 | all that was checked held |
| `no-gap-five` | 370e4f9 | 8,578 | 1,092 | all that was checked held |
| `cloned-before-growth` | 370e4f9 | 3,341 | 100 | all that was checked held |
| `margin-0` | 370e4f9 | 12,597 | 1,412 | all that was checked held |
| `churn` | 370e4f9 | 45,616 | 2,500 | **broken: P22** |
| `confirmers-written-off` | 370e4f9 | 1,666 | 60 | all that was checked held |
| `no-gap-spread` | 8d61ecf | 3,895 | 623 | all that was checked held |
| `wrong-write-off` | 370e4f9 | 9,585 | 1,184 | all that was checked held |
| `overload` | 370e4f9 | 76,662 | 5,780 | **broken: P13, P21** |
| `two-live-sides` | 8d61ecf | 10,216 | 1,246 | **broken: P22** |
| `lone-witness-spread` | e90d9f7 | 1,140 | 60 | all that was checked held |
| `overload-lectures` | e90d9f7 | 8,595 | 780 | **broken: P13** |
| `no-gap-three` | e90d9f7 | 4,640 | 693 | all that was checked held |
| `busy-hosts` | 370e4f9 | 56,197 | 2,523 | **broken: P16, P22** |
| `emptied-newcomer` | e90d9f7 | 2,539 | 100 | all that was checked held |
| `two-crashes` | e90d9f7 | 18,783 | 3,007 | **broken: P22** |

## What was broken

| Promise | Scenario | Commit | What the judge found |
|---|---|---|---|
| P2 | `emptied-few` | 84fb8c5 | a false 404: the write-off left no two live sides (1669 times) first or worst: get at machine 2, 43.6 s, key c4993ea2 |
| P2 | `rollback-and-write-off` | 84fb8c5 | a false 404: the write-off left no two live sides, and the old disks were on one campus at a time, and nobody vouched (739 times) first or worst: get at machine 3, 52.8 s, key 8b37b2a8 |
| P2 | `rollback-alone` | 84fb8c5 | a false 404: the old disks were on one campus at a time, and nobody vouched (432 times) first or worst: get at machine 3, 35.7 s, key 902d8994 |
| P2 | `emptied-newcomer` | a9683e2 | a false 404: the write-off left no two live sides (1658 times) first or worst: get at machine 8, 40.1 s, key 1f13c349 |
| P2 | `emptied-all` | a9683e2 | a false 404: the write-off left no two live sides (321 times) first or worst: get at machine 6, 63.5 s, key 5f340898 |
| P2 | `confirmers-written-off` | a9683e2 | a false 404: the write-off left no two live sides (641 times) first or worst: get at machine 6, 91.5 s, key b943288b |
| P2 | `cloned-before-growth` | a9683e2 | a false 404: the old disks were on one campus at a time, and nobody vouched (214 times) first or worst: get at machine 8, 43.9 s, key bb90e3a0 |
| P2 | `lone-witness-spread` | 0325fe1 | a false 404: the rollback was witnessed (938 times) first or worst: get at machine 5, 49.9 s, key 13fa3cd0 |
| P2 | `wrong-write-off` | 0325fe1 | a false 404: the write-off left no two live sides (216 times) first or worst: get at machine 1, 43.7 s, key cdf6bb8e |
| P2 | `wrong-write-off` | 0325fe1 | a false 404: a machine that has the key's record was in reach (3 times) first or worst: get at machine 6, 68.9 s, key 6d27b62c |
| P2 | `two-live-sides` | 0325fe1 | a false 404: the write-off left no two live sides (148 times) first or worst: get at machine 3, 64.4 s, key 4c0b5af8 |
| P7 | `emptied-few` | 84fb8c5 | a false 404: the write-off left no two live sides (1576 times) first or worst: get at machine 2, 43.6 s, key c4993ea2 |
| P7 | `rollback-and-write-off` | 84fb8c5 | a false 404: the write-off left no two live sides, and the old disks were on one campus at a time, and nobody vouched (425 times) first or worst: get at machine 0, 53.0 s, key a070d24d |
| P7 | `rollback-alone` | 84fb8c5 | a false 404: the old disks were on one campus at a time, and nobody vouched (208 times) first or worst: get at machine 2, 35.8 s, key 015e9ab8 |
| P7 | `emptied-newcomer` | a9683e2 | a false 404: the write-off left no two live sides (1622 times) first or worst: get at machine 8, 40.1 s, key 1f13c349 |
| P7 | `emptied-all` | a9683e2 | a false 404: the write-off left no two live sides (275 times) first or worst: get at machine 6, 63.5 s, key 5f340898 |
| P7 | `cloned-before-growth` | a9683e2 | a false 404: the old disks were on one campus at a time, and nobody vouched (214 times) first or worst: get at machine 8, 43.9 s, key bb90e3a0 |
| P7 | `lone-witness-spread` | 0325fe1 | a false 404: the rollback was witnessed (607 times) first or worst: get at machine 5, 49.9 s, key 13fa3cd0 |
| P13 | `emptied-newcomer` | 370e4f9 | over four copies of a blob with no fault (3 times) first or worst: key 1af7f090, put at 16 s: 5 |
| P13 | `overload` | 370e4f9 | over four copies of a blob with no fault (174 times) first or worst: key ce6bfcbc, put at 72 s: 5 |
| P13 | `overload-lectures` | e90d9f7 | over four copies of a blob with no fault (7 times) first or worst: key ae9a8b58, put at 39 s: 5 |
| P16 | `busy-hosts` | 370e4f9 | it returns, on a busy host, gets in time: 4828 of 4896 (98.61%) p50 41 ms, p99 inf ms, cores 91% busy; 68 x 503 the network or this machine is overloaded: retry in a moment |
| P16 | `busy-hosts` | 370e4f9 | a split, on a busy host, gets in time: 4213 of 4415 (95.42%) p50 252 ms, p99 inf ms, cores 100% busy; 177 x 503 the network or this machine is overloaded: retry in a moment; 15 x 503 no machine that holds the blob can be reached |
| P16 | `busy-hosts` | 370e4f9 | a heal, on a busy host, gets in time: 4418 of 5002 (88.32%) p50 144 ms, p99 inf ms, cores 96% busy; 535 x 503 the network or this machine is overloaded: retry in a moment; 31 x 503 the blob was not found, but the network is too busy to make sure that it does not exist |
| P16 | `busy-hosts` | 370e4f9 | every lab restarts, on a busy host, gets in time: 5788 of 6633 (87.26%) p50 53 ms, p99 inf ms, cores 87% busy; 654 x 503 the network or this machine is overloaded: retry in a moment; 98 x 200 |
| P18 | `no-gap-three` | 370e4f9 | a lookup named the wrong owner in a calm (2 times) first or worst: lookup at machine 2, 105.5 s, key 544851f0 |
| P21 | `overload` | 370e4f9 | over 5,000 B/s by its own meter (1 times) first or worst: with no mass event: 5124 B/s on machine 22 from 146 to 205 s, by its own meter |
| P22 | `storm` | 84fb8c5 | over 5,000 B/s by its own meter (23 times) first or worst: after a cut at 195 s: 24598 B/s on machine 8 from 137 to 197 s, by its own meter |
| P22 | `cuts` | 84fb8c5 | over 5,000 B/s by its own meter (22 times) first or worst: after a heal at 240 s: 17216 B/s on machine 2 from 184 to 243 s, by its own meter |
| P22 | `power-cuts` | 84fb8c5 | over 5,000 B/s by its own meter (24 times) first or worst: after 8 starts at 373 s: 17363 B/s on machine 24 from 341 to 399 s, by its own meter |
| P22 | `two-crashes` | 84fb8c5 | over 5,000 B/s by its own meter (1 times) first or worst: after 4 starts at 67 s: 8051 B/s on machine 12 from 64 to 122 s, by its own meter |
| P22 | `island` | 84fb8c5 | over 5,000 B/s by its own meter (5 times) first or worst: after 6 starts at 152 s: 8629 B/s on machine 0 from 129 to 187 s, by its own meter |
| P22 | `damage` | a9683e2 | over 5,000 B/s by its own meter (1 times) first or worst: after 3 starts at 77 s: 5005 B/s on machine 2 from 53 to 112 s, by its own meter |
| P22 | `frozen` | 84fb8c5 | over 5,000 B/s by its own meter (1 times) first or worst: after 9 wakings at 246 s: 5147 B/s on machine 5 from 230 to 288 s, by its own meter |
| P22 | `retire` | a9683e2 | over 5,000 B/s by its own meter (4 times) first or worst: after 3 starts at 178 s: 10521 B/s on machine 0 from 128 to 188 s, by its own meter |
| P22 | `rollback-in-turn` | 0325fe1 | over 5,000 B/s by its own meter (1 times) first or worst: after 4 starts at 133 s: 5182 B/s on machine 4 from 90 to 150 s, by its own meter |
| P22 | `clones` | 0325fe1 | over 5,000 B/s by its own meter (1 times) first or worst: after 6 starts at 33 s: 5787 B/s on machine 5 from 1 to 59 s, by its own meter |
| P22 | `margin-2` | d0ebb55 | over 5,000 B/s by its own meter (3 times) first or worst: after 12 starts at 80 s: 6517 B/s on machine 0 from 32 to 92 s, by its own meter |
| P22 | `margin-3` | d0ebb55 | over 5,000 B/s by its own meter (3 times) first or worst: after 10 deaths at 128 s: 7446 B/s on machine 17 from 82 to 142 s, by its own meter |
| P22 | `margin-2-late` | d0ebb55 | over 5,000 B/s by its own meter (3 times) first or worst: after 12 starts at 78 s: 5718 B/s on machine 11 from 35 to 84 s, by its own meter |
| P22 | `margin-2-crashes` | d0ebb55 | over 5,000 B/s by its own meter (5 times) first or worst: after 4 starts at 155 s: 7378 B/s on machine 7 from 129 to 172 s, by its own meter |
| P22 | `half` | d0ebb55 | over 5,000 B/s by its own meter (1 times) first or worst: after 24 deaths at 37 s: 9208 B/s on machine 9 from 2 to 61 s, by its own meter |
| P22 | `upkeep` | d0ebb55 | over 5,000 B/s by its own meter (3 times) first or worst: after a cut at 274 s: 6850 B/s on machine 7 from 229 to 287 s, by its own meter |
| P22 | `upkeep` | d0ebb55 | over 5,000 B/s by the kernel's count (3 times) first or worst: after a cut at 274 s: 6853 B/s on machine 7 from 229 to 288 s, by the kernel's count |
| P22 | `lab-restart` | 4a9b290 | over 5,000 B/s by its own meter (2 times) first or worst: after 40 starts at 66 s: 7947 B/s on machine 0 from 66 to 126 s, by its own meter |
| P22 | `churn` | 370e4f9 | over 5,000 B/s by its own meter (1 times) first or worst: after 15 starts at 302 s: 5088 B/s on machine 13 from 302 to 362 s, by its own meter |
| P22 | `two-live-sides` | 8d61ecf | over 5,000 B/s by its own meter (1 times) first or worst: after a heal at 82 s: 5090 B/s on machine 8 from 35 to 93 s, by its own meter |
| P22 | `busy-hosts` | 370e4f9 | over 5,000 B/s by its own meter (5 times) first or worst: after a heal at 240 s: 15621 B/s on machine 6 from 207 to 266 s, by its own meter |
| P22 | `two-crashes` | e90d9f7 | over 5,000 B/s by its own meter (1 times) first or worst: after 4 starts at 47 s: 6809 B/s on machine 22 from 110 to 169 s, by its own meter |
| P23 | `growth-catalogue` | d0ebb55 | over 5,000 B/s by its own meter (1 times) first or worst: after growth at 75 s: 7196 B/s on machine 20 from 78 to 137 s, by its own meter |
| P23 | `growth` | d0ebb55 | over 5,000 B/s by its own meter (1 times) first or worst: after growth at 63 s: 7063 B/s on machine 4 from 64 to 122 s, by its own meter |
| P23 | `growth` | d0ebb55 | over 5,000 B/s by the kernel's count (1 times) first or worst: after growth at 63 s: 7074 B/s on machine 4 from 65 to 124 s, by the kernel's count |
| P45 | `api` | a9683e2 | a guest (1 times) first or worst: {"fence": "no udp", "guest": null, "read": 503, "put": 503, "copies": 0, "successor_of": []} |

## Counted apart

- `emptied-few` at 84fb8c5: Blobs lost with three copies or more (N1): 100.
- `rollback-and-write-off` at 84fb8c5: Blobs lost with three copies or more (N1): 80.
- `rollback-alone` at 84fb8c5: Blobs lost with three copies or more (N1): 80.
- `emptied-newcomer` at a9683e2: Blobs lost with three copies or more (N1): 100.
- `emptied-all` at a9683e2: Blobs lost with three copies or more (N1): 100.
- `lone-witness-spread` at 0325fe1: Blobs lost with three copies or more (N1): 60.
- `lone-witness-one-campus` at d0ebb55: Blobs lost with three copies or more (N1): 60.
- `two-live-sides` at 0325fe1: False 404s with two live sides: 133.
- `half` at d0ebb55: Blobs lost with three copies or more (N1): 39.
- `rollback-alone` at 370e4f9: Blobs lost with three copies or more (N1): 80.
- `emptied-newcomer` at 370e4f9: Blobs lost with three copies or more (N1): 100.
- `emptied-few` at 370e4f9: Blobs lost with three copies or more (N1): 100.
- `emptied-all` at 370e4f9: Blobs lost with three copies or more (N1): 100.
- `rollback-and-write-off` at 370e4f9: Blobs lost with three copies or more (N1): 80.
- `two-live-sides` at 8d61ecf: False 404s with two live sides: 107.
- `lone-witness-spread` at e90d9f7: Blobs lost with three copies or more (N1): 60.
- `emptied-newcomer` at e90d9f7: Blobs lost with three copies or more (N1): 100.

## Notes

- The commits came in this order: 84fb8c5, a9683e2, 0325fe1, d0ebb55, 4a9b290, 370e4f9, 8d61ecf, e90d9f7. Gaps came with 4a9b290, and the calling of witnesses just before e90d9f7.
- Every scenario that broke P2 or P7 was played again after those changes, and none broke them again. The later `two-live-sides` has 107 false 404s that the contract counts apart.
- `emptied-newcomer` and `no-gap-three` at 370e4f9 ran with no processor time to spare, and broke P13 and P18. Both held at e90d9f7 with time to spare. Nothing was aimed at those two promises in between, so the failures stand.
- The three false 404s of `wrong-write-off` with a record in reach came at the heal. The one that was traced was for a blob put 0.4 s after the heal, and asked for on the other side 0.05 s after its acknowledgement.
- P3 held by this judge, which asks only that a holder ran at some time during the put. A separate case broke P3 and P5 at 84fb8c5 with a holder that died during a slow put. That case passed at d0ebb55.
