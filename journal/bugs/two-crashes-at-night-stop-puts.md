# Two crashes at night stop all puts and 404s (open)

**How it showed.** In an independent test on real processes, three labs stayed on beside nine laptops, and two of the three died. No put of 32 was taken. Gets worked. The last release bore that.

**Cause.** It is the price of [keeping the votes from laptops at closing time](closing-labs-hand-their-votes-to-laptops.md): three labs that stay are then the only keepers.

**A fix** could draft laptops unless five labs stay on. But with three or four, laptops that go home would again stop puts, which takes no fault at all. It was not tried. That four fail too, and five do not, is reckoned from the quorum.

**Test.** `TestLaptopsStandInForTwoLabsThatDieAtNight`, marked.
