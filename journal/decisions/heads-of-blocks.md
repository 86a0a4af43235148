# While a fleet grows, heads change lists a block at a time

**The problem.** In a boot every leader changed its list again and again, and each old member was called by every leader that had come since. The worst minute was 22,599 B/s among 6,000 real nodes, and 75,237 among 60,000 (measured).

**The roofline** (reckoned). A keeper is in 24 lists. An exchange costs each end about 300 bytes, and a change takes about two and a half of them with each member. So one change of every list costs a keeper 35 KB.
When the fleet grows by *g* between changes, a member answers 24*g* leaders. That is least at *g* = e, and twentyfold growth then costs 200 KB without handshakes, however it is timed. Only fewer lists help.

So leaders now stand by while their lists grow. The first keeper of an aligned block proposes its own list for the whole block. A keeper is then in two or three configurations, and the founder answers sixteen heads.
