# An independent reading of restricted courses, changed tests and risky changes

The reader wrote none of this code. It read restricted courses and the first start at 134a4043, and the changes from b0df8154 to f6a703e7 that are named below.
It is a reading, and no formal analysis. Only what is marked as shown was run.

## Restricted courses and sealed exams

Three faults were shown on real processes, each by a test that failed first. All are mended.

| Fault | Mended in |
|---|---|
| [Another course's page could read a restricted course.](../bugs/a-page-could-read-a-restricted-course.md) | cae2cb3e |
| [A correction opened an exam whose opening had been withdrawn.](../bugs/a-correction-opened-a-sealed-exam.md) | cae2cb3e |
| [A clock over five minutes ahead left an exam shut.](../bugs/a-fast-clock-left-an-exam-shut.md) | 37cdb394 |

| Looked for | Found |
|---|---|
| A secret that encrypts two plaintexts | None. Each follows from the sum of the very bytes that it then encrypts, and nothing else reads those meanwhile. |
| Plaintext remembered under a key alone | None. Folders, parts, types and proofs go by the secret too, and an encrypted file's sum is never noted. A range's head start is used only if the caller has then found the same entry. |
| Plaintext, names or sums at a keeper, in the catalogue or on the public port | None but the title, the description and the sizes, as the guide says. Each upload of the page that names a course asks first whether it is restricted. |
| The same on a reader's disk | A node notes the paths that its user follows. A browser keeps addresses, with any code, and the page notes a played lecture's sum. The guide now says so; nothing was changed. |
| Another login of the machine | It gets in only by the code. The check comes before the table of unlocked editions. |
| A removed reader | Only in editions that listed them. Going back on the page was mended in 3b15a79b. |
| The first start | No fault. Only its own account can join, it trusts no page at `localhost`, and it replaces no credential. |

**One thing is left.** After `authority replace`, an assistant's new editions are still encrypted to the lecturer's old key, until the lecturer publishes again. A thief would need another membership to get them. That was read, and not run.

**The test that once let a removed reader in** (134a4043). With the lecturer as that reader it fails at its last line, where `ls` lists the files. With labs it passed 6 runs of 6. The lecturer had one of five places in ring order, so the author's cause fits.
The failed run's log did not name the node, so that cannot be proved. No way was found in the code by which a lab could have got in.

## Changed tests

The changes that remove or alter a line of a test were read commit by commit, since some tests were both written and changed after b0df8154. Those not named here are as strict.

| Test | Judgement |
|---|---|
| `TestNoHomeOfABellIsLeftFarBehind` | **Weaker.** Its labs were given an usher. Without one it misses on 4 of 24 seeds, against 0 of 20 at v0.3.1, by its author's figures. Labs have none during an upgrade. |
| `TestGetsAreInTimeWhileLastCopiesFillTheirTrunk` | **Weaker.** It is now rated, and a seed that is late may take 9.9 s, or fail in any other way too. At 37cdb394 it missed on 4 of 20 seeds, once with 6.2 s; its baseline is 2 of 20. |
| `TestABlobAtRiskHasItsShareOfALinkHoweverManyClientsFillIt` | **Weaker** in the same way. It missed on 2 of 20, narrowly; its baseline is 1 of 20. |
| `TestACubicDownloadKeepsAFairShare` | Rated, with a bound on a miss. It missed on 2 of 20, against 3. |
| Two more tests of `pull` (6c8556e6) | Rated, but against b0df8154 and not a release. Their limits are the same. |
| `TestHalfOfAFleetsBlobsAreFreedUnderChurnWithinTheUpkeep` | **Weaker.** Its limit went from 10 minutes to 20. That on upkeep is the same. |
| The storms' check that dead copies go | **Weaker.** One holder that was written off excuses all of a blob's copies. |
| `TestABoomPassesOnItsFreshestSamples` | **Weaker.** It is now told that there is a boom, and no longer has to notice one. |
| `TestStrandedBlobsHaveATenthOfAnOverloadedProcessor` | Weaker, as its author says, but its new divisor is the right one. |
| `TestHoldersThatComeBackBringNoFreedBlobBack`, `TestAFullFleetTakesPutsAgainOnceACourseIsFreed` | Looser where the design changed, or where the test asked for all of a fleet's room. Both still test what they name. |
| `TestAShortQueueFarBelowWhatTheLinkHasCarriedIsSomebodyElses` | It no longer narrowed the link abruptly. b3b9765a adds a test that does. |

The rates are simulated, by `tools/rate`. Twenty seeds cannot tell 4 from 2. The authors were told of each weaker test, and later commits may have mended some.

## Changes that could give a false 404, wrong bytes or a loss

None was shown to.

| Change | Reading |
|---|---|
| A quorum read ends early in a cut (0d27b304) | The census is unchanged, and only lookups and repeats are left out. So it can only turn an answer into "retry later". |
| Records are brought to one keeper (94da5035, 39c20f08, addf8f1a) | The walk covers each partition once, and a call-up still waits for the leader. **One doubt is below.** |
| Newcomers fetch from members (ee3c1051) | A fetch ends no pull. That still needs every key of its own source, under that source's serial. |
| No heartbeat to one whom the view gave up, and no lookup on a dark campus (78eb7a52, 65f185e0) | At worst a live holder counts as silent, which makes a copy too many. |
| Parity checks (ff052556) | A stripe lies within one piece and one batch, and a mended piece is hashed like any other. Only a source that offers checks is asked for them. |
| Turns (bb5a3ac1, 334f2eb9) | A refusal is "retry later", and an acknowledgement rests on nothing new. **A cost is below.** |
| Sessions across a restart (c72d5a78) | A record is written before each datagram leaves or is delivered. The one place that sets a counter back uses only counters that sealed nothing, in rising order. Calls are numbered from a random start, and orders end resumed sessions like others. |
| Fourth copies stay on the list (a67ab0fa, 9b2823c0) | It narrows the choice only once three lasting copies are there. |

**The doubt, not shown.** A call-up takes its spans from what keepers said up to two minutes before. If a span has got a second leader since, `passOn` calls only the first, and counts its refusal as taken.
The second may then count its heirs before it has a record. A false 404 would need the taker to be silent too. To ask for the list in a vital round would close it.

**The cost, not run.** A lab of v0.3.1 never answers a request for a turn. So during an upgrade a node's first put or proof in each minute waits a second, and while processors lag its puts are refused.

**Not read:** freeing, retiring, the turns at an uplink, and the changes to the overlay.
