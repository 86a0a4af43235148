# A campus that is restored to when it was alone takes puts that the others deny

Found by an independent check of puts and gets under faults, on real processes.

**How it shows.** A network begins on one campus, which is backed up. Two more join. Later the first is restored from that backup while it is cut off, or while the others are paused.
It acknowledges puts, and the others say 404 for all of them until the two sides meet. Nobody was written off, no clone runs, and nobody vouched, so it is neither of the contract's two situations.

**Cause.** Every member of the backup's list is back as an heir, so they open a new list. That leaves a gap, but only they know of it, and puts go on in a gap.

**Why no rule mends it and keeps the other promises.** One of the sides must hold back, and each sees exactly what it would in a case where it may not.

| Side | Has the same disks and messages as | Where the contract demands | To hold back would cost |
|---|---|---|---|
| The restored campus | a network of one campus after a power cut | puts, with no wait for a vouch | every put in such a network, after each power cut, until an operator signs |
| The others | spread keepers that have lost one campus | 404s, with no operator | every 404 while the founder's campus is away, in any network, for ever, since the founder was once a list by itself |

Exactly: let three labs of one campus stop at some instant, and keep their disks. In run 1 they start again, with a way out of the campus that is down, and nothing else has ever existed.
In run 2 those disks are a backup. The network has since grown to three campuses, and the labs start from the backup behind a cut. They read the same bytes, hear the same messages, and in neither run has anybody a write-off to give,
so they take a put in both or in neither. In run 3 the network has grown likewise, and the first campus burns down at the instant of the cut. The other two campuses cannot tell run 2 from run 3, so they say 404 in both or in neither.
Run 1 must take the put (a put waits only for missing keepers, and goes on in a gap). Run 3 must say 404 (spread keepers that lose a campus have no gap). So run 2 denies an acknowledged blob, and one of these three promises must give way.
No timer helps: run 1's power cut may last as long as the backup is old, and run 3's loss may come any time after the growth.

**An attempt.** One more condition in `Tally.Recorded` has a list on one campus refuse puts while it has a restart's gap. The restored campus then takes none (simulated), and a false vouch would make it the second of the two situations.
But so does every network of one campus after every power cut, until somebody fetches the authority's key and signs: `TestAVouchCoversTheRestartsBeforeItAndNoneAfter` fails in its three such layouts, with 0 of 10 puts.
That is a certain outage in plain use. The false 404 needs a backup from before the second campus joined, its restore on all that campus's keepers, and a cut, all at once, and it ends with the cut. So the attempt was not kept.

The age of the disks is no evidence, for a power cut may be long and a clock wrong. Inode numbers show some restores of files, but no image, and they also change when a folder is moved.

It is a third way to [two live sides](two-situations.md). It takes a backup in which all the keepers of a list are on one campus. One that was made while the others were only switched off does not do it,
since such a list [names them as away](margin-given-up-too-soon.md), or an older one still waits for them. One that was made after they had [left for good](a-night-left-one-campus-alone.md#what-stays-open) does. The storms' judge has no excuse for it.

**Test.** `TestACampusRestoredToWhenItWasAloneTakesNoPutsThatOthersDeny` in `internal/sim/storm` is marked as expected to fail.

**Since then.** Closed by [the rule for reboots](../decisions/heirs-need-a-vouch.md), which pays the price that is refused above. The test is now `TestKeepersRestoredToWhenTheyWereAloneTakeNoPuts`, and passes.
