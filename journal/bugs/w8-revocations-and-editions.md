# W8: a revocation's date hid a course, and a takedown did not end an edition

**How it showed.** A revocation from a clock two hours behind turned an acknowledged course into 404. And a node that had served a forged edition went on serving it after its note was taken down. Found by an independent review of 7103b56.

**Cause.** An edition counted only if its date was before the revocation's, which compares two machines' clocks. A remembered edition was never checked against the takedowns.

**Fix.** The comparison is gone. A thief chooses its own date, so it stopped nobody. What stops a revoked member is that no two keepers witness its notes, and the store of the tests now refuses them too.
A remembered edition whose note is taken down counts as none.

**Cost.** An edition that keepers witnessed after the revocation was signed, and before they heard of it, counts until it is taken down. A backdated one always did. After such a takedown a node serves an older edition than it has before.

**Tests.** `TestARevocationThatIsDatedBehindTakesNoEditionAway` and `TestAnEditionThatWasServedEndsWithItsNote`.
