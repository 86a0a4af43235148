# A zip broke off on a slow link

**How it showed.** At 5 Mbit/s, or with `download-limit 500KB`, a zip of 60 slides was broken off. Found by an independent test on slow networks.

**Cause.** It began 8 MiB at once, whatever the link. Gets that waited behind the others failed, and that was final.

**Fix.** What is ahead starts at 256 KiB, and grows only while files arrive within a second. A file that failed beside others is tried again in its turn.

**Cost.** A zip whose file is out of reach breaks off after about 30 s, not 15 (by the constants).

**Test.** `TestAZipCrossesASlowLink`.
