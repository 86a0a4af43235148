# Witnesses for notes

An author's signature on a note's key stops a keeper from inventing notes. It does not say *when* the note was filed, and two attacks
need only that. A thief with a revoked credential backdates an edition, and a hostile keeper passes it to the others as an old one. And
a keeper that may also publish passes on its own claim to a taken title, which no honest keeper would have taken from it directly.

| Option | Verdict |
|---|---|
| Count no edition of a revoked publisher | It ends every course of a lecturer whose laptop was stolen. |
| The revocation seals each course's last edition | It needs an index of each publisher's titles, which the thief can flood too. |
| Keepers refuse such keys from each other | A new keeper must still learn the old editions, and keepers that disagree never finish a pull. |
| Dated claims, and the earliest wins | A rogue picks its date. If witnesses date it, a claim that was held back takes the title silently, where now it gives a 409. |
| One witness | It can be the rogue. The test of the thief fails with one. |
| **Two witnesses, among the keepers of the label** | Chosen. The check that an honest keeper makes of a put travels with the record. |

The holders could have signed in their receipts, and saved a round trip. But when the nearby stores are full the holders are far away,
and know of no earlier claim. So the witnesses are asked by a poll of their own, and sign only if they have the partition's records.

A proof is about 540 bytes and six signature checks, where the author's alone was 180 and two. A blob's record is no larger. A list of 256 notes
would not have fitted a message, so a list now ends with its 32nd note.

## What is left

A rogue can have its claim witnessed while a title is free, and file it years later. Nothing that a new reader can see says which claim was
filed first, so it gets a 409 that names both, until the rogue is revoked. A node that has served the course does know, and keeps to it. The
price is that after a cut, a node that served the *second* claim keeps to that, where it used to say 409.
