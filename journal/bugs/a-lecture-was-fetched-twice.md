# A keeper fetched a lecture twice

**How it showed.** Two survivors with 2 MB/s uplinks had 16 blobs of 64 MiB to copy, which takes 268 s at best. One run took 331 s. Another still had a blob at two copies after 452 s, and had sent 26 blobs' worth to store 17 (measured).

**Cause,** by reading. The holder that runs out of blobs first stands in for the other, and asks for the very blobs that are under way. Their keeper gave the first transfer 30 s, and then began a second beside it.
That is older than [the classes of traffic](../decisions/classes-of-traffic.md), but those let a holder stand in with four copies at once, where it had three.

**Fix.** The head start is renewed for as long as the first transfer brings 2 MiB in it, and has not passed the blob's size. A false body thus holds a copy up for no longer than a slow true one would, and the holder still turns to another keeper once its call is late.

Four runs then took 330 to 360 s, and sent no more than was stored. Two to four blobs still got a fourth copy early, since the holders chose different keepers. One run of cf50dd8 took 330 s.

**Test.** `TestAKeeperFetchesNoLectureTwiceWhileItFlows`, which failed before.
