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

**Not traced.** Two reports from overloaded real processes (23 blobs short for over a minute; 46 at one copy for 20 s) may have other causes.

**Tests.** `hearsay_stories_test.go` in `internal/sim/storm`. Its two scripted stories each failed on 10 seeds of 10 without the fix, and pass on 20 of 20 with it.
