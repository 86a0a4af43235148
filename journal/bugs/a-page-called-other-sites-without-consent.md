# A page made the browser call other sites without consent (open for hostile pages)

**How it showed.** An `<iframe>` or a `<link rel=preconnect>` had Chromium connect to another site, even from a private node. No content was loaded. Found by an independent test of the clients.

**Cause.** Browsers make such connections before they ask the page's policy.

**Fix.** Without consent, those tags lose their attributes in the first megabyte of an HTML page. **Open:** XHTML, SVG, UTF-16, `srcdoc`, `<base>` and odd spellings of an address are not sifted.

**Cost.** Such pages are sent again at each visit.

**Test.** `TestAPageWithoutConsentNamesNoSiteToConnectToEarly`. `TestAPageCannotHideASiteToConnectToEarly` shows that the tag reaches the browser in XHTML.
