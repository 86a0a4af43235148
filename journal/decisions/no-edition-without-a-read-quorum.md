# A course is not changed without its read quorum, though an older case expects that

The consortium's case `write-off-denies-later-keepers` switches three of nine labs off together, one on each campus. They are a quorum by themselves, so every name is unconfirmed while puts go on. Its set-up then publishes a second edition, which now gets 503.

## Why it cannot have both

Take one credential on two machines. The other machine may have had an edition or a withdrawal acknowledged by the three silent labs alone. To this machine, every message and disk in reach is the same either way.
To be the newest, its edition needs a number above one that it cannot know. Only a clock could give that, and later editions must have higher numbers whatever the clocks. It would also copy terms that the hidden record has changed.

Release 83ccac27 signed if the same process had signed before, and so undid withdrawals. A record that sets only the files would keep the terms, but not the order. We take the side that gives no wrong answer.

## The mended case

[The diff](../runs/later-keepers.diff) splits it in two. By default the story and the demands on blobs and puts are the same, and the second edition may be refused.
With `APART=20` the three go off one by one, the second edition must be taken, and the first must never be confirmed after it. Puts and the second edition must be back once the six are.

An independent check accepted the reason, but found that the two ask less than the original. Neither looks for a stale "confirmed" on a side that a write-off has let go on, since that side exists only in the story whose second edition is refused.

A first form of that mode also demanded puts after the write-off, and failed. There the old lists have lost their quorum, and six members are silent and unnamed, so puts must wait.
