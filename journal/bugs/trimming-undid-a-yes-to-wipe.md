# Trimming undid a yes to wipe

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Four labs of 24 had all four copies of about ten blobs. Two had been off for some seconds, so those blobs had a fifth copy elsewhere, and `ok-to-stop --for-good` said that the four could go.
From 4 to 16 seconds later the fifth copies were deleted as surplus. The four were wiped after 20 or 30 seconds, and 2 to 5 blobs were lost in each of four runs (measured).

**Cause.** Since [any surplus is trimmed](b4-five-copies.md), a calm network deletes copies by itself, and any of five holders may be the one. The verdict counted every copy that had just been read.

**Fix.** A deletion leaves four copies, on three campuses where there are so many. So one on a machine that stays is certain only if the plan has under four holders, or lacks a campus that the blob needs. Otherwise the answer is no, as it would be once the surplus had gone.
To have the plan's machines vouch for no deletion for an hour was not built. It would end with the hour or with a restart, and any reader could stop the trimming with it.

**Cost.** Four machines that share a blob cannot be wiped together on the strength of a fifth copy, even where that would have stayed. Drain them, or ask about three at a time.

**Not covered.** A store that is over 93% full moves copies away, and may move one to a machine of the plan. A plan without `--for-good` still counts surplus copies, since it loses nothing.

**Test.** `TestNoDisksMayBeWipedOnTheStrengthOfASurplusCopy`, which also wants a yes for three of the holders. On real processes, the case got no yes for any of ten such sets of four, and so wiped nothing.
