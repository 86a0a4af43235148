# Changed tests and risky code since 854f7b1f

An independent reading, up to 13ab0fc3. Only the three finds were run. Every other verdict rests on reading alone.

## Finds

| Commit | What goes wrong | Evidence |
|---|---|---|
| 1502c697 | **A false 404.** After a plain vouch, a span that had been taken was not brought again. If its one taker died before passing the records on, restored labs denied acknowledged blobs three minutes later, while the former keeper ran. N4 does not excuse that. | `TestRecordsAreBroughtAgainIfTheirTakerDiesJustAfterAVouch`, simulated: 7 seeds of 8 fail. None does at 854f7b1f, or without the skip. The holder with receipts then spends 2.0 to 2.7 KB, of 4 allowed. |
| 1e3b6d8f | **A followed file is served after the node has answered 410 for it,** once a call to the site has failed. That lasts until a round of the course reaches the site, and rounds are up to 12 minutes apart. | `TestAFollowedFileThatTheSiteSaidIsDownStaysDown`, real processes, once |
| 1e3b6d8f | After one failed call, cached blobs get 503 though the site is well, until some other call succeeds. | `TestACachedBlobIsReadAgainAfterOneFailureOfTheSite`, likewise |

A wrong guess: a node that starts with the site in reach did not serve a followed file that had been taken down meanwhile.

## Tests that are weaker

| Test | How | To make it strict again |
|---|---|---|
| `TestRepairHasItsShareAndItsOrderInAnOverload` | One seed of eight may end with stranded blobs at one copy. Its excuse is that they may get nothing, but the design gives them a tenth of a busy processor. | Demand that those blobs become fewer in every minute, or mark it and list the issue. |
| `TestAChainOfFreshLaptopsAddsLittleToAFetch` | It is rated against 854f7b1f, which misses 4 seeds of 40. The release misses none, and today's code 6. | Mend it, or list it as a known issue. |
| `TestTinyGetsStayInTimeBesideProofs` | It was plain at 854f7b1f. Its baseline, 17 of 40, is from after the blocks, so it excuses whatever those cost. | Rate 854f7b1f on 40 seeds, and give the symptom a floor. |
| `TestABlobAtRiskHasItsShareOfALinkThatACrowdFills` | The mark and the listed issue are gone, but a quarter of the seeds may still miss, now in silence. It missed none of five. | Take the baseline off, or put the mark back. |
| `TestALabThatLosesUDPReachesMembersByTCP` | Its mark came off, and its limit went from 9 s to two minutes. | Bound it near the time that it takes. |
| `TestANodeWithNoNetworkServesItsUserWithinTwoSeconds` | It now covers followed courses alone. A durable copy waits as long as it did, and that is no longer listed. | A marked case for `Offline`, and its row. |
| `TestRepairKeepsUpInAnOverload` | Its deadline went by a ruling. But that asked for the two stalls to be mended or marked, and they only ceased to show. | List the stalls as open. |

`TestAFewEmptyMachinesLetAFullFleetTakePutsAgain` is rated as the rule allows, though its symptom would pass 0 puts of 100.
The tests of heads and of waiting for room went with their code. The other changes are as strict as before, or stricter.

**Promises.** T7's condition on processors has its ruling. N16's sentence on machines that keep freezing has none: it was a listed risk of loss, and is now a limit.

## Read, with no find

- **Receipts and prints.** Records leave an index in one place, which voids their receipts, also in a replay. A damaged log clears them, and a print counts only through the digest.
- **Comparisons and far partners.** What a digest leaves out is still to be told or checked. A presumed holder can delay repair by two minutes, but no deletion or audit counts on it.
- **Blocks.** Cards choose who is asked. A 404 still needs the tally.
- **Tags.** Puts, verifications, vouches, publishing again and a Git LFS push all pass through `Keep`. Nothing is freed yet. Before it is, note that the tagger skips all beneath a folder whose manifest is lost or in a gap, though that may come back.
- **The site.** Bodies are checked against their keys, and answers are bound to a nonce, a path and a status. Each round of a followed course seems to ask the site once for every blob, in turn (not measured).
- **Logins** are built as designed, but for who redeems the code, which [their page](../decisions/logins.md) explains. Their tests were not read.
