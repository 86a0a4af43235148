# Doubts that no lost disk explains

Three ways in which absent keys got 503 for good, in a fleet that had lost at most one machine. All figures are simulated, unless they say otherwise.

## Keepers that all lie close together

In storm 12388 the 16 lab machines happened to lie on 37% of the ring. A view takes a gap that random ids would leave less than once in 100,000 times
for a stretch that it does not know. So nobody led the other 63%, no voter there was on its own list, and no census was ever complete. No leader was in doubt.

| Option | Outcome |
|---|---|
| Ask for longer odds from the start | Not tried. Every view that is still filling would claim the whole ring more often. |
| Believe any gap that lasts | Not tried. In a large fleet, a view that is slow to fill would then lead everything. |
| Believe it after ten rounds, unless the odds are under one in 10^12 | Kept. |

## Two followers that are each refused for the other's sake

A leader whose history is sound refuses a configuration that nobody confirms, and with it the teller's whole report. That costs nothing, since "sound"
means that the others could retire everything without the teller. But in storms 16434 and 10575 two and three honest followers had each made a proposal behind a cut.
The leader weighed each as if the others were there to help, refused them all, and so could neither retire a list nor propose a newer one.

It now counts no follower that it finds silent, which includes those that it has refused. One rogue gains nothing, for the teller never counted.
To take the hand-offs and leave out the proposal is not safe: a hand-off is how a reader is bound to hear of it.

## Disks that fill one after another

With every disk full and one machine dead, absent keys still got 503 after the space was freed, in about one run of 28 on real processes.
I first suspected the journal's recovery. The journals of a failed run showed otherwise. Disks fail one by one, as each log needs a new block, and the leaders had
dutifully shrunk eight members to the four that could still write. One of those then died, and another restarted. A list of three or four cannot be retired after that.

| Option | Outcome |
|---|---|
| As it was | 34 of 200 simulated runs stayed in doubt. |
| Never shrink under five | Not tried. Where the others are truly dead, the next restart would need a write-off. |
| Do not shrink under five while the view has more keepers. While several keepers are failing, none resigns unless five are well | Kept: 0 of 600. The story fails without either half. |

598 of those were back within 14 s, one in 16 s and one in 62 s: a leader calls a follower that has long been silent only once a minute.

On real processes, with the same seed, 3 of 23 runs failed before, each with such a list in its journals. After the change 28 of 28 passed.

## A drained machine that counted as a third dead one

To save a round, a leader does not tell the members that a list is retired if only one or two have left it. In storm 18521 the one that had left was drained and destroyed.
Its hand-off was known on the leader's campus alone. That campus was then cut off and two machines died, which a margin of 3 must bear, and the old list waited for nine.
The last members to reply are usually told by the way, but not when the leader has the same list for other partitions too.

A report now says whether its sender drains, and the leader holds one more round when it lets such a follower go, wherever the margin is 3.
Smaller lists are told anyway or promise less. The same gap remains for a member that has died,
until the next round a minute later. Three deaths within that minute are more than the margin is meant for.

An independent check of the operator's commands found that lists of eleven or more with a smaller margin were not told either. Of labs 7, 4 and 1, one was drained, and the first campus was lost five seconds later.
Half of all absent keys got 503, and the write-off named the drained machine and left a gap. The round is now held at any margin, which costs one call to each follower after a drain.
`TestADrainedMachineIsNotMissedWhenACampusIsLost` fails without that.

## A proof just after a write-off, once more

[A write-off does without a few disks that are proved old after it](restarts.md), unless they are a quorum together with one campus's heirs. In storm 100269 they were:
eleven heirs on one of two campuses, and a twelfth machine there that was proved old a second after the order. To go on could be a false 404 that no order excuses, so the rule must wait.

| Option | Outcome |
|---|---|
| Name the heirs too | Not tried. The operator would sign that running machines are gone, and their copies would count as lost. |
| An heir in doubt greets every keeper | Not tried again. Two such attempts had failed, and in a large fleet it would break the limit on upkeep. |
| The command looks again after five seconds | Kept. That storm then passes. The command takes five seconds longer, and also names a machine that goes missing meanwhile. |

The storms' operator does the same within the same 75 s, but only for disks that were proved old meanwhile. That allows an order which the judge did not allow before.
