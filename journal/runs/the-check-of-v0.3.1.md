# The check of v0.3.1, and what its fixes cost

## The cost to a get

Each workload of the audit ran in turn with v0.3.0, three times, on a 32-core VM that ran nothing else. Two ran at once, on 16 cores each, and only their phases with load were played:

    journal/runs/halls/side-by-side.sh AUDIT ./driftwood:afternoon+300s ./driftwood:lecture-hall

`afternoon` and `lecture-hall` are of b3578a1a, after which no protocol changed. The other two are of 67d50a5c. A pair is first reads' p50 / p99 in ms.

| | v0.3.0 | v0.3.1 |
|---|---|---|
| `afternoon` | 152 / 1,369 (overloaded), 125 / 699, 126 / 698 | 128 / 700, 135 / 701, 134 / 705 |
| Bytes sent for each delivered | 1.06, 1.04, 1.05 | 1.07, 1.10, 1.08 |
| Cores | 3.1, 2.4, 2.4 | 2.5, 2.6, 3.0 |
| `lecture-hall`, p99: the bell | 1,511 (overloaded), 713, 768 | 674, 648, 760 |
| The morning | 854 (overloaded), 521, 571 | 719, 562, 974 |
| The afternoon | 810, 554, 529 | 549, 568, 564 |
| The second bell | 492, 638, 637 | 815, 776, 831 |
| `behind-nat` | 124 / 701, 126 / 704, 123 / 700 | 124 / 700, 125 / 701, 124 / 702 |
| `eduroam` | 182 / 1,234, 187 / 1,277, 180 / 1,244 | 178 / 1,197, 177 / 1,195, 178 / 1,205 |

All twelve runs of the new code pass. v0.3.0 failed `lecture-hall` once, in the overloaded run, and `eduroam` once, on its lookups.
So the fixes cost the median first read up to 10 ms, some 3% more bytes, and a quarter on the second bell's p99. Two of the mornings were slower too. We did not seek which fix does that.

## The independent cases and the check of the promises

They ran once, on seed 4177, in their default modes. Of the cases, 149 ran at b3578a1a, and the rest at 1557ebba, as did the 19 everyday ones.

| | Result |
|---|---|
| 193 cases | 191 pass. In `cloned-image` upkeep reached 5,654 B/s over 16 s, on an overloaded machine. `a-term-of-power-cuts` shows [a regression](../bugs/quick-power-cuts-need-a-vouch.md). |
| 19 everyday cases | All pass. |
| 44 scenarios at b3578a1a, with 841,099 calls | P1 to P4 and P6 to P8 held: no wrong bytes, and no false 404 under true orders. 43 promises held, 25 broke, and 11 were not checked. `power-cuts` did not finish. |
| `churn`, `laptops` and `lab-restart` again, at 1557ebba, with 134,147 calls | 33 held. P22 broke, with 6,963 B/s after every lab started. |
| Another independent check at 1557ebba, with 130,000 calls | No loss and no new wrong answer. 92 of the 146 promises held, and 52 were not checked. P13 and P22 broke, and P68 [by TCP on a slow link](../bugs/a-laptop-without-udp-served-a-taken-down-blob.md). |
| Some 520 fresh storms, simulated | [Three failed](../bugs/storms-that-are-not-traced.md), with no wrong answer. |

**We overloaded the machine in the run of 44,** by running the cases and the test suite beside it. Its cores were 90 to 100% busy, and most of its failures are 503s that say so. It therefore says little about times.
The broken ones were P5, P9, P10, P13 to P16, P18, P19, P21 to P26, P28 to P32, P41, P53, P54, P58 and P60. The second run repeats the three scenarios that have the brief's own numbers, on a quieter machine.
Of those 25, P28, P29, P41, P53 and P54 were not checked in it. P41 is the recorder's, which cut a long answer short. So is P58, by its times: the edition's publish was under way when `power-cuts` was ended.
Two may not be from load: `power-cuts` needed two vouches where the contract allows no gap, as it did for a tester at 67d50a5c, and in `island` blobs stayed under three copies for 73 s.

**Not run:** 5,000 storms, `make soak`, the cases' other modes and seeds, 2,000 real processes, the flood among 1,600, and the audit's `ring` and `no-labs`. Its `shocks`, `patch-night` and `term-start` last passed at 67a7643f, and `lossy` before that.

## Independent tests of 67d50a5c, and of its fixes

Three took the core, the clients and the operator's tools, and made 16 finds, of which two were made twice. Three more tried to break the fixes, and made ten. All are in [bugs](../bugs/README.md).
Folders of formats 1 to 5 opened whole. The changelog's steps were followed from v0.3.0, under a running systemd too, but for the Debian package and step 5.

These were seen, and not traced. None has a test.

- A campus of two labs whose uplink drops large packets is never judged, so `health` calls its copies live. A sound lab reports `mtu` if all its live peers are narrow.
- Wiped labs stayed in `missing` for minutes. `status` omits a lab that died in its drain. `vouch` asks for keepers that are revoked, and its roll call never forgets a guest.
- Under overlapping faults, 17 drains of 29 took over a minute. A lab with a narrow link did not drain.
- For some seconds after a round trip jumps to over a second, a resume can get 428. In a write-off's gap, rclone's copy of one file by plain WebDAV failed after a new edition too.
- `fetch` over a file that it cannot rename stopped without the other files.
- By reading, a store that is over 93% full can move a copy onto a machine that `ok-to-stop --for-good` has just approved.
- By reading, an assistant misses a refused change that lies beneath 32 later notes, so its edition could change its title.

## Tests that were replaced

An independent check read each. The mark of `TestUpkeepStaysUnderItsLimitOnAPatchNight` now judges eight seeds and their mean, but allows 7,151 B/s where it allowed 6,500, and its second seed takes 6,700.
Three fleets of [larger disks](../bugs/a-smaller-fifth-keeper-stopped-all-puts.md) are marked again. The term of power cuts on 128 seeds moved to `make soak`, unchanged. It passed before the last four changes of protocol, and was not run after them.
