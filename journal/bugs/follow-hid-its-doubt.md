# `follow` hid that its edition was unconfirmed

**How it showed.** A student ran `follow` again while the Wi-Fi was away. It printed "whole, edition 1", as when all is well, though edition 2 was out. Found by an independent test of the commands.

**Cause.** The follower kept to itself whether its last lookup had been confirmed.

**Fix.** `/v1/follows` has `confirmed`. `follow`, `following` and the page say when it is false. The command still exits with 0, as `fetch` does, since it must work with no network.

**Cost.** None.

**Test.** `TestFollowingSaysWhetherItsEditionIsConfirmed` in `internal/gateway/follows`.
