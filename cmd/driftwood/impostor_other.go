//go:build !linux

package main

import "driftwood/client"

// guardAgainstImpostors does nothing, since package caller can tell whose a listener is only on Linux.
func guardAgainstImpostors(*client.Client) {}
