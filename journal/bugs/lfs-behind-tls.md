# Git LFS behind a TLS proxy was sent to `http://`

**How it showed.** With `lfs.url` at `https://`, git-lfs sent an object's bytes in the clear to port 80, and the push failed. Found by an independent check of the clients and connectors.

**Cause.** The batch answer's links always began with `http://`.

**Fix.** They follow `X-Forwarded-Proto` or `Forwarded`, which the manual now asks a proxy for. The push then still failed, since git-lfs does not send
the password in `lfs.url` to a link. So each link now carries the header that the batch came with, but only if the link is TLS.
At first it did so for a plain link too, when no proxy had shown itself. A second check found that this sent the token in the clear behind a proxy that adds no header.

**Cost.** None.

**Tests.** `TestLinksFollowAProxysScheme` and `TestALinkCarriesTheTokenOnlyWhereThatIsSafe`.
