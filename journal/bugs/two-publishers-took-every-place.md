# Two publishers took all of a keeper's places for puts

**How it showed.** Two publishers each kept 48 requests to store open at every keeper, and sent nothing. All 32 honest puts were refused. Found by an independent check with hostile members.

**Cause.** A keeper takes 64 puts at once, and 48 from one sender, and kept none for a newcomer.

**Fix.** Beyond 64, up to 128, it takes those of a sender that has under an even share. Under the same attack all 32 were taken (measured once). No log names the two.

**Cost.** Under a flood from a few senders a keeper may write up to twice as many bodies at once. No format or message changes.

**Test.** `TestTwoPublishersCannotTakeAllOfAKeepersPlaces` in `internal/storage` fails without the fix.
