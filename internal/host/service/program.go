package service

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// hiddenFolders are those that the machine's unit replaces with its own, by PrivateTmp and PrivateDevices.
var hiddenFolders = []string{"/tmp", "/var/tmp", "/dev"}

// CheckProgram refuses a program that the service could not start.
func (p Plan) CheckProgram() error {
	if p.sharedProgram == "" {
		return nil
	}
	const othersMayRun = 0o001
	for path := p.sharedProgram; path != filepath.Dir(path); path = filepath.Dir(path) {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		if info.Mode()&othersMayRun == 0 || slices.Contains(hiddenFolders, path) {
			return fmt.Errorf("the service has an account of its own, to which %s is closed: run `install %q /usr/local/bin/driftwood`, and install the service from there", path, p.sharedProgram)
		}
	}
	return nil
}
