# A restarted process goes on as the same run

## The problem

A keeper that has rebooted now has no vote until the others take it in, or the operator vouches. If every new process counted so, an upgrade or a crash of
all nodes would stop puts until a person came. A process whose machine stayed up can know better, if it can prove that its log has all that was ever synced.

## The options

| Proof | Verdict |
|---|---|
| None: every start is a reboot | Safe, but a bad release that crashes every node needs the authority's key. |
| A mark of a clean stop, on the disk | A kill leaves none, and a backup of a stopped node has one. |
| The boot's id, in the log | It is fooled by a data folder that is put back under a running machine, which is how most restores of one service go. |
| The log's length or hash, in memory | A compaction changes both, and a kill can fall between the swap of the files and the note. |
| The count of synced records, in memory | Two logs that went on from one copy can have the same count. |
| **That count, and a random number of the writing process** | Chosen. |

Only the last was built. The others were rejected by reasoning.

The decision is pure (`keyindex/run.go`), so the simulator runs the real one. The host (`host/runnote`) only keeps 20 bytes, and makes sure that they are of this boot and are no copy.

## What each part gains by itself

Each was taken out in turn, and `keyindex`'s tests then fail.

| Part | Without it |
|---|---|
| The count | A data folder that is put back passes for a restart. |
| The writer's number | So does a longer log from another fork, or one that a process without the run folder has used. |
| The number of the writer before | A kill between a process's first sync and its note counts as a reboot. |
| The check for damage | A log with a hole keeps its votes. |
| The note moves to the new writer at its first sync | A sibling fork passes, by the number before. The first tests missed this, among them 200 random sequences of 60 steps, so it has a scripted case. |

A restart names itself in the log only ahead of its first record. So a keeper with a full disk still votes in reads after a restart.

A note takes 2.3 µs to write (measured, on a busy machine), once for each sync that covers new records. So it is written under the node's lock, and needs no queue.

The checksum covers the boot's id and the file's device, number and time of birth. The prototype had only the number, which a file system may hand to the copy as soon as the original is deleted.
A copy that is written over the very same file, in the same boot, together with the matching data folder, is still believed. The manual says to leave the folder out of backups.

The prototype kept the last obeyed write-off in the note. It is in the log instead, or every reboot would obey that order again.

## The default folder

Linux has `/run` and `$XDG_RUNTIME_DIR`. A login with neither gets `/dev/shm/driftwood-UID`, where another account could come first, so a folder or a note that is another's is refused. That costs a reboot and no more.
macOS has no folder in memory, but its boot has a random id, so the user's `$TMPDIR` will do. Windows counts its boots, but a restore puts that back, so there [a volatile registry key](../bugs/faults-on-windows-and-macos.md) names the boot.
The code for those two is compiled, and has never been run.

## What went with the witnesses

37967f7 took out 2,117 lines and added 491, with the note's logic. Without tests that is 1,205 and 271.

Holders learnt of each other's restarts from the stamps. Each storage message now opens with a random number of its process: 5 bytes, where the budget allowed 50 for stamps.
It is the process's number and not the run's, since the note says nothing of the copies, and a deputy must see a leader's crash loop.

The hasty taps at lost labs, every 2 rounds in place of 10, served only to beat the witnesses' timer, and are gone. Two things that were built for the witnesses stay, as they also
bring a node back sooner for its own user: the taps at remembered labs when no seed answers, and the second TCP call after one second. That gain was not measured.

A note that a process can neither open nor erase [was first overlooked](../bugs/a-note-that-could-not-be-erased.md).

## The operator

- **A standing vouch** is a flag of `vouch`, and is off by default, since it gives up the promise for restores. It calls no roll, so it takes no time.
  `driftwood dev` gives one at its first start. To vouch at each later start would have left some seconds in which its 503s ask for a vouch.
- **`--withdraw`** ends those that the authority's folder or the node knows, as either may have been restored.
- **`write-off` lists who is out of reach from the authority's list of members,** as well as from the roll. Three labs that are restored behind a cut know nothing of the twelve that joined later, so their roll shows nobody silent.
  The list is noisy where laptops may store, since only keepers answer a roll.
