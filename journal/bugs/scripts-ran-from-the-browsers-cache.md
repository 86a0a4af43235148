# A course's script ran without consent, from the browser's cache

**How it showed.** On the public site, a README showed an SVG from the address under which scripts run, and linked to it. One click ran its script. Found by an independent test of the connectors.

**Cause.** The picture was sent with the policy that allows scripts, and as immutable. The click was answered from the cache, so the node never looked for the consent.

**Fix.** Such answers vary by the headers that tell a link from a picture, and a window's own answer is never stored. Files on the public site also vary by the site that asks, since sites of one domain share a cache (by reasoning).

**Cost.** A page that runs scripts is sent again at each visit. Its pictures are not.

**Test.** `TestThePublicSitesGuardsHoldInABrowser`.
