//go:build !linux

package fleet

import "os/exec"

// dieWithLab needs Linux. Elsewhere nodes outlive a lab that is killed outright.
func dieWithLab(*exec.Cmd) {}

// startWithLazyTimers needs Linux. Elsewhere timers stay as they are.
func startWithLazyTimers(cmd *exec.Cmd) error { return cmd.Start() }
