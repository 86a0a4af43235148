# A reader whose credential had lapsed was not always told (partly mended, still open)

**Who found it.** `TestALapseShutsAReaderOutWhateverTheClocksSay`, on a loaded machine. It then failed 8 of 118 runs under the race detector. Its rate at v0.3.1 was not measured.

The reader was shut out as it should be, but for two minutes its status named no trouble. In four failures that were looked into it had no successor and had been refused 967 to 2,421 times, yet gossip had come within the last two seconds. The status took that gossip for proof that somebody still listened.

It had answered about 90 handshakes, so the gossip is believed to ride in the hellos of members that go on calling it. Why they do was not traced.

**The fix.** A member of the ring that is refused, and has no successor, now says `refused` whatever it hears.

**What is left.** With that, one of the first 87 runs failed. That reader had three successors, presumably the three other readers, whose hellos kept them on its ring. The full mend is to find why they go on calling it.
