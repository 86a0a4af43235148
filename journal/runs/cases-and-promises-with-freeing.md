# The cases and the promises, with freeing and turns

Both ran once, on real processes, with the earlier ports. They shared 32 cores with each other and with the tests, so no time here is a measure of speed. Neither switches freeing on.

## The cases, at ffad5ed2

256 of 260 runs passed at once. They are every case, the other modes of 17, and the half-way check's own.

| Did not pass | Why |
|---|---|
| `cloned-image` | Upkeep, as is known. |
| `generations` | Our limit of 15 minutes ended it. Its gets, copies, puts and 404s had held, and only the last look at upkeep was left. |
| `alerts-page-when-labs-close` | `promtool` was missing. It passed once that was there. |
| `s3-refuses-ordinary-addresses` | `mc` was missing, so it did not run. |

## The promises, with the code of e28192ef

All 44 scenarios were played on seed 931, with 637,871 calls and 1,725 faults. 65 promises held, 11 are not checked by the record, and three are broken. No run had wrong bytes, or a false 404 or a loss that the judge does not excuse.

| Broken | What |
|---|---|
| P12, once, in `half` | Machine 40 deleted a copy at 148 s, when four others had one. A repeated put brought it back at about 149.5 s, and machine 4 deleted its own in that second. The judge counts the others three seconds later and leaves machine 40 out, so it saw three. So the judge is probably wrong, but listings a second apart cannot order the last two steps. |
| P16 | 98.70% of gets were in time as every lab restarted on a busy host. |
| P22 | Up to 8,558 B/s in `storm`, and over the limit in `cuts`, `power-cuts`, `clones` and `half`. |

`everything-at-once.py` was not run. The list of promises has nothing yet on freeing, logins or restricted courses.
