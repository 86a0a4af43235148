# Records at the edge of a holder's view were never brought (mended)

**How it showed.** A new story gave one of 100 labs 200 records from all round the ring, rebooted every lab, and vouched. On two seeds of three the records of one whole block, 12 and 13 of them, never reached a keeper (simulated).
Had that block's keepers been restored, they would have denied those keys although a lab that had recorded them was running. No release had this.

**The cause.** A keeper pulls what is brought to it, and a node lists its keys only to its fellows. Beyond its view it takes anybody for a fellow who is nearer to the partition than itself.
But a block's list begins at the block's middle. So where a block began inside the view and its list lay outside, the holder refused every keeper of it, and gave up after twelve tries.

**The fix.** The rule for partitions beyond the view now covers all of which the view lacks some of the list, unless the node keeps them itself.
`TestAHolderBringsRecordsOfTheWholeRingWithFewQuestions` fails without it. Storms have at most 60 nodes, so their views had no edge.
