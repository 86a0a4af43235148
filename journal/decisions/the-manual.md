# A manual for a stranger, which a test follows

**The problem.** At b00934b3 the README and `docs/` had 42,000 words in 36 pages. Earlier cuts had shortened the sentences and kept the facts, so the text was terse and full of our own words:
"An heir hands off too, but that retires nothing." Only one page showed any output of the program. A test ran the operators' guide, and looked for one line.

## What to cut

| Option | Outcome |
|---|---|
| Compress the sentences again | That is how the text became hard to read. |
| Generate the reference from `--help` and the encoders | `--help` is already at the user's hand, and generated pages would be longer than the ones that they replace. |
| **Drop what the code states, and spell out the rest (chosen)** | About 24,500 words in 24 pages. `reference/protocol.md` fell from 5,560 words to 1,180, with the manifests folded in. |

Byte layouts, thresholds and the order of branches went. Limits, reasons and upgrade steps moved to the page of the person whom they concern.
The price: nobody can now write a second implementation from the manual alone, and the hostile members of `internal/attack` take their layouts from the encoders. The old page is in the history at b00934b3.

## How to keep the examples true

| Option | Outcome |
|---|---|
| `testscript` files beside the guides | They would be copies, and could drift from the text. Its language is also not the reader's shell. Not built. |
| One `sh -e` script made of the blocks, as before | It cannot compare each command's output, or show a command that fails. |
| **One bash that the test feeds step by step (chosen)** | It follows six pages as one story on five real nodes, in 30 s (measured), most of it waiting for the network. |

The lines that a page shows must appear in order, with ids and numbers masked. More lines may appear, so that a new line of output breaks no page.
Only the four commands that report a changing state are repeated until they match. Commands that need root or the reader's own values are only parsed, which catches a flag that has gone.
It passed five runs of five under the race detector (36 to 43 s), and eight at once on one core (75 s). A changed line of output and a misspelt flag, planted in a guide, each failed it.

## What following the guides by hand found

- `ok-to-stop` called it safe to stop one keeper of three, and did not say that puts would be refused.
- After a reboot of all, `doctor` said in one line that puts go on, while they were refused.
- A student's `doctor` ended with advice that only an operator can follow.

The upgrade from cf50dd8, a restore, a patch night, a drain, the public site and boto3 were followed once on six real nodes, and worked as written. The Debian package, the services and nginx were not followed.

## What a reading of the code found

`deadcode` found no function that is unreachable from both the programs and their tests. With imports and declarations set aside, 42 pairs of places shared five lines or their shape. One is real logic written twice:
the file lock of `course/fetch` and of `disk/vfs`, which may not import each other. The judge's own count of campuses is a copy on purpose.
Outside `disk/migrate`, old programs have left only `member.LegacyWriteOff`, which stays because a signed order cannot be rewritten. [The switches](switches.md) have an entry of their own.
