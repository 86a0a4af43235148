//go:build !linux

package fleet

import "os/exec"

// dieWithLab needs Linux. Elsewhere nodes outlive a lab that is killed outright.
func dieWithLab(*exec.Cmd) {}
