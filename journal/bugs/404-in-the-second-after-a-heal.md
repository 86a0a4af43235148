# A false 404 in the second after a heal

Found by an independent check of the promises, on seed 102, and once before by an independent review of 7103b56, on seed 9.

**How it showed.** In `two-live-sides`, one campus of three was cut off, wrote the others off and took puts. Four 404s of the far side were not counted apart, since a machine with the record was in reach.

| Get, after the heal | Its put was acknowledged | The far side had the record |
|---|---|---|
| 0.31 s | 0.34 s before the heal | 2.3 s after it |
| 0.41 s | 0.33 s after it | the same |
| 0.51 s and 0.81 s | 0.50 s after it | the same |

Three more in that second were for older puts, and were counted apart. None came later. The record of seed 9 was not kept.

**Cause.** The far side had retired the list with the lost campus in it, so its reads asked only its own eight machines. It learnt of the heal by the overlay's knocks, which took a second here and may take 40 rounds.

**Fix.** A keeper remembers for 12 hours the lab machines that have left its view (`directory/lost.go`). Its ballot names the first six that would be on the key's list.
A read asks those at their last addresses too, and gives them 0.4 s. One that answers brings the record, or its gap. A listing of notes does the same, so a name is not confirmed either.

**What is left** is the first of [the two situations](two-situations.md), as the contract words it. Nobody can ask a machine whose address they do not have: one that has moved, a laptop,
one that joined beyond the cut, or any once all the keepers have restarted. Then the rings must merge first.

**Cost.** While a lab machine near a key is missing, a 404 and each listing of a name take 0.4 s longer, and send two datagrams to each such machine, twelve at most (reckoned).
A get of a blob that exists and a put cost nothing more. A ballot has one more byte, and 15 for each machine that it names. Maintenance is unchanged.

**Test.** `TestNothingIsDeniedOnceTheCutBetweenTwoLiveSidesHasHealed` in `internal/sim/storm`. Without the fix it failed on 5 of 6 runs, and with it passes 12 of 12 (simulated).
