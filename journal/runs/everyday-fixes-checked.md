# The fixes to publishing, fetching, orders, names and upgrades, checked independently

An independent check used each fix as a user would, on three to five real nodes on loopback, and read the tests that the fixes had changed. All is measured, in one run each.

## Found and fixed

| What happened | Fix | Test |
|---|---|---|
| Two files, fetched by key into a course's copy, removed the whole course. A test set removed the training set beside it. | [Half of the earlier tree must live on](../decisions/fetch-keeps-receipts.md) | `TestAFewFilesThatAreLaidOverACourseRemoveNoneOfIt`, `TestDatasetsThatShareOnlyTheirPaperworkBothStay` |
| Old files stayed in silence under another login, or when only a subfolder was fetched again | They are named | `TestWhatStaysForWantOfAReceiptIsNamed` |
| With no `$HOME`, `fetch` kept no receipts, and a node's data followed the current folder | The account's home | `TestWithoutHOMETheDefaultFoldersDoNotFollowTheCurrentOne` |
| `publish course/week-1` sent what the course's ignore file lists | Ignore files above the folder count | `TestAPartOfACourseLeavesOutWhatTheWholeWould` |
| Notepad's `.driftwoodignore.txt` was skipped as hidden, and what it listed was sent | It is an error | `TestAnIgnoreFileThatAnEditorHasMisnamedStopsThePublication` |
| `publish <(false) --name` emptied a course unasked | Emptiness is judged after the reading | `TestALecturerLooksBeforePublishingAndAReaderKeepsUp` |
| `rclone cat`, `ls` and `md5sum` of a file by name printed nothing, with exit 0 | [The next listing has the file](../decisions/downloads-by-name.md) | `TestRclonePrintsOneFileByItsPlainPath` |
| After an import, a blob that had been taken down could be put again | `import` prints those keys for the operator | `TestFoldersOfFormat1AreImportedWithEveryBlob` |

Also, another user's paused node was reported as a final refusal, and `doctor` failed on a token with a CR. Both are mended.

## What held

- **Upgrades.** Five killed nodes of each of be7d431, 7103b56 and cf50dd8 served 200 of 200 gets before the vouch, after it, and after another kill. Names and takedowns were kept. v0.2.0's 65 blobs were imported, and its folders were not changed.
- **LFS.** A clone straight after a holder was killed took 2.9 s, against 0.6 s before, and was whole.
- **Lookups.** With the owner paused for 0.5 to 3 s, each of 12 named it or said 503.
- **Tokens.** Spent ones stayed dead after restores by `tar`, `cp -a` and `mv`, with no reboot and the server stopped.
- **Takedowns.** Thirty keys were served after every disk was restored, until the authority's next command, and were then gone at every node.
- **Names.** In ten races of four publishers, one won each time. `wget -c`, `-N`, `curl -C -` and `-z` gave one edition or failed. No script ran unasked in HTML, XHTML or SVG.

## Still so

- By key, `fetch` guesses. Two works that share most of their files and bytes are taken for one. A copy with neither receipt nor dates (`cp -r`) keeps old files in silence.
- rclone with no vendor: `--files-from` and `--include` with a course's own paths copy nothing, a second `copy` leaves both editions, and by key an old file of the same size stays. Each exits with 0.
- A file that has ever changed cannot be resumed by name, even if the download began in the newest edition.
- A snapshot of the authority's file system, mounted with no reboot, revived a spent token.
- A page that is opened by a direct link does not say why its scripts do not run.

## The tests

With each fix disabled, a test of it failed. The migration and the takedown lists were not tried in that way.

| Commit | Verdict on the tests that it changed |
|---|---|
| cb37bfc | The liar's reports and their pace changed. The limits did not, and it must still be believed first. As strict. |
| f00f970, dc27e19 | No assertion changed. Restarts no longer rebind the API's port, unless a test asks for one. |
| a01ca80, 5e8d85d, f0880a1, c093954, d641f31, 2991436, b55f9ea | As strict or stricter, for the new behaviour. |
| 85c37e4 | It judges the answer where it judged the query, and fails without the fix. |
| 65ebdda | Weaker by design: a body may be cut short, if the client sees that. It is a stated limit. |
| e90f8ba | The test that 3,000 separate takedowns spread in seconds is gone, as a stated limit. That none is served meanwhile was tested. That all arrive now is too: in 12.5 minutes, simulated. A list's bytes left the bound on upkeep for one of their own. |
| 49c6de5 | Weaker where the promise is: another machine now gets 503 in an outage, and an emptied one needs the full name in a gap. `TestAClockFarAheadMisordersNoEditions` became three cases with a write-off. The race for a title is stricter. |
| b9abdae | Weaker in two places. The test of rclone with no vendor went by key, and now goes by name. The acceptance test's `rclone check` needs the vendor. |
| 70ac36a | Tests that the journal's list of bugs cites need no longer exist. |

The rule that no type in `storage` has over 32 methods is gone, and nothing replaces it.
