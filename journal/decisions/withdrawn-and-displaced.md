# What a name no longer leads to: withdrawn editions and displaced courses

Trials by users found two wrong answers of one kind. The program spoke only of where a name leads now, while the user's question was about where it used to. Nothing here was timed.

## A follower whose course has lost its name

A course is followed under its full name. After the operator had passed the short one to a successor, `following` still said "whole", though the name that the student types no longer opened offline.

| Option | Verdict |
|---|---|
| Move the follower to the successor | Rejected. It deletes what may be the only copy in reach. Whoever takes a freed name first need be no successor at all. |
| Follow both | Rejected. A stranger's course of any size would be downloaded unasked, and `unfollow NAME` would become ambiguous by itself. |
| Keep the state `whole`, and add a remark | Rejected. Scripts read the state. |
| **A state of its own, `displaced`, which names the successor** | Chosen. One command or click follows the new course. |

How the node learns of it mattered more. Asking for the title in every round would double what following costs the keepers of names. The orders that can move a title are on every node already, so a round asks only if the claim is taken down or the owner revoked, and at the hourly recount. Any reader's lookup tells the follower at once, for nothing.

We first meant to tell only those who had followed the short name. But the page always follows by the full one. So what counts is whether the title has led to the course at any time since it was followed.

## Withdrawn editions that must be erased

A lecturer who has leaked marks withdraws the course first. Every command then said only that it was withdrawn, while its files stayed readable by key.

| Option | Verdict |
|---|---|
| List withdrawn editions to everybody | Rejected. Their keys can be had from the notes, but a student should not be handed the withdrawn answers. |
| Have `takedown NAME/PATH` erase every version by default | Rejected. A hostile publisher can put anybody's file at that path in an edition that the operator never saw, and a takedown is for good. |
| **List them for the user of a node that may publish; have each refusal of `takedown` name the versions; erase all with `--all-editions`** | Chosen. |

`--all-editions` becomes one `KEY/PATH` for each version, so all the checks of a plain takedown apply. It does nothing unless it has read every edition. In a gap it never can, and the operator names the versions that it lists.

**Not done.** It goes by path, so a renamed file needs its other paths too. It does not report which keepers have yet to erase the file.

**Tests.** `follows/title_test.go` and `TestEveryVersionOfAFileIsErasedThoughItWasWithdrawn`.
