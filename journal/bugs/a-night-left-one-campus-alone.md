# A night left one campus alone, and its backup gave false 404s

Found by an independent check of [the keepers that are away](margin-given-up-too-soon.md), on real processes.

**How it showed.** Labs 12, 6 and 0 and laptops 3, 0 and 3 were spread. The labs closed, visitors came and went, and the first campus took puts alone. After its restart absent keys lay in a gap, though all had returned.

The check saw no wrong answer, but there is one (simulated). If the last laptop of another campus resigns before it goes, no list waits for anybody off the first campus.
A backup of that night is then one of [when the campus was alone](a-campus-restored-to-when-it-was-alone.md). Restored behind a cut, it takes puts for which the others say 404. Neither of the two situations excuses that.

**Cause.** A list forgot the labs that had closed, in three ways.

| Cause | Fix |
|---|---|
| Newcomers of the largest campus raised the quorum, so that members and away together were not spread. With only laptops on the third campus, the labs alone were not either. | Where two campuses have labs, it is enough that some of them would be spread, which four on three campuses are. |
| Of over 24 that are away, the oldest laptops were dropped, and with them the third campus. | One of each campus is kept first. |
| A full list that laptops kept spread named nobody, to keep reports short. | It names six of the closed labs, unless its own labs are on two campuses. |

**Cost.** On such a night the last campus refuses puts, as on any other. Labs of two campuses that laptops of a third once made spread need both campuses for a put until those return or are written off, where enough visitors used to end that.
A full list at night takes up to 86 bytes more wherever it is spelt out (reckoned), and takes its newcomers in without waiting for more. No message or format changes.

**Tests.** `TestLabsOfTwoCampusesAndLaptopsOfAThirdGetNoGapFromANight` is the first case. `TestACampusThatIsRestoredFromTheBackupOfANightTakesNoPutsThatOthersDeny` has a night for each cause, and each ends in a false 404 without the fix.

## Laptops that are unplugged

**How it showed.** With that fix alone, 17 of 60 random nights still ended in a false 404 (simulated). They had 3 to 6 labs on the restored campus, up to three on each of the others, and laptops that mostly rested before they went home.

**Cause.** A keeper that resigns is not away, so the keepers ceased to be spread, and no list named anybody. The last laptop off the campus then handed off, and retired the only list that waited for a second campus.
One that vanishes does not: that list waits for it, and keeps a restored campus from going on alone.

**Fix.** A keeper that rests does not resign if the rest are on one other campus (`Role.isSecondCampus`). It takes no copies. Of several, the one with the lowest id stays.
It also comes back for that after a restart, and in the minute after it has resigned, since its view may still have shown the dead. Without that minute one night of the 60 failed. With it none of 120 did, that one among them.

**Cost.** One laptop spends battery, or a metered link, on a keeper's upkeep. When it goes home it is missed as if it had been plugged in: absent keys get 503, and so do puts after a power cut of the other campus, until it returns or is written off.
That holds for a network of two campuses too, which a third may yet join. No message or format changes.
An independent check measured that on real processes: 12 of 12 absent keys got 503, and after a reboot of all labs no put was taken, where all had been right before. The fix stays, since the false 404 was worse.
The expected failure `TestLabsOfOneCampusKeepTheir404sWhenARestingLaptopGoesHome` shows the price.

**Tests.** `TestLaptopsThatAreUnpluggedLeaveNoCampusAlone` ends in a false 404 without the fix. `TestOneRestingLaptopStaysAsTheSecondCampus` and `TestALaptopThatRestsJustAsALabDiesStaysAsTheSecondCampus` guard its edges.

## What stays open

A list that names no closed labs goes onto one campus once its last keeper elsewhere has drained or been written off. That is a network of one campus, which must take puts after a power cut.
If other campuses then join or return, a backup from in between is one of when it was alone, and [no rule mends that](a-campus-restored-to-when-it-was-alone.md).
`TestACampusThatAllOthersHadLeftIsRestoredAndTakesNoPutsThatTheyDeny` is expected to fail.
By reading, so is a backup from the seconds between that keeper's return and the next list, one from after it has resigned with a failing disk or become a guest, and one of a list that 24 keepers of one campus fill.

**Since then.** Closed by [the rule for reboots](../decisions/heirs-need-a-vouch.md). The test passes unmarked.
