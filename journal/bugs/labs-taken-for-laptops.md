# Labs were taken for laptops after a mass restart

**How it showed.** With [`core`](../decisions/one-core.md), where every simulated node runs the orders' real gossip, `TestARestartOfEveryLabMovesUnderOnePercent` made 135 to 190 needless copies of 2,000 blobs, on four seeds of four.

**Cause.** Catching up with the orders takes about 10 KB more of each ceiling, so the first heartbeats were refused before the views had filled. A refusal tells no role, so a partner that was not in the log counted as a keeper that does not stay on.
The view soon knew better, but there was no room to ask again before repair began. A first guess, that its campus was unknown, was wrong.

**Fix.** While a partner that refused cannot be asked again, its role is taken from the view.

**Test.** `TestLabsThatRefuseTheirFirstHeartbeatAreNotTakenForLaptops` makes 154 copies without the fix.
