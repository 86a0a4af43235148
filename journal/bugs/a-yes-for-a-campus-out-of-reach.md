# A campus that was out of reach got a yes to a wipe

**Found by** an independent test, on real processes. It was never released.

**How it showed.** Four large labs of one campus drained, and restarted while their uplink was down. `ok-to-stop --for-good --campus` said yes. The uplink returned, and puts filled the small stores elsewhere.
198 of 340 acknowledged blobs were then only on the approved campus (measured, one run). Behind a cut from the asking node alone, the yes was given for five to fifteen seconds after the restart.

**Cause.** The silence of a lab whose last word was that it had drained was excused. But a restart ends a drain, and a lab behind a cut is as silent as one that is off.

**Fix.** Such a lab counts as one that takes copies, unless it is revoked or written off. Two may still be silent, since a put needs three.

**Price.** A campus with three drained labs that are off gets "cannot tell", which names them. Revoke them, or ask about the others by their ids.

**Test.** `TestACampusThatIsOutOfReachGetsNoYesForDrainsThatHaveEnded`.
