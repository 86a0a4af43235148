# Two ways round a reader's share

**How it showed.** By reading, in an independent check of hostile members. On a simulated clock a reader then drew 41 MB of replies in two seconds, where its share is 8 MB, and had 4,096 calls at work, where the bound is 2,048.

**Cause.** Only the replies that left while the request was being handled were charged, and not those that waited for a sync or a lookup.
And a caller could say that it had the reply before there was one. The call was then forgotten, while its work went on.

**Fix.** The endpoint reports a later reply to the mux, which charges it in the same way. A call is forgotten on its caller's word only once it has been answered.

**Tests.** `TestAReaderCannotFillTheUplinkWithRepliesThatComeLater` and `TestACallerCannotFreeThePlaceOfACallThatIsAtWork`. Both failed without the fix.

**Cost.** The share of 2 MiB a second now also holds for a publisher's votes. No message or format changes.

**Left open by the same check,** each with a test that is expected to fail:

- *Keepers have no shares of the ceiling* (`TestAKeeperCannotUseUpTheCeiling`), and *publishers none of the stores* (`TestOnePublisherCannotFillTheStores`).

A reader could also [have 128 bodies opened at once](a-reader-had-128-bodies-opened.md), which is fixed.
