# A get whose holders were cut off cost too many datagrams (open on a few seeds)

Found by the trial `prices`, which allows such a get 40 datagrams. On seed 1 it took 37.8 at eae2c03a, 47.0 at 8ea8ecca, 50.9 at deeedfa4 and 34.1 at c37befe8. All figures are simulated, with 70 nodes. No answer was wrong.

We first took this for a regression. It was mostly the deal: over nine seeds the mean was 37 at eae2c03a and 40 after deeedfa4, and single seeds lay between 11 and 67.

**Causes.** A trace of every datagram showed three kinds of waste.

| Waste | Fix | Test |
|---|---|---|
| A holder that is thought gone is to be asked twice. The early repeat for a lost datagram made that three times. | Such a peer gets no early repeat. | `TestAPeerThatIsThoughtGoneIsAskedOnlyTwice` |
| A home made its whole search again for each reader, however lately that had failed. | For 2 s it says at once that it has missed, unless a crowd had waited. The reader still asks the holders itself. | `TestAHomeDoesNotRepeatASearchThatHasJustFailed` |
| A reader whose home was slow asked every keeper that ranks high, even once the holders were named. | It keeps those guesses until it leaves its home. | The trial alone |

Over seeds 1 to 12 at c37befe8 the mean fell from 40 to 33, and the seeds over 40 from six to three.

**Cost.** A copy that no record names, and that turns up just after a failed search, is found up to 2 s later. Readers that come within 2 s of a failed search, after the cut has healed, each fetch the blob for themselves.

**Three more.** Five seeds of 30 still took 40 to 49. Their gets were of only 10 to 24 keys, yet the keepers in reach were asked far more often.

| Waste | Fix |
|---|---|
| A home asked all labs and keepers again after 2 s, and so did the reader that took over from it for a crowd. | For 10 s, both ask only the holders. |
| A reader that had the key's record still asked keepers on a guess, which its home had asked. | It asks the holders whom the record names. |
| A cut-off campus drafts its laptops as keepers, and each was asked. | Of the laptops, only those among the key's eight best live keepers are. |

Over 60 seeds the mean was then 24, and the worst 35. Later changes of other protocols dealt the seeds anew, and one now takes 40.8. So `TestAGetBehindACutIsCheapOnEverySeed` is marked again.

**Their cost.** While all named holders are silent, a copy that no record names is found up to 10 s later. On a laptop that ranks low, it is found only once that laptop has had it recorded.

That test was itself right only on [one deal in nine](../runs/tests-on-other-seeds-at-51aabf68.md), and is gone. The trial `prices` is now judged by its rate, which was 2 seeds of 184, at 51 and 58 datagrams.
