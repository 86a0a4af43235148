# A new guest asked only one helper, which was short of room

**Who found it.** Storm 269, at dfb5a4e0. All is simulated.

**How it showed.** A node that anybody could dial was still a guest 80 s after the last cut had healed.

**Cause.** It rebooted among broken paths, where one helper confirmed three probes that never came. That made it a guest, which a second test should undo within seconds.
But the helper was its only finger, and was short of room. Since [guests spare such members](a-crowd-of-guests-fed-on-itself.md), it sought no other fingers there, and repeated its request only every 30 s. All three went to that helper, and none was confirmed.

**Fix.** The pause begins at the guest's present interval between tests, a second at first, and doubles up to the half minute. A repeat that would go to a member that is short goes to a keeper picked at random.

**Cost.** Up to four more requests from a new guest among members that are short.

**Tests.** `TestANewGuestWhoseOnlyHelperIsShortSoonAsksAKeeper` fails without the fix.
