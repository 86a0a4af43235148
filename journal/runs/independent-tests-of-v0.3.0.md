# Three independent tests of 83ccac27, and their leads

They took the core, the clients and the operator's tools, on real processes, for 23 to 45 minutes each. They made 26 finds, which are in [bugs](../bugs/README.md). None saw a false 404, wrong bytes or a stale confirmed name.

The check of a record against every promise (seed 90417: 43,969 calls, 30 faults) broke P13, P22 and P123, all known. Eight more scenarios, of 94,337 calls, broke only P22.

## Promises that had not been checked

| Verdict | Promises |
|---|---|
| Held | P4, P25, P28, P29, P44, P45, P49, P54, P66, P72, P92, P108, P135 to P137, P140 (with no running systemd), P142 |
| Held in the part that was tried | P55, P85, P93, P105, P124 |
| Gave a find | P57, P73, P83, P98, P102, P116, P132, P133, P143 |

## Leads

| Lead | Result |
|---|---|
| `If-Match` on `DELETE`, `?edition=7`, unread S3 listings, `--erase-parts` | Each is a bug. |
| Two copies with nearly full stores | None at 95% full, and 25 at 100%: [a bug](../bugs/fourth-copies-keep-third-ones-out.md). |
| Other orders over round trips of 2.4 s | A revocation, a withdrawal and a write-off did not cross either. |
| Over twelve holders | With 20 blobs on 15 labs, idle journals grow by 9 to 26 KB a minute, so digests seem never to agree. Upkeep stayed at 1.4 KB/s. Not traced. |
| 320 guests by TCP on six labs | All calls worked. The labs spent 21 KB/s, and tunnels were dialled 35 times a second. One run. |

## Seen once, and not traced

- Labs that had been drained were listed as missing minutes later. After an upgrade from format 3 or 4, one counted as down.
- After an upgrade from format 2, `health` missed two labs that never returned.
- In a patch night on campuses of 4, 1 and 1 labs, 2 of 1,332 absent keys got 503.
- A plain S3 listing garbles U+FFFE in a name. `course share` accepts an id of zeros.
- On exFAT by FUSE, 240 fetches left one stale file and lost one edit. With a remount around each they did not, so the driver's cache is suspected.
- With a lab that drops packets over 1,000 bytes, 2 of 151 gets were late, and its copies counted as live.
