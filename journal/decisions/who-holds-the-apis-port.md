# systemd holds the API's port, and commands trust no other login's

**Problem.** While a node was down, another login could listen at its port and acknowledge puts. Commands checked whose port it was, but not those of root or of a token's holder, who also
gave the token away with any read. curl and git check nothing.

**For commands.** They now trust their own user, root, and the owner of their default data folder, which for root is the service's account. For any other user's node:

- A flag that names the user would break each script that follows the manual's `--token`.
- **A proof of the token** breaks none, and costs one loopback round trip for each connection. It names the called address, or a squatter at `[::1]` could pass the challenge on to the real node.

**For other clients** the port must never be free.

- A Unix socket is no use to git-lfs or a browser.
- systemd's store of descriptors holds nothing before the node's first start.
- **A socket unit** holds both addresses of `localhost` from boot. Its price: any call starts a stopped node, and the unit must be written again when `api` changes.
  A node whose `api` collides with the unit logs an error and serves the unit's ports. To exit would stop every such keeper at the upgrade.

This machine does not boot with systemd. The units pass `systemd-analyze verify`, and the node was run under `systemd-socket-activate`; a start, a restart and the package's upgrade under systemd itself were not tried.

Tests: `cmd/driftwood/impostor_linux_test.go`, with real processes of three users.
