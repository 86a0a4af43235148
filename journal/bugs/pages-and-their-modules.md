# A published page could not load its own modules or fonts

**How it showed.** In Chromium a page's module scripts and web fonts failed, though the manual says that it can load the files of its course. Found by an independent check of the clients and connectors.

**Cause.** Browsers ask for those by the rules of CORS, and a sandboxed page's `Origin` is `null`, which was refused before its pass was looked at.

**Fix.** Under `/files/`, that origin is served if it has the course's pass, and refused if not. A browser loads a `<track>` into a sandbox only if its `<video>` has the attribute `crossorigin`, whatever the server says, and the manual now says so.

**Cost.** A page that leaks its pass now lets another site read that one course from this node, where it could only embed it.

**Test.** `TestOnlyAPageWithItsPassMayReadItsCourse`.
