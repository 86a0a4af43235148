# A title stayed blocked after its claim was taken down

**How it showed.** A publisher claimed a title that it had no use for, and the operator took the claim down. The name was then not found, and nobody could publish under it. Found by an independent check of the fix of S4; 7103b56 does the same.

**Cause.** Publishers passed over a claim that was taken down, and keepers did not.

**Fix.** Keepers do too.

**Cost.** None. The squatter can claim again, unless it is revoked.

**Test.** `TestATitleIsFreeOnceItsSquattersClaimIsTakenDown`.
