# Visitors put firewalled laptops on the ring (open for two campuses, and for one member beyond a border)

**How it showed.** An independent test of [the fix for border firewalls](a-probe-from-within-the-border.md) had one laptop in five sit on another campus than its credential's. About 40 of 100 joined the ring, and 1 to 3% of lookups got 503 (measured). None was wrong.
Laptops that started while their campus was cut off joined it too.

**Cause.** "Outside" was judged by credentials, and one probe made a member.

**Fix.** A node stays a member only if members of three campuses reach it, or of all that it knows. It picks them itself, labs first, and asks each to send its own probe. It does so a round after it has joined, and later if it learns of another campus, as after a cut.
A guest must pass the same test before it joins. Silence still makes no guest. No message has changed.

**Wrong guesses.** A second probe from the node's own campus is not enough, since a visitor lets others in during its own seconds on the ring. Nor can machines that pass for labs be spared the test.

**Cost.** Three more exchanges at each start or change of address. A visitor can still be on the ring for about five seconds (calculated). A machine that one of three campuses cannot dial is now a guest.

**Tests.** `TestVisitorsPutNoLaptopBehindABorderOnTheRing` had 13 of 40 laptops on the ring, and has none (simulated). Storms from seed 100,000,000 on can have border firewalls and visitors.

**Still open.** If every campus that a node asks has a visitor within its border, those can keep each other on the ring. That is likely only where there are two campuses. The storms found it, and `TestVisitorsBetweenTwoCampusesPutNoLaptopOnTheRing` is its marked test.
Until it is mended, a storm's calm does not judge such laptops. A member of so small a network could be made to hear from two machines of each campus.

**That was tried, and failed.** It left 16 of 40 laptops on the ring, since a node asks anew after each miss until it finds a visitor. Letting one probe make up for only one miss, and asking for the second probes 15 s later, left up to 8, and some on 30 simulated seeds of 40. The share of visitors among the members rises as the others leave. Neither change was kept.

## One member beyond the border

**Found by** a review of the storms' judge, whose rule for visitors also removed laptops that had none among them. Without that part, storm 100000104 broke "one ring".

With two labs within the border and one beyond it, 4 to 11 of 30 laptops were still on the ring after 40 rounds, on 24 seeds of 24. With two beyond it none was, on any (simulated).
The likely cause, by reading: a node that has become a member needs the word of two helpers to be a guest again (`reach.Tester.convinced`), and only one can miss it. No fix was tried.

`TestOneMemberBeyondABorderKeepsItsLaptopsOffTheRing` is marked, and `TestTwoMembersBeyondABorderKeepItsLaptopsOffTheRing` is its control.
