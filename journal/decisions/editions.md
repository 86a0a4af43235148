# Names that tell the truth

An independent check broke the [first design](courses.md#names-without-consensus) four ways, on real processes. With one campus of
three off, 30 of 30 names did not open. An acknowledged correction was rolled back when written-off machines returned. One lost record
killed a name. And 9 KB of made-up keys did the same. All four came from one rule: *a listing has every note of a label, read, or fails.*
[docs/courses.md](../../docs/design/courses.md) says what replaced it.

## What a key says

| Against a flood | Verdict |
|---|---|
| Page through everything | The reader pays for each junk note, for good. |
| A quota for each putter, at each keeper | It needs state that a restart or a new keeper lacks. |
| A key that readers can compute, with a signed body | No listing at all, but every disk and transfer would have to check signatures. |
| **The author and a serial in the key, and keepers take it only from that author** | Chosen. One stateless check, and a flood costs one page. |

The serial did more than we had meant it to. The newest edition is listed first, so the pages of 16 editions and the bisection over them
went. A lost record still shows its number, so a reader knows that it is behind, and a publisher what to count on from. A node that has
served the newest record reads nothing. The price is a hash of 80 bits in a note's key, where it had 128. Editions are signed, so a
second preimage would spoil a copy and forge nothing.

A second claim to a title used to make it ambiguous at will. Timestamps cannot say who was first, since a rogue picks its own, but
keepers know: they refuse a second author. That fails only where they have not heard of the first.

## Numbers

| So that a correction outranks editions that are out of sight | Verdict |
|---|---|
| Refuse to publish in doubt | No publishing while a campus is off, and after a write-off there is no doubt to see. |
| The publisher's node remembers its last number | Not on another machine, or an older disk. Kept, since it needs no clock. |
| Order by time, always | Every wrong clock then matters, and the number shown can still go back. |
| A million for each write-off | No clock, but nothing for an outage that is not written off. |
| **Count by ones, and in doubt jump to Unix seconds** | Chosen. |

It is ugly that a course goes from edition 3 to edition 1799135347, and that once any machine has been written off, a new course starts
there: from an empty disk, a new course and one whose records were written off look the same. Storage does not say which keys a
write-off touched. If it did, only those would need to jump.

## Revocation

A thief chooses the date of what it signs, so comparing dates stops only a careless one. What stops the others is that a note must
come from its author, over a link that refuses the revoked. That left a thief with a hostile keeper to help it:
see [witnesses.md](witnesses.md).

## Forged keys

Keepers at first copied keys from each other without proof, so one hostile keeper could invent a claim, or 32 editions that nobody
could read. A note's key now travels with its author's signature: see [rogues.md](rogues.md).

## Mending

Putting every part again would be sound, and would send 2 GB to the node for an unchanged lecture. So `publish` asks where each part of
the earlier edition is, and puts those with under three holders. Measured on 30 real nodes and the first storage, with 16 of 200 files lost: 48 kB sent of
400, of which 16 kB is the folder's manifest, in 0.3 s.

At first it put them at once, and the acceptance test, which kills two of seven nodes, failed: a 1% edit of a tree sent 8.7%. Those
parts were seconds from being repaired by the network. So a part that has any copy is now given 15 seconds, counted once for the whole
publication. The test's limits did not change.
