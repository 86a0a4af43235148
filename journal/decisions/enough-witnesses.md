# When a node has heard enough witnesses

## The problem

A node asks its partners five questions: whether they have more orders at all, more but for takedowns, more general ones, one about a key, and one about a member.
Each had its own timers, and all took one witness after half a second ([the bug](../bugs/a-starting-node-believed-one-stale-neighbour.md)).

## The rule

`Gossip.judge` gives each question one of four standings: unanswered, looking, awaiting, answered. Three witnesses answer it at once. With fewer the node first looks for more, and then awaits whoever owes an answer:

| Who owes it | For how long |
|---|---|
| A member that speaks, or has promised orders | As long as it does, within ten seconds of the last new order |
| A member that was asked, or is only remembered or heard of | Six seconds from the first answer; 1.5 s if two witnesses on different campuses agree |
| The same, for a key or a member | 0.75 s, or two of the longest round trips of late. The node is briefed, so it has heard the slow ones |
| An address that has had a hello | Six seconds with no witness, one with any |

What a node has compared is one `stage`, in place of four flags, and all that it forgets after a sleep is one value.

## What cannot be had

A dead member and a slow one look alike until the slow one answers. So a start beside one live member is either slow or can be wrong.
We chose slow. Two machines take no puts anyway, and a node with nobody in reach waits the same six seconds, so one stale neighbour should not be worse than none.
A followed course waits for the silent only one second, as it does offline.

Three stale neighbours that answer first are still believed, and so are two on different campuses against an answer that takes over 1.5 s. They serve the file themselves meanwhile.
At first any two were. An independent test cut two labs of a campus off for some seconds, and the third served the blob from 1.6 s on: at round trips of 800 ms a far member first speaks after more than that.
To ask the same of three witnesses would slow every start on a network of one campus that remembers a dead laptop.

## What we did not take

| Option | Why not |
|---|---|
| Demand that nothing is owed, by the old `isOwed` (the review's experiment) | It counts hellos, so every dead join address costs six seconds. And a restart with kept sessions sends none, and has not asked the far members, which are only hearsay yet |
| Count on the overlay's hearsay as it is at the time | By its constants it gives a member up after two tries, before a slow one has answered. The node keeps the ids that it has once seen |
| Ask remembered members directly | Two or three more handshakes for each node of a boom. Waiting costs nothing where three answer |
| Count partners that are behind themselves, beside one witness | Labs that return together beside a stale one would be fooled at any distance. It only ends the search early, for keys and members |

**A wrong guess.** One rule was expected to shrink the package. It has 200 lines more: the five versions were short because they left the debts out, and followed courses and waiting clients each need their own patience with the silent.
