# Requests that waited for room filled the memory

**How it showed.** When 40 to 300 clients opened one large folder at once, their node took 460 to 640 MB, where 300 are promised. Found by an independent check of the clients.

**Cause.** A folder's entries, or a file's parts, can be counted only once they are parsed. Each request then kept its own copy while it waited for room for it.

**Fix.** A request that must wait drops the list, and loads it again when it has room. The same runs now peak at 148 to 200 MB (measured).

**Cost.** Such a request may read and parse a manifest twice.

**Test.** `TestAListThatWaitsForRoomIsNotKeptMeanwhile` in `internal/room`, which fails if the list is kept.
