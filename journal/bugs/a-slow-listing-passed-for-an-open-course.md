# A listing that timed out passed for an open course

**Who found it.** Two independent tests of ff820281.

**How it showed.** Over round trips of 1.4 to 3.2 s, an assistant whose node had not opened a sealed exam published a paper with no flags. It was stored in the clear.

**Cause.** The survey dropped a failed listing of the title's claims, since the claiming would report it later. The guard never claimed, so it judged the assistant's own empty series.

**Fix.** The survey itself fails if nobody can say whose a title is, or if it is another's and not shared.

**Cost.** None: signing was refused in both cases already.

**Test.** `TestATitleIsNobodysWhileItsClaimsAreOutOfReach`. It also has the case of `TestAnEditionInDoubtDoesNotSayThatANameIsAnothers`, which tested a guard in the command that is gone.
