# Captions ended at a less-than sign

**How it showed.** The player showed `if x < 3 then y = 0` only as far as `x`. Found by an independent test of the clients.

**Cause.** SubRip's text was passed on as WebVTT, where every `<` begins a tag and an arrow ends the caption.

**Fix.** Both are escaped, except in SubRip's own tags and times.

**Cost.** None.

**Test.** `TestACaptionsTextStaysText`.
