# Two storms ended without their 404s (open)

**How it shows.** In a sweep of fresh storms at 7398cb9, from seed 19,000,001, two of 1,600 broke "puts and 404s work again" (simulated).
In 19000750 some absent keys still got 503 for a restart's gap. In 19001285 a leader still counted 11,042 partitions in doubt. Puts were taken in both, and no answer was wrong.

**Cause.** Neither has been traced, and no fix was tried. It is not known whether they are faults of the nodes or of the judge, nor whether they are new.
[Two](a-doubt-that-is-reported-too-long.md) [storms](the-last-vouch-demands-too-much.md) at 9c462fe ended as the second does.

**Test.** `TestThe404sAreBackAfterTwoRareStorms` is expected to fail. It is bound to those seeds.
