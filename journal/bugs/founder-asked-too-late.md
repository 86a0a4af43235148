# The founder was asked again too late

**How it showed.** `TestTheFounderMayDieAtTheFirstAcknowledgement` failed on one of its seeds, after a change elsewhere had shifted the random draws. On 200 seeds it failed 8 times (simulated).

**Cause.** A leader sends its first proposal to all at once. The founder checks it with another keeper, who may not have it yet, and then answers "catching up". The leader left it alone for five seconds,
which is longer than the first put waits for the founder's relief. If the founder died then, some keys refused puts until a write-off.

**Fix.** A leader asks the founder again without that pause. It costs a few more reports in a network's first seconds.

**Left.** 2 of the 200 seeds still end with absent keys in doubt, as they did before that shift. Puts work there. Those are not traced.

Found by a simulated story, played on many seeds while H7 was being fixed.
