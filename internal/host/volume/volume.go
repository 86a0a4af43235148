// Package volume makes many small files durable with one call, which costs little more than a sync of one of them.
// That call also waits for what other programs have written to the same file system.
package volume

// An ID tells mounted file systems apart.
type ID [2]int32
