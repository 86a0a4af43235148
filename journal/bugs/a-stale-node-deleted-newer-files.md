# Through a stale node, `fetch` and rclone deleted a newer edition's files

**How it showed.** A copy of edition 2 was updated through a node that was cut off and knew only edition 1. A week's files were deleted and the syllabus went back, with exit 0, by `fetch`, WebDAV and S3. Found by a review, and by an independent test of the connectors.

**Cause.** The doubt travelled beside the answer, in a header or a warning, and nothing that deletes looked at it.

**Fix.** `Found.CheckListable` refuses `PROPFIND` and the first page of `ListObjects` by name while the edition is in doubt. `fetch` then fails rather than replace or remove anything.
A gap may last for ever, so there listings work, and so does `fetch` unless this user has already fetched a higher number. Refusing only empty S3 pages would not do, since a sync of the whole bucket also deletes.

**Cost.** Offline, a followed course cannot be mounted or listed by name, and `fetch` cannot bring an older copy up to it. `GetObject` by name still serves the edition in reach, [except to rclone](rclone-synced-from-an-edition-in-doubt.md), which can [go back in a gap](rclone-goes-back-in-a-gap.md).

**Test.** `TestAnEditionInDoubtIsNotListedForProgramsThatSync`, `TestAnEditionThatMayBeStaleOnlyAdds`. `TestWhatIsServedWithoutAQuorumSaysSo` had demanded the listing, and now demands the 503.
