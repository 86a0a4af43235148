# A followed copy outlasted its takedown

**How it showed.** Running laptops kept a file in `followed/` for 46 seconds after its takedown (measured), and by the code for up to twelve minutes. Found by an independent check of clients' records.

**Cause.** Only the follower's next round looked for takedowns. It also passed over files that had been set aside as unreadable.

**Fix.** The node tells the follower of each takedown. That deletes the files at once, set aside or not, and begins a round in the courses that had one or are fetching.

**Cost.** One lookup for each such course. Not measured.

**Test.** `TestATakedownErasesAFollowedFileAtOnce` in `internal/gateway/follows`.
