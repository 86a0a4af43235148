# Two ways round a reader's share

**How it showed.** By reading, in an independent check of hostile members. On a simulated clock a reader then drew 41 MB of replies in two seconds, where its share is 8 MB, and had 4,096 calls at work, where the bound is 2,048.

**Cause.** Only the replies that left while the request was being handled were charged, and not those that waited for a sync or a lookup.
And a caller could say that it had the reply before there was one. The call was then forgotten, while its work went on.

**Fix.** The endpoint reports a later reply to the mux, which charges it in the same way. A call is forgotten on its caller's word only once it has been answered.

**Tests.** `TestAReaderCannotFillTheUplinkWithRepliesThatComeLater` and `TestACallerCannotFreeThePlaceOfACallThatIsAtWork`. Both failed without the fix.

**Cost.** The share of 2 MiB a second now also holds for a publisher's votes. No message or format changes.

**Left open by the same check,** each with a test that is expected to fail:

- *Bodies are charged as opened in vain only when their uploads end,* so a reader can have 128 opened at once, and pays afterwards (`TestAReaderCannotHaveManyBodiesOpenedInVainAtOnce`).
  To charge at the opening, with a refund for each byte sent, was built and taken back. It passed that test, but an honest reader at 10 Mbit/s lost five of twelve gets of 64 MiB (simulated), since a client waits under three seconds for a body to begin.
  `TestAnHonestReaderGetsManyOfTheLargestBodiesAtOnce` guards that. Both readers begin alike, so a fix needs a message that tells a reader to wait for its turn, or a quota.
- *Keepers have no shares of the ceiling* (`TestAKeeperCannotUseUpTheCeiling`), and *publishers none of the stores* (`TestOnePublisherCannotFillTheStores`).
