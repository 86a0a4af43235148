# Behind a proxy, `Host: localhost` needed no token

**How it showed.** Through a proxy that was set up as the manual said, a stranger who sent `Host: localhost` read every course. If the proxy ran as root, it could also put and publish. Found by an independent check of the clients and connectors.

**Cause.** A proxy's client was told from a local one by a header that the client chooses.

**Fix.** A request with any of the headers that proxies add needs the token, unless it only reads and `X-Forwarded-For` names nothing but loopback. The manual now asks for those headers. A forwarder on loopback that adds none cannot be told from a local program, as with an SSH tunnel.

**Cost.** A local program that goes through a local proxy needs the token to change anything.

**Test.** `TestAProxysClientIsNotLocalWhateverHostItNames`.
