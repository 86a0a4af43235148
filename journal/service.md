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
