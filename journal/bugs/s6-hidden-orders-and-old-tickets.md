# S6: a hidden order, and tickets that outlived an order

**How it showed.** Any reader could keep a chosen order from a waking node for good. And it could go on downloading a blob after its own revocation, or the blob's takedown.
Found by an independent review of 7103b56.

**Cause.** The digest of some orders was a sum of 32 bits. By passing on all but seven well-chosen orders, a member made a node's digests agree with everybody's.
Tickets are checked apart from the link, each use extends them, and no order touched them.

**Fix.** A digest is 128 bits of SHA-256, and comes with a count ([H1](h1-orders-never-agree.md)). A revocation ends its member's tickets and a takedown its blob's, with any transfer under way.

**Tests.** `hidden_order_test.go` in `internal/orders`, and `revoked_ticket_test.go` in `internal/attack`. All fail without the fix.

**Cost.** A node hashes 16 bytes an order whenever its book changes, and looks through its tickets once for each order. Neither was measured.
