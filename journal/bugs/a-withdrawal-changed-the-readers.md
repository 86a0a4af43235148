# A withdrawal changed the readers

**Who found it.** An independent test of who may read what, on real processes of ff820281.

**How it showed.** Withdrawing the newest edition let a removed student in, and shut out one who had been added. `course readers` then printed that old list, and `course open` used the withdrawn one.

**Cause.** A withdrawal named the earlier envelope itself. The printed list came from the newest envelope, and the next from the one made last.

**Fix.** A registry names a restricted edition only through `Envelopes.Follow`, which makes a new envelope for the present readers. The list that is printed and the one that is used are the same blob.

**Cost.** A withdrawal of the newest edition may take a new envelope. It is refused if this machine cannot open the edition before, or read the roster: publish again, or withdraw the whole course.

**Test.** `TestGoingBackKeepsThePresentReaders`.
