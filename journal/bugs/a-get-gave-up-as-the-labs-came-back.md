# A get gave up just as the labs came back

**Found by** `TestAGetOutlastsARestartOfEveryLab`, when a change to the orders dealt it another seed. It failed on 3 of 24 other seeds before that change (simulated).

**How it showed.** All labs were stopped for two seconds. One get of ten ended after 2.5 s with "no machine that holds the blob can be reached", though its holders had been back for 0.3 s.

**Cause.** A search is tried again if it fails while every lab is silent. This one had asked the holders while they were down, and ended after another lab had answered.

**Fix.** It is tried again if every lab was silent at some time while it ran. The test then failed on 1 of 48 other seeds, which was not traced.

**Cost.** None. It is still tried again only once, and within three seconds of the silence.
