# L6: a refused edition overruled a confirmed one

**How it showed.** A draft was refused behind a cut. The lecturer published the final text from another machine, and it was confirmed. After the heal the name led to the draft, for good. Found by an independent review of 7103b56.

**Cause.** A refused note may still turn up. The draft's number had jumped, and only the machine that signed it knew that. Two refused drafts did the same with no jump.

**Fix.** A publisher first stores an empty note whose serial is the number, and posts the edition only once that is acknowledged. So any edition that can turn up has a number that every later complete listing shows.
The next publisher counts on from it, and signs anew even for the content that is in sight. This needs no clock.

**Cost.** One more listing and one more note for each publication, each beside another, and so one more round of puts for a full name. A refused edition uses up its number. Drafts that 7103b56 had refused have no such note.

**Test.** `TestARefusedEditionThatTurnsUpOverrulesNothingFromAnotherMachine`.
