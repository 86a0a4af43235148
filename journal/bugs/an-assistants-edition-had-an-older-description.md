# An assistant's edition had an older description

**Who found it.** An independent test of the core, on real processes of ff820281.

**How it showed.** The holders of the owner's last record slept. A student got the assistant's later edition, unconfirmed, with the description of an earlier one.

**Cause.** An assistant's record does not name the owner's record that it rests on, so a reader joined it to whichever it could read.

**Fix.** A reader that cannot reach a listed record of the owner's tries its reservation, which other machines hold. If that fails too, the assistant's editions above it do not count.
To name the owner's record in the assistant's would also cover a record that no keeper in reach lists. It was not done, since ff820281 would then open every assistant's edition as unconfirmed. So with no quorum, an unconfirmed edition can still have older terms.

**Cost.** Up to three seconds more for such a lookup.

**Test.** `TestASecondPublishersEditionHasItsOwnDescriptionOrDoesNotCount`.
