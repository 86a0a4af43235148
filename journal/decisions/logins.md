# Logins

**Problem.** A consortium cannot hand 50,000 students a secret token, and nothing tied a member to a person. An independent trial by users found that graduates stayed members, and that nobody could find a person's machines.

This page has had no outside review. Figures are reckoned unless marked measured.

## The construction

| Step | What happens | Code |
|---|---|---|
| Public token | As any token, but its "secret" is `sign-in:` and eight bytes of the hash of the campus's name. So it outlasts a change of provider or door, and a credential can work out its own. | `authority/logins.go` |
| Terms | The machine asks the door, which the token pins, for the provider's page, the client, the scopes and the redirect. It takes only HTTPS or loopback for the first, and only loopback for the last. | `enrol/login.go` |
| Browser | The code flow, with PKCE (S256), a random state, and the SHA-256 of the machine's key as the nonce. | `signin/loopback.go` |
| Code | The machine sends the code and the verifier over a connection on which it has proved that key. **The door redeems them.** `go-oidc` checks the signature, issuer, audience and expiry. We check the nonce, `azp`, an age of ten minutes, and the claims. | `signin/provider.go` |
| Grant | A reader's certificate for 45 days, which renews itself up to day 120. The login is a field of the receipt, so no format has changed. | `authority/people.go` |
| Again | `driftwood login` and the page both leave a credential for the same key in the file. The node looks at that file each second. | `enrol/keep.go` |

Hashes serve only as names. Nothing is signed that was not before.

## Who redeems the code

The plan was for the machine to redeem it, and show the ID token to the door. I built the other, and did not build both.

| | The machine | The door (chosen) |
|---|---|---|
| A provider that demands a client secret | It must be given to anybody who asks | It stays on the server |
| Claims that are only at the userinfo endpoint | The machine must send its access token too | One more call |
| A replay | Only our own record stops it | The provider's single use, and our record |
| Calls from the server to the provider | Its keys, now and then | One or two a login, on 64 connections at most |

The second row is no rare variant. The real provider in the tests does that by default, as the standard advises.

## The sixth machine

A door cannot revoke, so a certificate for all 120 days cannot be taken back.

| Option | Verdict |
|---|---|
| Refuse the sixth | A student who has reinstalled five times is locked out for up to 120 days, by machines that no longer exist. |
| Drop the oldest from the list | It reads on, and a person can admit any number. The limit would be a pretence. |
| Five ids a person, and the sixth takes one over | Two live machines then report `cloned`, and both work. |
| **Short certificates, and the least lately heard from is renewed no more** | Chosen. With 45 days, renewed after 15, the door may still be down for 30. Those that have yet to expire count towards a hard limit of ten. |

A machine that was signed out is not refused at its next renewal. It gets its old expiry again, with a receipt that says why, since that reaches `status` and the page by the path that exists, and outlasts a restart.
It stays in the record for all 120 days, or its first receipt would bring it back. The 120 days count for each machine, so that a laptop that was sold does not live on its owner's other logins.

The price is that a laptop which was off for over 45 days needs the door when it wakes, as one that came by token does after 90. And 50,000 machines renew 3,300 times a day.

## Revoking a person

Only the door knows the machines, and only the root can revoke. A list carried by hand would be stale, and would not stop the next login.
So the root calls the door, showing its own key in TLS. The door bars the person first, and then names the machines. The root believes at most 40 ids, and none that may publish or store, so a door's thief gains no way to expel those.
The root keeps the bar, and copies it to each later door. Those revocations never lapse, like all of a door's readers: that would have rested on the door's word for their expiry.

## What went wrong on the way

- In the real browser, a student who came back from signing in saw "0 courses" for good. The page had asked in the second before the node was back in touch, and never asked again. An empty list that is in doubt is now asked for again.
- I took it that a revoked node has the order that revokes it. It hears only refusals, so its page said "Looking for the network" and no more. The page now goes by what `status` does.
- A node that is refused before it has ever been on the ring used to exit. With a login that has lapsed, that would have taken away the page that mends it, so such a node stays.

## What was run

- `gateway/ui/login_test.go`: Chromium signs in at `tools/provider`, which is `zitadel/oidc`, against real nodes and a real door. It covers a public client on any port, and a secret with a fixed port; a refusal, day 90, a lapse, the page's button, a revocation, and gets with the provider and the door down.
- `enrol/login_test.go` has a stand-in provider that can misbehave, and a clock that can be moved. Eight checks were taken out one at a time, and a test failed for each.
- `BenchmarkACrowdSignsIn`: 8,000 people joined in 46 s (measured once, on two cores of a machine with a load of 90). The door synced each to disk. The machines and the stand-in provider ran in its process, with no browser and no node.
- By hand, from the guide, with curl for a browser: the above, a sixth machine, and a stolen door under a running node. That node took a new id at its login, and a get that was under way at that moment was cut off.

No university's provider was tried, nor any over HTTPS. Opening a browser was tried only as far as the call to `xdg-open`, and not on Windows or macOS.

## What is left

- A stranger can have the door pass made-up codes to the provider, one for each request. Nothing limits that but the 64 connections.
- A provider whose keys cannot be fetched gives a refusal that quotes the failure, and not "try again later", since `go-oidc` does not tell the two apart.
- The door does not hear of a revocation by id, so `people` lists that machine as a member, and a login on it gives the revoked id again.
- A machine with no browser of its own cannot sign in, but through a forwarded port. Lecturers cannot, since a door admits only readers.
- A `driftwood login` that saves in the very instant in which the node saves a renewal can be written over. The door's record has the login, and the next renewal brings it back. If that was the last renewal, the page asks again.

## How to build what comes next

**A first start with no terminal.** Serve a page with no node, and put a `logins.Desk` behind it. Its `Begin` parses the token that the page posts, and calls `enrol.JoinByLogin(ctx, token, member.NewKey())`.
Its `Keep` is `keyfile.SaveNew`, after which the node starts on the same port. `Begin` will need the request, which it does not get today. `static/login.js` has the button. The last page links back to the first, and is shown only once `Keep` has returned.
A public token has no secret, so a link may carry it. It does pin a network, so the page must show the server's name and ask before it joins.

**A login name.** It is `signin.Person.Name`, and reaches the machine as `Credential.Login().Name`. Today it is only a label. Before it opens a course it must be one that a person cannot choose:
demand `--name-claim` there, since many providers let users edit `preferred_username`. Qualify it with the issuer or the campus, or one campus's provider could name another's students. Fold its case once, where the class list is read too.
A name that passes to a new subject must not get the old key: `people/` is by subject, so that needs a record by name.

**A reader key.** Derive it in `Authority.SignIn`, the one place that has a fresh proof, from the secret that [the door keys](door-keys.md#what-logins-will-need) describe. Add it to `Grant`, and to a PEM block of its own in the credential.
Do not put it in the receipt, which the machine sends back at each renewal. The answer ends with the receipt, so give `/v1/login` a field before that, and have `apply` keep the old key at a renewal.
Never hand it out at a renewal, or by id: a door's thief can certify any reader's id. `Authority.Bar` is where a person's key changes. Publishers can ask for public halves by a call like `/v1/bar`, showing a root's certificate that may publish.
