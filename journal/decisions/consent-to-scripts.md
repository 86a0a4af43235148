# A course's scripts wait for the reader's consent

**Problem.** A publisher can list any blob as a file of a course. The course's script times it, learns whether the reader's node had it, and navigates to another site with the answer (`TestAPageCannotProbeWhatItsNodeHasRead`).
Hiding the timing would mean giving up the cache, so the scripts must wait for consent. The question was where to keep that.

| Option (reckoned) | Against |
|---|---|
| A list at the node | On a lab machine, or under the package, the reader is not the node's user and may change nothing. One login would answer for all. A page that is cached for a year keeps its old policy. |
| A page of ours in front of each page with scripts | Every HTML file must be read before it is served, and pages that work well without scripts get a dialogue. |
| A cookie alone | Browsers send none for the frames of a sandboxed page. |
| **A cookie, which decides between two passes** | A direct link shows the page without scripts, and no sign of why. |

**Choice.** The node's page writes the cookie. A navigation is led to the pass that fits it, and frames inherit that by their relative links. A published page has no origin, so it can
neither set the cookie nor frame the node's page, and one course's pass opens no other. The second pass now leads on to [an origin for each course](an-origin-for-each-course.md), where it can.

The first cookie had the courses' plain names. Then a test gave its consent from another port of the same host, which showed the flaw: cookies ignore ports, so a course that is fetched and opened through
any local web server could allow itself. The cookie now holds stamps, which only the node's own page can ask for. They also tell other ports no names.

Pages that are opened in a window are now checked again at each visit, or a withdrawal would not hold. That also mends the bookmark whose pass had ended.

We feared that a page with no scripts could leak its pass in a `Referer`, and let another site do the timing. Chromium sends none from a page with no origin, and the test holds it to that.

Tests: `TestScriptsRunOnlyWithConsentForThatCourse`, and `TestAReaderAllowsACoursesScriptsAndTakesThatBack` in Chromium on real nodes.
