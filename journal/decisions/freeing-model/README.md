# A model of freeing by proof

It checks [the rule](../freeing-by-proof.md) by a search of every order of events for one blob. It shares no code with the node.

    go run . -only 'late wants'    # the hand-off of wants: about 15 minutes on two cores, and 4 GB for each
    go run . -only today           # the losses of ff820281

[`results.txt`](results.txt) has a full run, with the shortest way to each harm. One check, `late wants` with a revert and a keeper's disk, ends unfinished at 50 million states, so a full run exits 1.

Four holders store, repair, trim and free, and their disks are emptied or restored. Keepers 0, 1 and 2 hand over to 1, 2 and 3, and two are a quorum. Each sync, ballot and confirmation is a step that may never come.

1. Freeing never takes the last copy while a want is *owed*: acknowledged, and not released for a whole wait.
2. No proof completes that began while a want was owed.
3. No conclusive get calls a blob freed that has been put since.
4. Disks that fail one at a time lose no blob within its wait.
5. Some order of events frees the last copy, unless the record is an old one.

`holds` must be safe. `today` is the rule of ff820281, `drop` lacks the safeguard that it names, and `limit` is a wrong answer that is still to be mended.

The checks of `late wants` have one holder, and owe a want from the moment it is recorded. So they check 2, 3 and 5, and leave 1 to the rest. With four holders the simplest of them had not ended at 7 GB.

It assumes that a proof ends before three holders' disks have failed, that a list opens in one step, and that requests come one at a time. It has two lists only, and no digests, margins, vouches, quotas or hostile keepers.
