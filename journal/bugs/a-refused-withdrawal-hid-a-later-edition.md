# A refused withdrawal hid a later edition

**How it showed.** A withdrawal got 503 in a cut. The assistant then published on the other side. After the heal the course got 410. Found by an independent test of names under cuts.

**Cause.** Under a withdrawal no record of the assistant's counted, whatever its number.

**Fix.** A shared course is withdrawn in two editions, as a grant ends. The first withdraws it, but readers still count an assistant's higher edition. The second, which is signed only once the first is acknowledged, ends that.
One edition that admits higher ones would let a hostile assistant bring the course back. To end the grant first would lock the assistant out after a withdrawal that failed.

**Cost.** To withdraw a shared course takes two editions' time. Not measured.

**Test.** `TestARefusedWithdrawalHidesNoLaterEdition` in `internal/course/names`.
