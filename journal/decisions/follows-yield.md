# A follow gives way to whoever waits, and may keep part of a course

**The problem.** At 10 Mbit/s a read of 2 MB took 1.7 s alone and 10 to 16 s beside a follow, and one in eight got 503 (an independent test). A follow keeps 16 MiB of ordinary gets under way, and the transport serves the oldest first.

| Option | Verdict |
|---|---|
| A smaller window for follows | One part of 2 MB is 16 s at 1 Mbit/s, and a small window starves a fast link. Not built. |
| A lower class in the transport | The best use of the link. But the get's deadline, its home's pace and its hedge all take a transfer that stands still for a failure, and each would need the exception. Not built. |
| **Call the follow's gets off, and begin them again** | Chosen. It needs nothing of storage or the transport. |

A client's get counts once it has waited 100 ms, so a cached file disturbs nothing, and until 500 ms after its end. A body that was called off keeps its blocks for three seconds, and the campus's home keeps all of it.
So a long wait wastes at most the one part that was moving. A lab whose clients never pause gives its follows one second in ten.

The same test's four reads now take 2.0, 1.7, 1.7 and 1.7 s (measured once, on real nodes). The repository's benchmark gave 1.65 s alone, and 1.77 s beside a follow.

A `fetch` is a client too. It goes before follows, and still shares the link with a lecture as an equal.

## Part of a course

The paths belong to the followed edition, so to change them is an update like any other: what is kept stays until the rest is here, and a power cut forgets neither.
A path only ever adds. `follow NAME/PATH` leaves a course that is followed whole as it is, since narrowing it would delete files that the student may be counting on.

If an edition lacks a path, the course could stall and keep the old one. But one renamed folder would then stop the updates of all the others. So it goes on, and names the path as absent.
A pasted link still stands for its whole course, as in v0.3.1.
