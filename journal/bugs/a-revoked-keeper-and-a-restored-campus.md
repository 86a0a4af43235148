# A revoked keeper and a restored campus took puts that the others denied

Found by an independent check of the standbys, on real processes, and then by reading for lists that have none.

**How it showed.** A list has three labs on campus A and one keeper, *b*, on another. A is backed up. Then *b* is switched off, two campuses of labs join, and *b* is revoked.
Later A is restored behind a cut, and *b* is switched on there. They take puts, and the others say 404 for them (4 of 4 seeds, simulated).

**Cause.** A list whose members all have heirs may open a successor, as it must after a power cut. That is safe from one campus's restore only because no list is retired on the word of one campus:
somebody off it has handed off, and will not back the restored. [The fix for a rogue's lists](s7-one-rogue-keeper.md) let a revocation waive that. So this was a regression.

**Fix.** A revocation stands in for a hand-off only where the members that are left are on two campuses (`WriteOffs.WithRevoked`). That replaces the special case for lists with standbys.
A rogue leader could then have made itself the only keeper off a campus, so as to be waited for. Its followers now refuse such a list where the one before is on two campuses and can be retired without that leader.

**Cost.** If the only keeper off one campus is revoked, absent keys get 503 until it is written off too, just as if it had died. Puts go on, and the write-off leaves no gap. No message has changed.

**Tests.** In `internal/sim/storm`, `TestARevokedKeeperAndARestoredCampusTakeNoPutsThatOthersDeny` fails without the first part, and `TestNoListThatARogueLeaderMakesOutlastsIt` without the second.
`TestAWriteOffEndsTheWaitForARevokedKeeperThatWasAloneOffTheCampus` shows the way out.

**A test that was wrong.** The seed of `TestAForgedHistoryEndsWithItsForger` puts the two honest keepers on one campus, and it demanded 404s on the revocation alone. That is the very retirement that causes this bug.
That story now also writes off the forger, and none of its ghosts, so it still fails if the forgery is believed. A second story, on three campuses, demands the 404s on the revocation alone.

## After a write-off no rule can mend it

With a write-off of *b* in place of the revocation the false 404 stays. Take three runs that are the same until the backup.

| Run | After the backup | The contract demands |
|---|---|---|
| 1 | A and *b* lose power, and return. No other campus has ever joined, and no order was given. | Puts. No keeper is missing, and puts go on in a gap. |
| 2 | Two campuses join, and *b* is written off. Then A burns down. | 404s. One keeper of four is no quorum, so its write-off leaves no gap. Nor does the loss of one campus of spread keepers. |
| 3 | As in 2, but A is only cut off. It is restored, and *b* starts beside it. | No 404 for a put that was taken. |

A and *b* have the same disks, clocks and messages in runs 1 and 3, so they take the put in 3. The two other campuses have the same in runs 2 and 3, so they deny it.
A revocation differs only in that nothing demands run 2's 404s after one.

Either side could hold back only by breaking a promise in plain use. The first would refuse puts after every power cut of a network that is not spread, until a vouch ([that was tried](a-campus-restored-to-when-it-was-alone.md)).
The second would end 404s for ever whenever a lone dead keeper of a second campus is written off. The false 404 needs a machine that the operator has signed to be gone to come back, beside a restored campus, behind a cut.

`TestAWrittenOffKeeperAndARestoredCampusTakeNoPutsThatOthersDeny` is expected to fail.

**Since then.** Closed by [the rule for reboots](../decisions/heirs-need-a-vouch.md). The test is now `TestAKeeperThatWasGivenUpAndARestoredCampusTakeNoPuts`, and passes.
