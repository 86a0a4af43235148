# A gap that was vouched for came back

Found by an independent check of the gaps. It is open.

**How it showed.** One of twelve labs was off through three power cuts and the vouch. When it returned, absent keys got 503 again, until a second vouch.

**Cause.** A history keeps the latest 32 marks, and a vouch names those that the roll call finds. The returning disk had older ones.

**Why it stays.** A vouch cannot cover all marks below an epoch, since a restored image makes new ones at old epochs, and that would be a false 404. To keep every mark would let reports grow with each night.
No answer is wrong, and the error gives the command that ends it.

**Test.** `TestAVouchCoversTheMarksOfAMachineThatWasAway` in `internal/storage/quorum` is expected to fail.
