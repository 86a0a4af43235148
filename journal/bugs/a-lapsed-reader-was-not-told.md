# A reader whose credential had lapsed was not always told

**Who found it.** `TestALapseShutsAReaderOutWhateverTheClocksSay`, on a loaded machine. It then failed 8 of 118 runs under the race detector. Its rate at v0.3.1 was not measured.

The reader was shut out as it should be, but for two minutes its status named no trouble. In four failures that were looked into it had no successor and had been refused 967 to 2,421 times, yet gossip had come within the last two seconds. The status took that gossip for proof that somebody still listened.

**A first fix.** A member of the ring that is refused, and has no successor, says `refused` whatever it hears. With that, one of the first 87 runs failed. That reader had three successors.

**The cause.** The reader had to guess from refusals, since the order that shut it out could not reach it: whoever had it spoke to it no more. Any hello, or any welcome by one who lacked the order, spoiled the guess.
[Ending a door key](../decisions/door-keys.md) showed that plainly, since its readers then welcome each other.

**The fix.** A node that obeys a lapse, or an order about keys, first sends it to six of the members that it cuts off, and those pass it on likewise. A node that has such an order about itself says so, whatever it hears.
One that was asleep still goes by refusals.

**Tests.** That one, which passed 210 runs of 210 on two busy cores without the race detector, and the end of `TestANodeThatSleptThroughTwoReplacementsRejoins`, which failed without the notice.
