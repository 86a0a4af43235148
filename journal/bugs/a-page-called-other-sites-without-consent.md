# A page made the browser call other sites without consent (open in Firefox)

**How it showed.** An `<iframe>` or a `<link rel=preconnect>` had Chromium connect to another site, even from a private node. No content was loaded. Found by an independent test of the clients.

**Cause.** Browsers make such connections before they ask the page's policy.

**What failed.** The first fix blanked those tags in the first megabyte of an HTML page. XHTML, SVG, UTF-16, `srcdoc`, `<base>`, odd spellings and `?raw` got past it.

**Fix.** Without consent, every file that can be a page has the header `Connection-Allowlist`. That also stops a click on a link to another site, so it is left off an HTML page that is known to be clean: each spelling of such a tag in its bytes was parsed, and was blanked or leads to the node.

**Cost.** Without consent, links to other sites do not open from XHTML, SVG, a page of over a megabyte, or one with such a tag in a comment or a script. Pages without consent are sent again at each visit.

**Still open.** Firefox 153 ignores the header, and has just the blanking. On real processes it connected for XHTML, SVG, `srcdoc`, a tag inside `<svg><style>` and one past the first megabyte, and not for a plain tag or `<base>`. No header is known to stop it. What is left is to show no such page without consent, which would take SVG figures and long notes from every reader. `TestAPageCannotHideASiteToConnectToEarly` is marked.

**Tests.** `TestNoPageConnectsToAnotherSiteUnasked` counts connections from a real browser for ten pages. `TestAPageWithoutConsentNamesNoSiteToConnectToEarly`.
