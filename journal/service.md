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
