# A player that stayed open replayed a replaced lecture

**Found by** an independent test, with GStreamer's own library on real processes. It was never released: v0.3.1 gives the newest.

**How it showed.** One `playbin` played a lecture by name, was stopped, and opened it again after a new edition. It played the old one. Once that was withdrawn it played nothing, and would have for a day.

**Cause.** The cookie that [holds seeks to an edition](gstreamer-could-not-play-a-replaced-lecture.md) was taken to end with the play. GStreamer keeps it even when the pipeline is set to `NULL`.

**Fix.** A request with no range gets the newest edition, and a new cookie.

**Price.** One kind of seek is the very same request. If an edition comes out during the play, it begins the new file, and later seeks follow that. v0.3.1 did the same.

We recorded what GStreamer 1.22 sends, with its own library and an MP3, to see whether the two can be told apart:

| The player | Asks for | With |
|---|---|---|
| Seeks to byte 0 amid an answer | The address of its edition | No range. It gets the old edition, as it should. |
| Has read to the end, and seeks to byte 0 | The first address | No range, the cookie, on the last answer's connection |
| Has read to the end, is stopped, and opens the file again | The first address | The same headers in the same order, on the last answer's connection, also from `NULL` |

So no server can tell the last two apart, and there are three answers to give both:

| Answer | The seek | The opening |
|---|---|---|
| The old edition | Right | A lecture that was replaced, or none once it is withdrawn, for as long as the player runs. The node would serve an older edition by name than it has served, which names promise never to do. |
| A refusal, once | Ends the play | Fails, with a healthy network, after every new edition |
| **The newest** | The new lecture, from its first byte | Right |

The last breaks no promise: the answer is one edition's whole file, and its `ETag` says which. An MP4's seeks never go to byte 0, since its header lies there. A stream that has no index, such as that MP3, simply plays the new take.
mpv, VLC, ffmpeg and browsers keep to the second address. A browser's reload begins at the first, and gets the newest.

**Tests.** `TestAPlayerThatOpensALectureAgainGetsTheNewest` and `TestASeekThatLooksLikeAnOpeningBeginsTheNewestEditionWhole`.
