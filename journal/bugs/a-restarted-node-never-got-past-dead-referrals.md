# A restarted node never got past dead referrals

**How it showed.** Storm 52210436 at c5b17c83 broke "no needless operator" (simulated). Three laptops were left of 36, and all three restarted. One was still not ready 75 s later, though two of its join addresses were running.

**Cause.** Those two remembered the 33 dead, and named three of them in every referral. A door comes last in its own referral. The node took turns between its referrals and its remembered peers,
but those were its join addresses too, which are only ever asked for referrals. So each second turn replaced the list, and it never got beyond the first name.

**Fix.** While it has referrals left, a node tries the next of them in place of asking for more. On twelve seeds of the test it joins in 2.3 to 2.5 s. Before, two took 11 and 13 s, and ten had not joined after 20.

**Test.** `TestANodeThatRemembersOnlyItsJoinAddressesGetsPastTheirDeadReferrals`.
