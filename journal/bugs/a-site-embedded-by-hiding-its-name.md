# Any site could embed the public site's files by hiding its name (open at one address)

**How it showed.** An unlisted page that sent no `Referer` showed a picture whose address, with its pass, was copied from the address bar. Found by an independent test of the connectors.

**Cause.** Course pages were sandboxed with no origin, so their requests looked the same, and were admitted by a pass that anybody can get.

**Fix.** On the public site a page without scripts keeps its origin, as formatted Markdown already did, and its pass admits only links.

A page with scripts cannot keep its origin, since it could then call the site and give consent. Its requests are `cross-site`, and carry neither `Referer` nor the site's cookies, exactly as those of a site that hides its name. Only the address can differ, so that pass is now tied to the visitor's IP address. **Open:** it still works for others at that address. To end that, each course needs a host name of its own, and the site a wildcard certificate. A pass that expires would not do, since the other site can fetch a new one.

**Cost.** A page with scripts must be reloaded when its visitor's address changes. A platform that frames a page in a sandbox of its own must give it `allow-same-origin`.

**Test.** `TestThePublicSitesGuardsHoldInABrowser`, `TestThePassForScriptsIsOneVisitors`. `TestAnUnlistedSiteCannotEmbedForThoseAtItsAuthorsAddress` shows what is open.
