# Verdicts of the check of the promises, seed 205

All 43 scenarios were played to the end at 3ff78fa6 by the unchanged check, with every node as its own process and at most 260 at once: 587,518 calls, 75,936 acknowledged blobs and 1,710 faults.
64 promises held, 4 are broken, and 11 are not checked by the record (P34, P35, P52, P55, P65, P67, P73, P76 to P79). At 7103b56, 59 held and 9 were broken.
The host withheld 7 to 30% of the processors' time.

| Broken | Scenario | What the judge found |
|---|---|---|
| P13: four copies at most | `overload` | Over four copies of a blob with no fault, 112 times. |
| P16: gets in time | `busy-hosts` | 97.98% were in time in a split, and 84.51% as every lab restarted. |
| P21: upkeep with no mass event | `overload` | 5,106 B/s on one machine, by its own meter. |
| P22: upkeep around mass events | 17 scenarios | By the meters up to 16,732 B/s (`power-cuts`) and 15,730 (`storm`), and up to 8,511 in the others. By the kernel's count 5,735, as every lab restarted in `upkeep`. |

All four are among the README's known issues.

No bytes were wrong. The only false 404s were 137 in `two-live-sides`, which the contract counts apart. They are wrong answers all the same.
645 blobs were lost with three copies or more, which is counted apart too: 580 in the seven scenarios that empty or roll back all their holders, and 65 in `half`.
