# Verdicts of the check of the promises, seed 209

All 43 scenarios were played to the end at 7398cb9 by [the mended check](check-seed-206.md): 580,190 calls, 71,812 acknowledged blobs and 1,501 faults.
58 promises held, 10 are broken, and 11 are not checked by the record. It had 22 cores, simulations ran on the other ten, and the host withheld 10% of their time.
A run of seed 208 at eaaf46a was stopped after four minutes, with no verdict, since the program had changed.

| Broken | Scenario | What the judge found |
|---|---|---|
| P13 | Five | Over four copies of a blob with no fault, 149 times in `overload` and 39 in the others. |
| P16 | `busy-hosts`, `growth-catalogue` | 85.16% of gets were in time as every lab restarted on busy hosts, and 96.90% as the keepers quadrupled. |
| P22, P23 | 17 scenarios | By the meters up to 17,837 B/s (`power-cuts`) and 15,378 (`storm`), and up to 8,198 in the others. |
| P24, P26 | `cuts`, `margin-2-crashes` | 5 to 15% of puts or absent keys were refused as an overload. |
| P16, P18, P25, P31, P60 | `lab-restart` | **It collapsed after the restart,** with the cores 83% busy: 25% of gets were in time, and no put was taken from 80 to 120 s on. |

No bytes were wrong, and no answer was late. The only false 404s were 132 in `two-live-sides`, which the contract counts apart. 633 blobs were lost with three copies or more: 580 in the scenarios that destroy all their holders, and 53 in `half`.

**The collapse.** To see whether it was new, `lab-restart` was played again with the same seed, by 7398cb9 and by 9c462fe side by side, each on twelve cores of its own. Neither collapsed: the first broke only P22, and the second P22 and P13.
So nothing shows a regression. It is the collapse of a fleet that is short of processors, as at [seeds 203](check-seed-203.md) and [207](check-seed-207.md), and it is not mended.
