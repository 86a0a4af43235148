package host

import "golang.org/x/sys/unix"

// Boot names the machine's present boot.
func Boot() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }
