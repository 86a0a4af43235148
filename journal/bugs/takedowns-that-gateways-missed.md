# Takedowns that the gateways missed

**How it showed.** A folder that had been read was served for a minute after its takedown. `/v1/files` and `PROPFIND` described a file that was down, for good.
And `fetch` stopped at a folder that was down, and left out all that came after it. Found by independent checks of the clients and of the operator's commands.

**Cause.** Remembered manifests were used without a look at the takedowns, and a file's description comes from its folder alone. Only files were passed over in a walk.

**Fix.** A remembered manifest is checked at each use, and so is whatever is described. `fetch`, `ls -r` and `--erase-parts` go round a folder that is down. The first two say so.

**Cost.** One local look-up for each folder on a path. No format or protocol changes.

**Tests.** `TestWhatWasReadBeforeItsTakedownIsGoneAtOnce` in `internal/gateway/files`, and `TestTheRestOfATreeIsFetchedAfterAFoldersTakedown` in `internal/course/fetch`.
