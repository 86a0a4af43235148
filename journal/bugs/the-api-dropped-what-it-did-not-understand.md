# The API dropped what it did not understand

**How it showed.** `?edition=1` served the newest edition, and so did the links of a pinned folder. A misspelt `unlisted` listed the course. Found by a review, and traced by an independent test of the clients.

**Cause.** A pin that was no ID, and a field that was unknown, were ignored.

**Fix.** `findAsked` honours a pin or refuses it, and `api.ReadJSON` decodes every body but Git LFS's, whose protocol allows more fields. Relative links in a course's own pages still lose a pin: use the key for those.

**Cost.** A program that sends a whole edition back as a change gets 400.

**Test.** `TestAPinIsHonouredOrRefused`, `TestJSONIsHonouredWholeOrRefused`.
