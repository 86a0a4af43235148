# A reader could have a holder hash 128 bodies at once

**How it showed.** By reading, in an independent check of hostile members. A reader asked for one datagram of each of 128 bodies of 64 MiB, and the holder read and hashed 8 GiB (simulated).

**Cause.** A body was charged as opened in vain only when its upload had ended.

**Tried first.** To charge at the opening, with a refund for each byte sent. An honest reader at 10 Mbit/s then lost five of twelve gets of 64 MiB, since it gave a source three seconds to begin.

**Fix.** A source keeps at most 288 MiB open for one reader and class that the bytes sent have yet to pay for. Further bodies wait. The reader can count that too, so it needs no new message: a fetch that has had no byte does not stall while the node has so much open.
Such a fetch must not probe either. Its thousand probes were all answered once the body was open, and that second of repeats stalled it.

**Cost.** A reader of v0.3.0 that wants over four of the largest bodies from one source at once, on a slow link, turns to other sources for the rest. A reader can still have 288 MiB hashed at once.

**Tests.** `TestAReaderCannotHaveManyBodiesOpenedInVainAtOnce`, and `TestAnHonestReaderGetsManyOfTheLargestBodiesAtOnce` for the other side.
