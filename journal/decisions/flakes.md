# Tests that failed by luck

## The problem

A full run failed in `TestAnUploadThatStallsIsRefusedByEveryGateway`, which always passed on an idle machine. It left its fake clock while the HTTP server was still
stopping on a timer. Run 64 at a time, twenty times each, it failed in 639 of 640 processes. It now waits for the server. An independent check planted five bugs,
one in each of the three uploads and two in the dropping of slow readers: the old tests and the new caught each with the same message.

So we went looking for more: every package under the race detector, on 12 cores of a shared machine with ten or more times as many threads waiting.

## Found

| Where | Cause | Done |
|---|---|---|
| `TestAFounderThatRestartsFindsTheMembersItRemembers`, 2 runs of 3 | It stopped the founder before any put, which [a network cannot bear](../../docs/promises.md#what-cannot-be-promised). | It puts a blob first. |
| The same test, still 2 runs of about 130 | A bug of the system: see below. | Fixed. |
| The takedown after a power cut, by reading | Six nodes came back at their old ports, which any socket may have taken. | Their ports are held meanwhile. At first they came back at new ones, which left no test of a real node at its old address. |
| The operations guide's test, by reading | Its ports depend on the process id, and could be those of the lab's tests. | Its range ends below theirs. |

## The founder, again

A young network's first put [waits for the founder's relief](annex.md#the-founder), for 3 s from its start. But a newcomer whose first view shows no keeper takes
3 s to become one. The wait then ran out just before the keepers came, and the put's next try went straight through, on the founder's roster of one.
Now every try waits, and the 3 s count from when three keepers are in view. The new story found a second hole, in one seed of ten: for up to a beat after the view has
changed the windows are still the old ones, and looked settled.

Four real nodes whose founder dies at the first acknowledgement were stuck in 2 boots of about 360 before, and in 1 of 1,200 with the first half of the fix.
In that one the hand-over itself took over 3 s. Waiting without a limit would cure it, but would refuse every put at a keeper that has one stuck slice, so we did not.
In simulation, 14 of 900 boots of four or five nodes still doubt some absent keys if the founder dies at that instant. In the four that we traced, puts went on:
only the founder knew of its own sign-off, or it sat on a roster of three.

## Runs

| Tests | Runs | Failed |
|---|---|---|
| On a fake clock | 400 to 600 each, and 70 of the five heaviest | 0 |
| All others of under 0.15 s, outside the packages that start nodes | 225 (the ledger's 100) | 0 |
| `link`'s with random keys, without the race detector | 1,000 | 0 |
| `transport/bulk`, `gateway/files`, `member/enrol` | 72 or more | 0 |
| `cmd/driftwood`, `gateway/ui`, `lab/drive` | 23, 22 and 15 | 0 |
| `node` after the fixes: whole, without its three heaviest, and its four of the founder and of power cuts | 6, 46 and 190 | 0 |
| `course/acceptance` | 31 | 2 |

Two runs each of `overlay`, `transport/pull`, `sim/capacity` and 30 storm seeds printed the same.

## Not cured

Two tests move much data under the race detector, and have outrun their two minutes. We left their limits alone.

- `TestMemoryStaysBoundedUnderManyOfTheLargestTransfers`, with `GOMAXPROCS=2`: its put of 64 MiB ended with two holders "too slow".
- `TestCourses`, twice: publishers were still at work. The second time we had the nodes' metrics. No slice refused puts or was in doubt, and the lecturer's node
  had dropped 479 datagrams for overload, and refused 452 puts against 320 acknowledged. That fits a starved node whose [door](overload.md) lets in one put at a time.

We later starved both on purpose, with busy loops on their one core, under the race detector (measured).

| | Its work on two free cores | Starved | Outcome |
|---|---|---|---|
| The memory test | 20 core-seconds, 61% of them in the race detector | To a ninth of a core, twice | Once it failed as above. Once its put took 87 s of the 120, while the process did 9 core-seconds of work and the bytes kept moving. |
| `TestCourses` | 105 core-seconds, with its build | To three tenths of a core, once | It passed in 219 s. Its timeout was not reproduced. |

So the memory test needs about a tenth of a core to finish in time, and the margin is gone if one put is refused. Why that holder was "too slow" was not traced. Neither test was changed.

## Before v0.3.0: every failure in 23 full runs

We listed each test on the real clock that had failed in any of them, and also those whose times had a long tail.

| Test | Cause | State |
|---|---|---|
| `TestMemoryStaysBounded…` | [Buffers that no budget counted](../bugs/memory-that-no-budget-counted.md). | Mended. Its peak in the full runs was 30 to 86 MiB before, and 18 to 25 in the eight since, against a limit of 64. Four at once on a full machine, at a low priority, took 16 to 26 in 24 runs. |
| `TestFalseReportsDoNotSlowAHolderForOthers`: never failed, but took 64 to 77 s of its 120 in three runs of 17 | Those were the three in which the holder had learnt the fastest pace. A gauge heeds a complaint only while its pace binds, and a busy machine cannot send that fast. | The holder now has an upload limit of 10 MB/s. It took 8 to 10 s in twelve runs of twelve, and still fails if the liar's cut is not put back. |
| `TestAKeeperCannotBloatOrWedgeHistories`, twice | The test was wrong. It took any epoch above the forger's for a forgery, but a leader that has refused a history outbids it, with the true members, 45 s after its last proposal. Spacing those proposals had only hidden that: with a pause of 50 s before the check it failed at once, and one full run had taken 51 s. | A higher epoch now passes if all its members are real, in this test only. It passes with the pause, and fails if nodes believe every history. |
| `TestAMemberThatKeepsNothingCannotListKeys`, twice; `TestTheOldEditionStaysUntil…`, once | [Faults of the product](../runs/a-check-of-the-changes-to-upkeep-and-speed.md). | Mended. |
| `TestAKeeperCannotFillTheKeyIndex`, five times | It needed a speed. | It is now on the simulated clock. |
| `TestARevokedMembersTicketsEnd`, three times in a row | An offer had gained a byte of flags, which the attacker's own parser did not skip. It found no ticket, and the test panicked on nil. A panic ends the process, so only the first test to meet it is named. | Mended by 4344f5ed. Run again, the two tests of a ticket's end panic at its parent and pass with it. The three logs were not kept, so that they showed this is inferred. |
| The power cut at a first start, the newcomer's sample, the folder that never existed, the write-off of the missing, another login, the course with most machines off, the lab that tries no tunnel | Each test or its helper went on before some condition held. | Each was mended when it failed, and none has failed since. |
| By reading: the tunnels' tests | They listen for seconds at a port that a dead node of another test may just have had, and a stray datagram had failed one of them. | They have a loopback address of their own. |
| By reading: the two tests of a ticket's end | They gave the first pull one second. | They wait until a ticket works. |

Then all of `make test-real` passed once with `GOMAXPROCS=6` at a low priority on a full machine (3771c0d3), and so did 25 runs of the short tests of 51 packages above and around the node, without the race detector (f6e347b4).

`TestAWriteOffEndsTheDoubtAboutAbsentKeys` failed once in four full runs after write-offs gained their roll call. It killed five of eight nodes just after their start, and gave a bare write-off, which no longer replaces a lost quorum.
That the survivors had yet to join the lists is inferred, and was not reproduced. It now waits until they have.
