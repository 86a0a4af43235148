# In a rolling upgrade, an upgraded node's puts are refused (open)

Found by an independent check of repair, on real processes.

**How it showed.** Six nodes ran 146db3c, which has the same data format and link version. One was restarted into e1c70d5, and all eight puts through it got 503. Puts through the old nodes were taken.

**Cause.** 1de9491 put `Night` in the middle of `placement.Reason`, whose number goes on the wire. A put was 7 and is 8, which an older keeper drops as malformed. So it does a repair that has the bit for hurry.

**Still open.** No fix has been tried. The old numbers could stay on the wire, with the new facts in trailing fields. But ballots and lists have changed since a62d44f too, so the remedy is to raise the link's version once more, which keeps the two from hearing each other.

**Test.** `TestAnOlderKeeperCanReadTheReasonOfARequest` in `internal/storage/intake` is expected to fail.
