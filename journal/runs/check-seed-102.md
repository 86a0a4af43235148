# Verdicts of the check of the promises, seed 102

All 43 scenarios were played once at bac5b18: 619,763 calls, 72,201 acknowledged blobs and 1,545 faults. 50 promises held, 18 were broken, and 11 are not checked by the record.
No bytes were wrong, no confirmed name was stale, and no blob was lost unless faults took three of its copies.

**The machine was overloaded by mistake.** A sweep of storms and other tests ran beside it, at a load of about 400 on 32 cores. The verdicts stand, but those on time say little about a fleet with time to spare.
Played again with cores to itself, `lab-restart` broke only P22, at 10,406 B/s.

| Broken | In |
|---|---|
| P2 | `two-live-sides` |
| P9 | `churn`, `overload-lectures` |
| P13 | `two-crashes`, `lone-witness-spread`, `margin-2-late`, `no-gap-five`, `half`, `churn`, `laptops`, `lab-restart`, `busy-hosts`, `overload`, `overload-lectures`, `growth-catalogue` |
| P15 | `churn` |
| P16 | `cuts`, `churn`, `lab-restart`, `growth-catalogue` |
| P18 | `churn`, `laptops` |
| P19 | `lab-restart` |
| P21 | `two-crashes`, `churn` |
| P22 | `storm`, `cuts`, `two-crashes`, `power-cuts`, `island`, `damage`, `confirmers-written-off`, `cloned-before-growth`, `cloned-spread`, `rollback-in-turn`, `wrong-write-off`, `two-live-sides`, `clones`, `margin-3`, `margin-2`, `margin-2-crashes`, `margin-2-late`, `margin-0`, `half`, `retire`, `churn`, `lab-restart`, `busy-hosts`, `upkeep` |
| P23 | `churn`, `growth`, `growth-catalogue` |
| P24 | `cuts`, `margin-2-crashes`, `churn`, `lab-restart` |
| P25 | `margin-3`, `lab-restart` |
| P26 | `margin-2-crashes`, `margin-2-late` |
| P29 | `half` |
| P32 | `lab-restart` |
| P33 | `overload-lectures` |
| P45 | `api` |
| P60 | `cuts`, `lab-restart` |

Two of these are not down to the load.

- **P2.** Four false 404s in `two-live-sides` are not counted apart, since a machine with the record was in reach. The first came 0.3 s after the heal, for a put that was acknowledged 0.3 s before it. The other three were not looked at.
  That is [two live sides](../bugs/two-situations.md), but the contract's wording does not cover it. 114 more were counted apart.
- **P26.** In `margin-2-crashes`, spread keepers were left with a restart's gap after one burst. It was not traced. It looks like the known issue of labs that close campus by campus.
