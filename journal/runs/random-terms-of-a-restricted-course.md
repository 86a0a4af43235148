# Random terms of a restricted course

`TestAnyTermKeepsACourseToItsReaders` plays 24 seeds of 50 random steps each, against a model. The model was written from the contract and the two guides for lecturers, by an independent tester who had read the code.
It is all simulated: the real gateways and their HTTP calls, over the store in memory and on the clock of `synctest`. The test makes the calls that the commands make, and does not run the commands.

    go test ./internal/gateway/restricted -run AnyTerm -terms 400

| What | Steps |
|---|---|
| Commands, by the lecturer or the assistant | `publish` with or without `--readers` and `--sealed`, the page's upload, `course open`, `readers`, `revert`, `describe`, `share`, `unshare`, both withdrawals and the three retirements. Another command may overtake a publication. |
| The operator | Takedowns of editions, lists and records; `replace`; `revoke`; `retire` and its undoing; a quota; a write-off that leaves a gap |
| Faults | Lost editions, lists and records; new laptops; no quorum; calls of one kind, or for the newest record, that fail or take 0.7 to 9 seconds |

After each step three students read by name, and must get just what the model says. They, the assistant and every thief also try each new envelope by its key, and every new blob is searched for plaintext.
The model says of each command whether it must work, must fail or may do either, so refusing everything does not pass. It may do either only where an edition or a list is gone, a key is not known, an old record is in doubt, or a gap is new. Among the 24 seeds over 900 commands work.
A command that fails amid a fault is repeated after it, and must then work.

## What it fails on

**On ff820281, 24 seeds of 24 fail.** For that its calls were changed to those of that version's commands. Seven seeds end on a paper that somebody reads who was never meant to. The others end on a wrong answer by name (4), or a command that is wrongly refused (12) or taken (1).

Bugs that were planted, one at a time, and the seeds of 24 that failed:

| Bug | Seeds |
|---|---|
| A correction opens a sealed exam | 21 |
| New readers open a resealed exam | 2 |
| Going back to a sealed edition does not seal | 9 |
| An old envelope brings its readers back | 8 |
| A lost record is ignored | 5 |
| A withdrawal takes no twins | 10 |
| A replaced key is still encrypted to | 3 |
| The quota refuses envelopes | 7 |
| The page uploads to a restricted course | 16 |
| A lookup that failed counts as open | 8 |
| An unreachable record counts as lost | 0, and 2 of 150 |
| `unshare` keeps the assistant's key | 12 |
| No opening works | 24 |

Two more tests add one event to a short term: `TestAGapThatHidesTheNewestRecordOpensNothing` and `TestAWithdrawalTakesTheSameFilesFromEitherPublisher`. Both bugs had been found on real processes, and the tests failed on 2 seeds of 12 and 3 of 4 until they were mended.
[The first mend](../bugs/a-gap-hid-a-sealing.md) changed the model: after a write-off, one publication may need its list, and may be sealed unasked. No node can tell whether a gap hides a record. The tables above are from before that.

## What it does not play

Login names and the door, `--at`, courses of data format 7, and followed copies. Gaps after reboots, and a long term in which one paper is published twice, are left out too.

## Time

The 24 seeds take about 6 seconds on eight busy cores, and 25 under the race detector. Two runs of each seed told the same story. 400 seeds passed before those mends, and 250 after.
