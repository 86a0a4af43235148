# A link that drops its excess was sent many times what it carried

**How it showed.** Behind a policer of 1 Mbit/s, labs sent 5 to 17 times the bytes of a file.

**The cause.** Loss without a queue was taken for a radio's, however much there was.

**The fix.** Over 27% of loss counts as an overflow, queue or no queue, and [the window](../decisions/shared-uplinks.md) comes down to the rate that arrives.

**The test.** `TestALinkThatDropsItsExcessIsNotFlooded`.
