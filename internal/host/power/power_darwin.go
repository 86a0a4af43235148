package power

import (
	"bytes"
	"context"
	"os/exec"
)

func read(ctx context.Context) State {
	answer, _ := exec.CommandContext(ctx, "/usr/bin/pmset", "-g", "batt").Output()
	return State{OnBattery: bytes.Contains(answer, []byte("'Battery Power'"))}
}
