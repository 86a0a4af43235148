# H6: a renewal could end a good certificate

**How it showed.** With the authority's clock reset, a member with 60 days left renewed into a certificate that had ended decades ago. Found by an independent review of 7103b56.

**Cause.** The member took whatever the authority had signed.

**Fix.** It refuses a certificate that ends earlier than the one it has, logs why, and tries again later. That needs no clock of its own.

**Cost.** To shorten a membership, revoke it.

**Test.** `TestARenewalByAResetClockCostsNoMemberItsCertificate`.
