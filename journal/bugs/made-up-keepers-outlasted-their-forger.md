# Made-up keepers outlasted their forger (partly open)

**Found by** an independent review, [two rounds ago](s7-one-rogue-keeper.md#what-stays-open). All results are simulated.

**How it showed.** A keeper told a newcomer, or the survivors of a mass failure, of a configuration whose members do not exist. No absent key got a 404 again, also after its revocation.

**Cause.** A node whose history is not sound took any that two witnesses did not oppose. Other newcomers and other survivors oppose nothing. A node with no witness took it unasked.
Only for thirty seconds after a restart did members of whom it knew nothing need a witness that had them too.

**Fix.** That rule now holds at all times for a node that has a history, and for ten seconds for one that has none. After those its view has the old keepers, which oppose a forgery. If no witness has such a configuration and none opposes it, the node looks its members up and asks them.
It is taken if those that answer could retire it. Members that are written off count as having handed off, as before, so an honest list of dead strangers is taken once the operator names them.

**What failed.** At first the rule held for ever for every node. `TestOneWriteOffNamesTheEmptiedKeepersOfAListThatOnlyALaptopKnows` then never got its puts back: only a laptop had the list, all its members were dead or emptied, and nobody could name them until a leader had taken it.
Counting members by id alone did not help, since the dead were strangers too. With thirty seconds the test needed a second write-off on 8 seeds of 12, and with ten it passes as often as before, on 15 of 16.

**Cost.** An unconfirmed rumour of strangers can cause 48 lookups and calls, within the teller's quota of rumours. No message has changed.
With the stricter first form, and [the new rule for orders](../decisions/enough-witnesses.md), puts and 404s were back in 400 storms after a median of 5.9 s and a mean of 40.0 s, against 8.2 and 40.5 at ff820281.
Storm 349 missed the limit on traffic, while it was still trimming the surplus copies of 20,000 blobs. At ff820281 it breaks off earlier, for another reason.

**Tests.** `TestAForgeryThatANewcomerTookEndsWithItsForger`, no longer marked and now among 6, 20 and 30 keepers, and `TestAForgeryAfterAMassFailureEndsWithItsForger`.
Both fail on 12 seeds of 12 without the fix, and pass on all with it. `TestANewcomerTakesStrangersOnlyFromAWitnessThatHasThem` in `internal/storage/belief`.

## What resists

**A list of real keepers that are dead** (`TestAListOfDeadKeepersThatIsForgedAfterAMassFailureEndsWithItsForger`, marked). Most keepers are off, and the rogue names itself and two that never return.
The survivors know those members, and an honest list that the three made with the others just before the failure would look the same.
Its floor has then retired the true history, and cannot be lowered, so a revocation has nothing to go back to.
To ask the members of every unconfirmed list, known or not, would close this case. There was no time to try what that costs after a mass failure, when honest lists are full of the dead.

**Made-up members, where no keeper in reach has any history.** That is the laptop's case above, with a rogue for the laptop.

**A false claim to know a key, made-up key records, and a blob that nobody put** were read again, and nothing was built.
In each the rogue's word is bit for bit that of the last honest keeper of an acknowledged blob, which [may never be overruled](s5-full-indexes-and-endless-hashing.md#why-a-revocation-cannot-end-it).
The first ends with the revocation. The others need each record to carry its publisher's signature, which is a new format.
