# L8: copies that were counted on old hearsay

**How it showed.** In one simulated story of 40, a blob stayed at two copies for as long as gossip filled its holders' ceilings.

**Who found it.** Found by an independent review of 7103b56.

**Cause.** The two holders had been told that three machines behind a cut held the blob too. Those had been rolled back since.
A partner that has only been heard of is meant to get a thorough comparison when it first answers, and that waits for no ceiling.
But it was marked only if a heartbeat ended its silence. With a full ceiling the view often ends it first. The comparison was then an ordinary one:
its first 16 checks found nothing missing, and the other 3,012 waited for room that never came. The partner's copies counted all the while.

The same happened, with no race, if the holder had met the partner after the rollback, and was given the old word while the partner was silent.

**Fix.** The mark is set where the doubt arises, whatever ends the silence: when a partner falls silent that has never answered or has word of its copies
still to confirm, and when a holder takes another's word about a silent partner.

A first form of this fix doubted all such word. After any plain cut every holder then compared everything at full speed: 16 KB/s in
`TestACutIsRepairedWithoutAskingAndMadeUpUnderTheCeiling`, where 5 are allowed. So a request to copy now names the run in which each holder
is known to have had the blob. Word of the run that the receiver knows too needs no check, since a stamp will show any later start.

**Cost.** After a cut behind which machines restarted, more comparisons go at full speed, and so more maintenance comes in the first minute.
A request to copy is up to five bytes longer for each holder that it names (link version 6). The data format is the same.

**Tests.** `hearsay_stories_test.go` in `internal/sim/storm`. Its two scripted stories each failed on 10 seeds of 10 without the fix, and pass on 20 of 20 with it.

## Overloaded and frozen machines (open)

Two reports from real processes had other causes: 23 blobs short for over a minute in an overload, and 46 at one copy for 20 s on frozen nodes.

**An overload,** simulated with 25 nodes, 1,000 blobs and nine times the calm's gets. After two deaths the last blob had its third copy 30 to over 60 s later, on six seeds.
A congested node is slow to believe a silence, so repair began only after 20 to 30 s. Each copy then took about two seconds of waiting for processors, and both holder and keeper do few at once under lag.

| Tried | Of 260 blobs, still short when the judge stops the worst seed |
|---|---|
| Nothing | 18 |
| A keeper takes a request to copy though it has gone stale | 30 |
| Blobs at risk do not wait for the holder's pace while processors lag | 11 |
| And a keeper fetches 16 of those at once, whatever its lag | 2 |

The last gains some ten seconds, and no more: the time grows with the blobs, since repair is meant to yield to clients. None was kept. To believe silences sooner is what makes an overload feed itself ([amplifiers](amplifiers.md)).

**Frozen nodes,** measured once with 18 processes that ran 7% of the time. Frozen together, they mended 21 blobs within 80 s, which is under six of running. Frozen each by itself, they mended 2 of 77 in 100 s, and the rest once that ended.
By reading, that is because a request that has waited half a second is dropped as stale, and nearly all have. No blob was lost.

**Test.** `TestRepairKeepsUpInAnOverload`, which is marked as expected to fail.
