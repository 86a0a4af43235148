# Spread keepers that all returned were left in a gap

Found by an independent check of puts and gets under faults, and again by one of the gaps.

**How it showed.** Of four labs on three campuses, a lone one was down for 20 s while the campus of two restarted. All returned, and absent keys got 503 until a vouch. So they did after campuses had closed one after another.

**Cause.** After ten seconds the keepers in reach agreed on a list that was not spread. One campus's heirs were a quorum of that, and it could have taken puts, so its gap is a true one.

**Fix, in part.** A list now waits 25 s, which with the time to notice is half a minute. That covers a quick reboot, and no night.

**Why the rest stays.** A campus that has closed looks like one that is lost. To wait for ever would mend the gap, but puts would stop whenever one campus is left on.
And after a real loss the list would stay as it is, so that two more deaths, or one more restart among four, would need a write-off, whose gap no vouch ends. No answer is wrong as it is.
It is among the known issues, and `TestSpreadKeepersGetNoGapHoweverLongACampusIsAway` shows it.

**Cost.** Where the loss or the drain of a campus leaves fewer than three, the list follows 15 s later than it did. Further losses in that time count together with the first.

**Test.** `TestSpreadKeepersKeepTheirMarginThroughAReboot` in `internal/sim/storm` fails without the fix.
