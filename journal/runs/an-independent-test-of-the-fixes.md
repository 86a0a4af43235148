# An independent test of the fixes to losses and wrong answers

It took 78bddf96 and, for the later runs, 06709cb0, on real processes, for half an hour. The host was overloaded throughout, so no time below is a measure of speed. Each row is one run unless it says otherwise.

## What broke

All four came with the fixes, were never released, and are mended. The tester also wrote those mends.

| Harm | What happened | At 51aabf68 |
|---|---|---|
| Loss | [A campus that had drained, and restarted behind a cut, got a yes to a wipe](../bugs/a-yes-for-a-campus-out-of-reach.md). 198 of 340 blobs were then only there | "Cannot tell" |
| Wrong file | [An open GStreamer player replayed a replaced lecture](../bugs/an-open-player-replayed-the-old-lecture.md) | It plays the newest |
| Wrong answer | [`revoke --from` passed over a row that began with `#N/A`](../bugs/two-orders-left-something-out-and-exited-0.md) | No such option |
| Wrong answer | [`takedown --all-editions` left a single file of v0.3.1 readable](../bugs/two-orders-left-something-out-and-exited-0.md) | No such option |

## What held

| Subject | What was tried | Result |
|---|---|---|
| A yes by ids | Five large labs, three draining. Then 70 s of puts, cuts, crashes and more drains among 14 small stores, and the wipe | 290 of 290 blobs read |
| Making way | Eleven full stores, blobs of 100 B to 700 kB, three labs lost, then cuts, pauses and crashes. The disks were listed ten times a second. Two seeds | Of 245 deletions none left under three. None stayed short, and no copy went more than twice. Repair then stopped. Nearly all deletions came with cuts, behind which blobs only seem short |
| Narrow uplinks | Outbound only, on a campus of half the labs; two campuses of four; two of three; two equal campuses | No loss and no 404. The first two were reported after five to six minutes, and the others not in the three that they ran, as the manual says. Inbound only was not reported, and those copies can be fetched |
| Revocations | Two members revoked before 12,500 others. A newcomer, a sleeper, a returning and a restarted laptop were compared with a lab that had all. The revoked then joined by a new and a returning lab | The same answers, with searches marked incomplete. No get or put of theirs was served |
| A mixed fleet | Three labs of six on 51aabf68, a bulk revocation, a lapse, then an upgrade on the same folders | The old labs served a publisher that was revoked in bulk, and took its puts, as the changelog warns. After the upgrade none did |
| Offline | 220 requests for five files that were taken down: `/files/`, `/dav/`, `/s3/`, `/v1/`, LFS, zips and the public port. After a restart, a sleep, and a sleep with no cache | None was served. The followed course opened |
| Lists of ids | UTF-16 and UTF-8 with a mark, Windows-1252, `sep=;`, `="ID"`, a leading apostrophe | Read. UTF-16 with no mark and a final Ctrl-Z are refused |
| Listings | `@editions`, `-AT-`, a withdrawn course, a folder that is down, an assistant's versions, a single file of v0.3.1 that is published again | Right, or refused aloud. A course that is one nameless file cannot be listed by S3 |
| Displaced follows | Followers that were off, asleep, on 51aabf68, or followed the full name | All four say so, also offline. The title then gets 503, and the full name opens |
| The page's disk | Another account with and without the token, six wrong origins, two proxies' headers and the public port, by curl | All refused. The 72 answers that gave a course's files as pages had a sandbox with no scripts |
| Votes | Power cuts, cuts, wipes and replacements every few seconds, among 5, 8, 11 and 24 labs | No 404 in 18,000 gets. Five labs lost their quorum and refused puts after a vouch, as they do at 51aabf68. Eleven took all 917 puts, where 51aabf68 took 710 |
| Every promise at once | Seed 7, with 41,452 calls and 28 faults | Only P13 and P22 broke, both known |

**Not tried:** a wrong clock, a real browser against the disk's port, real mounts, and a write-off for those five labs.

## The changed tests

| Test | Verdict |
|---|---|
| Storms, of which 7 in 340 may be late | Weaker, as far as new deals demand. But that is three times the usual rate, which was not measured again at 51aabf68. A promise that is never met counts as late, even "full copies" or "a drain ends" |
| `TestAGetBehindACutIsCheapOnEverySeed`, deleted | Its successor judges the rate, which it did not, on 5 to 40 seeds where it had 30. It had lost any bound on the miss, and now has one of 100 datagrams. The old bound of 50 was broken at 51aabf68 |
| The simulator's `mustMakeWay` | **Weaker than the ruling demands.** During a cut or a fault of the network, and for a while after, every blob that a store lacks counts as short. So any store that is smaller than all the data may then delete down to three copies. Three are still demanded. Not mended |
| The mean upkeep of a patch night | It follows the ruling, with 6% of slack. The worst seed's bound, and those in `shortfalls_test.go`, are unchanged |
| The lab's `check_test.go` | As strict. Its 55% is what two puts can show, and two cases are new |
| `s3-refuses-ordinary-addresses` | As strict as a server can be held to. It now shows that `-AT-` works, and not that a printed name does |
| The trial `outages`, the tests of wipes, of offline nodes, of reports' priorities and of full stores; `playsAlone`; P12; the port of `ok-to-stop-counts-a-dead-disk` | As strict, or weaker only by a ruling |
| `TestALargeFleetKnowsItself` | It no longer asked about wipes of three or more. Mended: among 32 labs it refused all 272 fatal sets, and allowed all 221 harmless ones. That run was stopped in its later reboots |
| P97 of `everything-at-once.py` | "Drain first" alone [now counts as a yes](an-independent-test-of-the-fixes.diff), which 8 of 122 answers were. Its forgery could pick a blob that the judge excuses, and was missed. Both forgeries are now caught |

The other rated tests were checked only for their symptoms, and their baselines were not measured again. Most set no bound on how large a miss may be. The listings' moved tests and ports were not read, but for those of offline followers.
