# A slow reader was taken for a slow relay

**Found by** an independent test of gets, on real processes.

**How it showed.** A campus's first get of 24 MiB, on a link of 10 Mbit/s, needs 21 s. It got 503 after 17 s, while its bytes flowed at the link's rate. If a classmate had read the blob first, it was served (measured).

**Cause.** A client is not kept waiting for a campus's full uplink. So if the home was still fetching the body when it offered it, the reader's link was taken for 100 Mbit/s, and all slowness for the home's. That stayed so after the home had the whole body.

**Fix.** The transport knows how many pieces each source has. The relay is blamed only while the reader has asked for all of those. The same gets are then served after 22 s (measured).
Going by the transfer's own rate would have kept a class waiting behind a full uplink, which `TestAClassBehindAFullUplinkIsRefusedInTimeAndServedWhenItRetries` forbids.
`TestAReaderKnowsWhetherItOrItsRelayIsTheSlowOne` checks the transport's part.

**Test.** `TestACampussFirstReaderOfALargeBlobIsServedOnASlowLink`. Without a fix the get is refused after 17 s.
