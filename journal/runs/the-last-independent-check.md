# The last independent check

Made at 22553269 by somebody who had written none of the program. The figures are measured on real processes on loopback, on a machine that was busy with other runs. The seeds 5401, 5402 and 5403 were played once each.

**No blob was lost, and no answer was wrong. One promise broke, on all three seeds:** a campus that is cut off answered 503 for a blob of 1,024 bytes whose copy had rotted at its home, though a laptop there had a sound one (1, 2 and 2 of that blob's 2 gets).
That is a [known issue](../../docs/known-issues.md). The check still demands it, so `run.sh` exits with 1, and says "8 of 9 parts held".

To repeat it, as root, in about six minutes:

    go build -o driftwood ./cmd/driftwood && sh journal/runs/faults/run.sh ./driftwood 5404

Any line with `BROKEN` but the one that ends in `refused sizes: [1024…]` is new. `judge.py RECORD` judges a record again.

## What was played and recorded

The first four parts note each call of their open-loop clients, with its times, status and the sum of what came. They note each fault too, and what the disks held. The judge reads only that record.
A seed makes about 64,000 calls, has 5,300 blobs acknowledged, and stops, pauses or cuts off a node about 130 times. In the three new parts a dead node sends no ICMP error or reset.

| Part | Nodes | Faults |
|---|---|---|
| `mix` | 25 | Nineteen times a class opens a fresh blob, and its home or a holder is killed, paused, rebooted, wiped, restored, cut off or rotted, or the blob is taken down. Two members publish, revert and withdraw. |
| `outages` (new) | 16 | In a drawn order: every process restarts; a campus loses power; a patch night by `ok-to-stop --waves`; a split; all lose power, and the operator vouches. Then two campuses of three are restored while the third is frozen, and are written off. |
| `losses` (new) | 14 | Twice, two holders die for good as a put is acknowledged. Sets that `ok-to-stop` allows lose power. A lab is drained, and a campus is lost and written off. Then all holders of some blobs stop, and one blob loses every copy. |
| `churn` (new) | 40 | A node is replaced every 12 s, three times the promised rate. Before any client calls, the kernel counts each node's bytes through the boot, churn, and the loss and return of a quarter. |
| `power`, `edges`, `courses`, `secrecy`, `room` | 3 to 14 | [As before](an-independent-check-of-homes-and-courses.md#the-other-parts). These judge as they go. |

## The promises

They were listed afresh from the contract, the README, [the promises](../../docs/promises.md), the guides and the design pages. A figure is the calls that a promise applied to. **None of them broke it.**
A call whose own node was down is excused, but only from being whole and in time.

| Promise | 5401 | 5402 | 5403 |
|---|---|---|---|
| **Blobs** | | | |
| Only the right bytes, also in ranges, large files and S3 (S1, S7) | 39,519 | 40,105 | 38,777 |
| No blob ends short | 38,905 | 39,492 | 38,172 |
| No 404 for what was acknowledged (S2, S6) | 46,762 | 47,059 | 45,791 |
| A receipt names three labs, and none that was off or cut off (S3) | 5,374 | 5,400 | 5,236 |
| Each of them has the copy after losing all unsynced writes (S3, S5) | 6,495 | 4,934 | 6,161 |
| Every acknowledged blob is served at the end (S4). The one whose four copies were deleted was published again | 5,306 | 5,328 | 5,166 |
| An answer within 10 s, plus its bytes at 100 Mbit/s (S8) | 60,561 | 60,719 | 59,136 |
| Only a status that the API allows, and `Retry-After` with each 503 | 60,015 | 60,216 | 58,622 |
| In a calm a put places four copies at most | 44 | 44 | 44 |
| 99% of gets within 2 s under churn (T1). All were | 4,804 | 4,814 | 4,773 |
| Upkeep under 5,000 B/s (T4). These are the worst node's worst minute, in B/s | 4,301 | 4,057 | 3,285 |
| **Takedowns** | | | |
| 410 only after a takedown | 1,401 | 1,332 | 1,408 |
| No body begins once its node knows of it | 1,400 | 1,330 | 1,371 |
| After 15 s no node in reach serves it, even from an old disk. At the end no disk has it | 1,173 | 1,167 | 1,182 |
| **Names and editions** | | | |
| No confirmed edition is superseded | 1,985 | 1,949 | 1,832 |
| A node never goes back | 2,346 | 2,330 | 2,174 |
| A number has one key | 2,632 | 2,589 | 2,444 |
| A confirmed name gives the newest files, also by WebDAV, S3 and the public port | 3,245 | 3,180 | 3,199 |
| An unconfirmed one too gives some edition's file | 2,661 | 2,597 | 2,574 |
| A title that two race for has one owner | 1,506 | 1,523 | 1,519 |
| A title that was won gets no 404 | 1,476 | 1,519 | 1,502 |
| A withdrawn course is never confirmed | 243 | 203 | 398 |
| No course that stands is called withdrawn | 4,608 | 4,506 | 4,480 |
| A node that has said so serves only later editions | 432 | 463 | 429 |
| A former assistant publishes nothing | 14 | 13 | 15 |
| **Readers** | | | |
| A complete search has all that was announced 30 s before | 250 | 234 | 243 |
| A followed course opens whatever is down, also after a reboot with no network | 215 | 206 | 202 |
| A `fetch` that succeeds leaves one whole edition | 87 | 81 | 81 |
| The pages of an S3 listing are one whole edition | 146 | 140 | 135 |
| The public port refuses changes and private lists | 301 | 287 | 283 |
| **The operator** | | | |
| A gap only where the contract has one: none after restarts, one campus, waves, or a write-off of two machines or a campus | 38,493 | 39,270 | 37,562 |
| A campus that is cut off takes no put | 52 | 66 | 41 |
| What `ok-to-stop` allows holds no last copy | 10 | 10 | 10 |
| After `drain` every blob has three copies elsewhere | 1 | 1 | 1 |

Other promises say that something works again in time. After each fault every node was asked until two sweeps in a row were good. The limit is 80 s, but 60 for copies, 110 for health, and 10 for reads while an allowed set is off. **All were in time.**

| What works again | Times, in all three seeds | The slowest |
|---|---|---|
| Each node's successor is right (T3) | 39 | 6.1 s |
| Lookups find the owner | 6 | 1.6 s |
| Stored blobs are served | 60 | 3.5 s, after a power cut |
| Every blob has three copies (T7) | 27 | 9.2 s |
| Puts work (T5) | 48 | 6.5 s, after a write-off |
| Absent keys get 404, names are confirmed, and titles open | 42, 21 and 21 | 5.0 s, after restarts |
| `/readyz?voting` says 200 | 27 | 7.3 s |
| After a power cut, 503s name the vouch. After the vouch, searches are complete | 3 and 3 | 3.3 s |
| After the restored are written off, 503s speak of a gap and name no order, and a vouch does not lift it | 6 | 8.0 s |
| `health` has the right exit code, machines that are down, and count of lost blobs | 24 | 33.5 s, after a lost blob was published again |
| `authority lost` lists every lost blob, and none that is in reach | 9 | At once |

The promises of campus homes and caches are the five older parts', and held but for the one above: rot on the way costs no answer, a cache gives way, no other campus's laptop learns of a read,
a private node lends nothing, `publish` mends a course, and a course's scripts reach only its own files.

## The check can fail

- **In the record.** Each run forges one call for each of its 182 verdicts (1.1% of them for the percentile), and demands that the judge names that call. All were caught. The earlier judge forged every call at once, and `run.sh` did not try it.
- **In the program.** A build had four planted bugs (seed 14). A reboot that was taken for a restart gave 226 false 404s, 19 more for titles, a stale confirmed edition and a false complete search.
  A copy that was not synced, an `ok-to-stop` that allowed too much, and a short list of lost blobs were caught too.

The check changed once after it had failed. On seed 12 `health` counted three lost blobs while a campus was dark, where the check allowed none. Every acknowledged put had three copies in reach, so we infer that these were left by writes that were refused while that campus was cut off.
The check now takes both bounds from the disks: the count must cover the acknowledged blobs with no copy in reach, and may not pass all that have none. Since that admits notes, every title that was won must now open too.

The old check's cuts also let TCP pass, if its source was 127.0.0.1. They now stop all tunnels.

## What is not judged

- **The two false 404s that are known issues** were not played: a true write-off behind a cut, and a vouch for restored disks. No order here is untrue or given in a split.
- **Size.** There are at most 16 labs, so every keeper is on every list. That leaves out hops (T2), the loss of half (T6), and upkeep among thousands, where promise 5 is known to be missed.
- **Real links.** There is no delay or random loss, and only `mix` and `edges` limit a rate. So T1 is judged only as "churn causes no miss". Upkeep is not counted beside clients or in a split.
- Overload, full stores, hostile members, revocation, clones, a standing vouch, guests by TCP, closing hours, the scrub, upgrades, enrolment, Git LFS, the page, and how often a blob crosses an uplink.

## The changed tests

Every change to a test, judge or simulator since 1d8359ed was read, and the changes to the program with them. None of the latter seemed able to lose a blob or give a wrong answer. 80059352 came after these runs, and was only read.

| Earlier change | Now |
|---|---|
| 46c87980 widened busy uplinks. | Both forms are played (a5928085). **The first still fails,** and is marked as a known issue with no bound. |
| 71503640 dropped the bounds on a leader's wait. | Restored and stricter (a7b19046): 2, 10 and 40 s, for 2, 30 and none. |
| 38fcd0ed let a peer be shunned for 30 s. | It is 6 s again (4bf338c8). **Its deleted test that overdue work takes no minute past the limit is not back,** and since a7b19046 such work goes whatever the debt. |
| 3e5f34ca and 77781110 eased new tests of the transport. | The bound of 1.25 is back, and gets are judged at the 99th percentile (09397f3d). **The case with 5% loss misses it,** and is a known issue with a bound of 2. |
| f5061463 has the check of records resume. | As strict: all blobs must still be right at one instant. Its new check of surplus copies leaves out storms with a catalogue. |
| 609dc446 allows a patch night 6,500 B/s. | **Not restored.** It is a miss of promise 5, in the known issues. |

| Later change | Judgement |
|---|---|
| f3c19b4b, aee0f6fe: the rogue with far keepers becomes a laptop's source by design. | As strict. With the rule of three voters on the list removed, f3c19b4b failed 3 times of 3. Its laptop needed 6 to 40 starts, so the test's time has a long tail. |
| 6ebd4dac: the judge gives a clone no vote for its original's sake. | Right, though it turns a failed storm into 404s that are counted apart. Replayed, storm 52202785 is the contract's first case. It is stricter on a put's quorum. |
| 83e0d585: a simulated drip ends with its fault. | Right, though milder, and made after a storm had failed. A real source would speed up too. A drip that goes on is as slow as before, and has its stories. |
| 1c91bd6f: `ok-to-stop` is judged by the disks before each question. | As strict. That the old judge's nine alarms came from fourth copies is inferred. This check found no such answer, in 169 questions of which 30 were allowed. |
| f6e347b4: a leader's outbid is no forgery. | As strict. The attack forges only the epoch that is still refused, and every active configuration is now looked at. |
| 3771c0d3: a liar's holder has an upload limit. 0f38c0a6, 15d14a86: a ticket is awaited, and tunnels use another address. | As strict, by reading. |
| 6420489b, a08ceebe, a5928085, eea4b18e | They share helpers or add cases. The simulator now checks a tiny body for rot, as nodes do. |

The other commits only add tests.
