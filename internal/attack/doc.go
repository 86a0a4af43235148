// Package attack is tests alone. In each, one member with a changed program, or one stranger, attacks
// unchanged nodes that run as real processes. docs/design/security.md says what must hold.
//
// The attackers write their messages by hand, and borrow only the link, the calls and some encodings.
package attack
