# The link to allow scripts lost its TLS

**How it showed.** Behind the guide's nginx it led to `http://`, where nothing listened. Found by an independent test of the clients.

**Cause.** The guide's block lacked `X-Forwarded-Proto`, and the link named a scheme.

**Fix.** The link has none, and the guide has the header.

**Cost.** None.

**Test.** `TestTheLinkToConsentKeepsThePagesScheme`.
