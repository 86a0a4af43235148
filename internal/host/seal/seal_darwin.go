package seal

import "golang.org/x/sys/unix"

func currentBoot() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }
