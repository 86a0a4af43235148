# H2: a newcomer, and a revocation, behind thousands of takedowns

**How it showed.** After 3,000 takedowns a new laptop said that it was ready, and refused gets for over 70 s. A revocation that was given after them had not reached
most nodes a minute later. Found by an independent review of 7103b56.

**Cause.** Orders travelled oldest first, under the ceiling on upkeep, and a node served nobody until it had them all.

**Fix.** Takedowns have their own section of the book, and every other kind travels before them. Within a section the newest go first.
A node that lacks only takedowns is *briefed*. It hears the replies to its own calls, and before it serves a key to its user it asks its partners for the takedowns
of all keys with the same first two bytes. So it never serves a blob that was taken down while it was away. At first it served other nodes only once it had every order, [which was a bug](deaf-behind-takedowns.md).

One order for many keys would make a large takedown three times shorter, and no more, since keys cannot be compressed. It was left, and [done later](a-large-takedown.md).

**Tests.** `TestNewOrdersDoNotWaitBehindThousandsOfTakedowns` and `TestANewcomerServesItsUserWhileItFetchesTakedownsButNoKeyThatIsDown` in `internal/orders`, and
`TestANewcomerGetsBlobsBeforeItHasThousandsOfTakedowns` in `internal/node`.

**Cost.** While it is briefed, a node's get takes one round trip more, and tells four partners 16 bits of the key. There is one new message.
The parts of a long takedown still need minutes to reach every node. A revocation given behind 5,000 of them took 0.7 s (simulated).
