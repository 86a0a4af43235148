package host

import (
	"io/fs"
	"math"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// threadLimit is how many threads the account's limit and the process's control groups allow it.
func threadLimit() int {
	limit := roomInGroups(os.DirFS("/"))
	var tasks unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NPROC, &tasks) == nil {
		limit = int(min(uint64(limit), tasks.Cur))
	}
	return limit
}

// roomInGroups is the fewest tasks that any control group above the process has left.
func roomInGroups(root fs.FS) int {
	number := func(dir, name string) (int, error) {
		text, _ := fs.ReadFile(root, path.Join(dir, name)) // most groups have no limit
		return strconv.Atoi(strings.TrimSpace(string(text)))
	}
	room := math.MaxInt32
	groups, _ := fs.ReadFile(root, "proc/self/cgroup") // or else it is in none
	for line := range strings.Lines(string(groups)) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		controller, group, _ := strings.Cut(line, ":")
		if controller != "" && controller != "pids" {
			continue
		}
		for dir := path.Join("sys/fs/cgroup", controller, group); strings.HasPrefix(dir, "sys/fs/cgroup"); dir = path.Dir(dir) {
			if most, err := number(dir, "pids.max"); err == nil {
				used, _ := number(dir, "pids.current")
				room = min(room, most-used)
			}
		}
	}
	return room
}
