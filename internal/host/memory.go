package host

import (
	"os"
	"strconv"
	"strings"

	"github.com/pbnjay/memory"
)

// Memory is the bytes that the machine has, or its container if that has a limit. Zero is unknown.
func Memory() uint64 {
	bytes := memory.TotalMemory()
	for _, file := range []string{"/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"} {
		text, _ := os.ReadFile(file) // most machines have neither
		if limit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
			bytes = min(bytes, limit)
		}
	}
	return bytes
}
