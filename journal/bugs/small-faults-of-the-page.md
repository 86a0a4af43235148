# Small faults of the page, and a file that lost its name (partly open)

An independent test used the page in Chromium as a student and a lecturer would. Most faults were of three kinds.

| Kind | How it showed | Fix |
|---|---|---|
| Text was compared as it was spelled. | No captions beside a decomposed accent, or for `es-419`. No match without accents in a folder, or offline. `%41.txt` was saved as `A.txt`. | One function folds text for the page, as the catalogue does. A name that any client may misread is also sent escaped. |
| Nearly right input got a general answer. | "about tides", `tides-110`, a key with an O or a space, a bare `%`, a short name with a space | A search that finds nothing is tried again, without filler words and with a swap of digits. The page names the wrong character or path, and takes a bare `%` as it stands. |
| The page knew, and did not say. | "Looking…" for ever offline, a zip that failed in silence, captions hidden in a menu, the operator's words with nothing for a student | It says what it has after six seconds, warns at the click, shows a switch, and begins with a sentence for students. |

A double click no longer asks twice, a folder opens with its `index.html`, and notes follow the theme and may link from the course's root.
The page first redirected such links at the click, which missed pictures, and notes in a tab of their own. The node now rewrites both as it formats the text.

**A single file** that was published as a course was listed and saved as 64 digits, since only a folder holds names. It now goes into a folder, as the page has always done.
The name could have gone into the course's record and left its address alone, but every released node would then take the course for unconfirmed.

**Rejected.** Dropping any one word of a query that finds nothing: "geology of tides" would open Tides at a press of Enter. The list of fillers is English, as the page is.

**A wrong guess.** We turned the remembered captions on as the player was built. Chromium then turned on a second track of its own choice, even beside one marked `default`. They now go on once the video's length is known.

**Still open.** Nothing can check the id that a course is shared with, since members are not listed anywhere: the page now says so.

**Tests.** `ui/forgiving_test.go`, `TestASearchForgivesHowPeopleType`, `TestADownloadsNameIsNotUnescapedTwice` and `TestASingleFileKeepsItsNameInACourse`.
