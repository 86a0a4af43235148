# GStreamer could not play a replaced lecture by name

**How it showed.** An MP4 with its index at the end failed with 428 once a second edition had replaced it. Found by an independent test of the clients.

**Cause.** Only a range from byte 0 was redirected to the edition. GStreamer begins with no range, and sends each seek to the first address whatever the redirect said.

**Fix.** Such a player is redirected too, and gets a cookie that leads its seeks to the same edition. The redirect alone [was not enough](../decisions/listings.md#real-clients).

**Test.** `TestAPlayerThatSeeksAtItsFirstAddressKeepsToOneEdition`.
