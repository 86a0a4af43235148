# A student's and a lecturer's day: each promise, run

An independent pass over finding, following, the public port, course material, a lecturer's commands and S3. All is measured on real processes unless it says simulated.

| Command | Commit | Result |
|---|---|---|
| `go test -artifacts ./internal/gateway/ui` | 2496a628 | Both stories pass, with the keyboard and axe-core, and so do 200 visitors at once. We looked at every view at 360 pixels (on b00934b3), and at some wide and dark ones. |
| `BenchmarkOnRealNodes` in `course/catalogue` | fb4abc57 | Among 100,000 courses, 19 ms (worst 80). A newcomer waits 1.39 s (worst 1.77), and [with doubled round trips](../decisions/stubs-on-the-cards.md) 1.74 s (worst 1.95). |
| The same | aee0f6fe | 12 ms (worst 79). A newcomer waits 1.16 s (worst 1.22), and with doubled round trips 1.47 s (worst 1.61). The descriptions were shorter, about 140 characters against 200, so this shows no gain. |
| `publish`, and then `search` at another node | a343f126 | Found at once, three times of three. |
| `driftwood-sim trial searches --nodes 6000 --always-on 10 --seed 72` | fb4abc57 | Simulated: at most 2,107 B/s while all search. **Before any search, the cold start takes 11,114 and the churn after it 5,094.** |
| The same, with `--seed 74` | c5b17c83 | Simulated: at most 1,970 B/s while all search, and 1,887 in the churn. **The cold start takes 18,197.** |
| `go test ./cmd/driftwood -run Follow` | 2496a628 | A followed course plays alone, after a restart, and in the middle of an update. A lab serves it to its campus. |
| `go test ./internal/gateway/{s3,public}` | 2496a628 | rclone and boto3 list and read. By hand, five changing methods on 48 addresses of the public port all got 403. |
| The 19 outside cases of everyday use | 2496a628 | 18 pass as they stand, and `page-features-blocked.sh` in [its copy](../decisions/an-origin-for-each-course.md). |

That copy also lets its browser resolve `*.localhost`, which the script itself forbids. Chromium 156 and Firefox 153 need no setting: with no DNS at all, an allowed page had its own origin, `fetch`, storage, workers and dialogs, and could not call the API. Safari was not run.

## 10 files and 100,000

In seconds, at a343f126: four labs with disks in memory, on a busy machine. [The page](the-page.md) and [rendering](../decisions/what-a-browser-is-shown.md) were timed earlier.

| Files | Dry run | Publish | Again, one changed | Follow | Its update | `ls -r` | Fetch | Zip | S3 listing | `check` | A reader's `check` | Revert | Withdraw |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 10 | 0.03 | 0.10 | 0.06 | 0.15 | 0.15 | 0.05 | 0.09 | 0.03 | 0.33 | 0.05 | 0.07 | 0.05 | 0.06 |
| 10,000 | 0.10 | 3.4 | 0.65 | 1.1 | 0.36 | 0.14 | 2.2 | 0.20 | 0.75 | 0.72 | 2.4 | 0.05 | 0.05 |
| 100,000 | 0.48 | 32 | 17 | 11 | 3.7 | 0.91 | 22 | 3.1 | 5.5 | 15 | 49 | 0.21 | 0.14 |

The machine was busier for the last row, where three columns grew twenty times or more. Repeated back to back, those took 13 to 17 times as long for ten times the files, and 10 to 13 times the processor.

At 169f779c, with four labs, a reader and the commands all on four cores of their own. Files had 0.2 to 2 KB, and the fetched copy and the zip were checked.

| Files | Dry run | Publish | Again, one changed | Follow | Its update | `ls -r` | Fetch | Zip | S3 listing | `check` | Revert | Withdraw |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 10 | 0.03 | 0.10 | 0.08 | 0.15 | 0.15 | 0.04 | 0.05 | 0.02 | 0.12 | 0.04 | 0.05 | 0.05 |
| 10,000 | 0.14 | 5.7 | 1.1 | 1.5 | 0.45 | 0.10 | 1.8 | 0.25 | 0.19 | 0.96 | 0.05 | 0.05 |
| 100,000 | 0.63 | 63 | 17 | 13 | 4.1 | 0.55 | 18 | 2.7 | 1.5 | 15 | 0.06 | 0.07 |

Ten times the files take at most eleven times as long, but for the two columns that have every copy checked, which take 15 times. [That was a quota,](../decisions/checking-a-large-course.md) and is mended.

## Found by hand, and mended

- `Tides-101` was found by a search, but refused by every other command and address.
- A link was not recognised with a full stop or a bracket after it, or inside a mail filter's own. `fetch` named its file after the link's raw end.
- Captions named `x.en_US.vtt` or `x.transcript.vtt` were not offered.
- Markdown lost its lines if they ended in CR alone, showed front matter that had trailing spaces, and gave "Küste" the anchor `kste`.
- The page offered a link to 127.0.0.1 with no word of where it opens, and did not say when a course gets only the sandbox.

The ignore file and a list of ids gave the same result however they were saved.

A second pass, before v0.3.0, found three more. A lecturer's list of courses did not show an assistant's edition. An argument that was not in UTF-8 was silently changed, so `fetch -o` wrote to another name. And errors of `course` pointed to a help command that no shell would run.

## The README's first command

`go run ./cmd/driftwood dev` worked from a fresh clone of 9a83c239, with empty Go caches and nothing beside it, and so did the README's examples against it. Its tour [paused for 46 s](../bugs/dev-killed-too-soon.md), which is mended: it now ends after 21 s (three runs).
