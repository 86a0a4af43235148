# A player that stayed open replayed a replaced lecture

**Found by** an independent test, with GStreamer's own library on real processes. It was never released: v0.3.1 gives the newest.

**How it showed.** One `playbin` played a lecture by name, was stopped, and opened it again after a new edition. It played the old one. Once that was withdrawn it played nothing, and would have for a day.

**Cause.** The cookie that [holds seeks to an edition](gstreamer-could-not-play-a-replaced-lecture.md) was taken to end with the play. GStreamer keeps it even when the pipeline is set to `NULL`.

**Fix.** A request with no range gets the newest edition, and a new cookie.

**Price.** GStreamer's seek to byte 0 is the very same request. If an edition comes out during the play, such a seek begins the new file, and later seeks follow it. That is also what v0.3.1 did.

**Test.** `TestAPlayerThatOpensALectureAgainGetsTheNewest`.
