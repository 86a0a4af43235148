# A missed tag waits behind routine checks

**Open.** Storms 1003000032 (at daf5bbe4) and 1000091039 (at a4fae466) broke "no tag is lost": 150 s into the calm, a holder still lacked a tag that had been acknowledged. The judge is right. All figures are simulated.

A holder that gains a tag tells the others at once. If one is silent just then, the blob joins the checks that are owed to it, and those are routine upkeep.
After cuts they are thousands, and nothing puts a blob with a new tag first. A copy that is made from one without the tag, or by another publisher's put, may wait in the same line.

| Storm | Holders that lack the tag | Why the line was slow | The tag arrived |
|---|---|---|---|
| 1003000032 | 1 of 50 | Every node owed checks to most of fifty partners, and few had room for routine work | 322 s into the calm |
| 1000091039 | 1 of 11 | [Two labs refused each other for ever](two-labs-refuse-each-other-for-ever.md), which took all their room | Not within 17 minutes |

**Can it lose data?** Nothing was lost in either. A blob is freed only if every other holder that repair counts agrees, and those that have the tag do not.
By our reading it would take the loss of every copy that has the tag before the news has spread, and then the retirement of all the other tags. Until then such a copy is worth less than it seems.

**It is older than freeing.** The story of `TestATagThatACutHasHiddenSoonReachesEveryHolder` fails in the same way at b0df8154.

**A mend to try.** `staleness.retagged` already lists the copies that have gained a tag since two partners agreed. One of those that joins the checks could join `books.unlike` too, whose swaps are not routine, and `missed` would have to keep that table.
That would not outlast a restart, nor cover a copy that is made after the tag.

## Fifty copies of a blob

Storm 1003000032 had three minutes of overlapping one-way cuts and broken paths among 51 labs of one campus. About half of its blobs ended with forty copies or more.
By our reading, each holder makes a third copy when it finds under three in its own reach, and that reach changed every few seconds. A new holder is told of only a few others, and does the same.

That is not new either. With 100 blobs, and 45 such faults in three minutes, two seeds left a mean of 43 and 34 copies at b0df8154, and of 32 and 44 at 761681c7. After 200 s of calm each mean had fallen by two or three.
It costs room and upkeep, and nothing but the stores' room is known to bound it. It has no test of its own.
