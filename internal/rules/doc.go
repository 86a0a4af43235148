// Package rules has tests alone. They hold the source tree to what docs/architecture.md says of it:
// the protocols do no I/O, the lab knows nothing of the code that it judges, and the documents name
// only what exists.
package rules
