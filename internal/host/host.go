// Package host is what a node needs to know of the machine that it runs on, with a file for each
// operating system.
package host
