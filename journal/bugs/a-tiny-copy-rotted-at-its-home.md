# A tiny copy rotted at its home

**How it showed.** [An independent check](../runs/the-last-independent-check.md) cut a campus off, and corrupted its home's copy of a blob of 1 KiB. Readers got 503, although a laptop there had the blob.

**Cause.** So small a body travels in the home's answer, and its reader says no more. The home therefore never learnt who had it. And it reads its own copy only as it answers, and then just declined.

**Fix.** The home notes a reader as a lender when it encloses the body, under the same quota as other lenders. If its own copy turns out bad, it chooses a source as for any other blob.

**Test.** `TestAHomeWhoseTinyCopyHasRottedFindsALaptopsCopy`, which was marked as expected to fail.

**Since then.** The marked test has passed unmarked since 9bfbe07d.
