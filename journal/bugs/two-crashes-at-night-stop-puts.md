# Two crashes at night stop all puts and 404s

**How it showed.** In an independent test on real processes, three labs stayed on beside nine laptops, and two of the three died. No put of 32 was taken. Gets worked. The last release bore that.

**Cause.** It is the price of [keeping the votes from laptops at closing time](closing-labs-hand-their-votes-to-laptops.md): three labs that stay are then the only keepers.

**Fix.** Laptops fill the keepers up to five, and no further. Five bear any two losses: two labs that die, or the two laptops that go home. Each laptop waits for a time that its id decides, and if too many come, the lowest ids stay.
To draft them all, as we first thought of, would have stopped puts whenever they leave together.

**Cost.** Two laptops store for the night. Until they have joined, some seconds after the hand-over, two crashes still stop puts, as they do where no laptop runs.

**Test.** `TestLaptopsStandInForTwoLabsThatDieAtNight`. `TestLaptopsStandInForALabThatDiesAtNight` demanded exactly three keepers before its crash, and now demands exactly five.
