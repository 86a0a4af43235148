package rules

import (
	"go/ast"
	"maps"
	"slices"
	"testing"
)

// A running node reaches its disk through one vfs.Watchdog, which bounds the threads that wait there and lets callers walk away.
var runInANode = []string{"internal/node", "internal/disk", "internal/gateway", "internal/course", "cmd/driftwood/node.go"}

// waysRound has, for each package, the names that lead to a file system directly.
var waysRound = map[string]string{
	"os":                              `Ch(mod|own|times)|CopyFS|Create\w*|DirFS|Link|Lstat|Mkdir\w*|Open\w*|Read(Dir|File|link)|Remove\w*|Rename|Stat|Symlink|Truncate|WriteFile`,
	"path/filepath":                   `EvalSymlinks|Glob|Walk\w*`,
	"syscall":                         `\w*Syscall\w*|Mmap|Open\w*|Stat\w*`,
	"golang.org/x/sys/unix":           `\w*Syscall\w*|Mmap\w*|Open\w*|Stat\w*`,
	module + "internal/disk/vfs":      `OS`,
	module + "internal/host/textfile": `Read`,
}

// mayGoRound says why each of these files and folders may use them.
var mayGoRound = map[string]string{
	"internal/disk/vfs":                 "it is the way",
	"internal/disk/disk.go":             "one watcher looks whether the folder's path names another",
	"internal/node/folder.go":           "it opens the folder",
	"internal/node/mounts.go":           "it runs at the start, on another disk",
	"internal/gateway/api/token.go":     "it runs at the start",
	"cmd/driftwood/node.go":             "it runs at the start",
	"internal/gateway/lecturer/disk.go": "it reads a lecturer's own folders",
	"internal/course/publish":           "so does this",
	"internal/course/fetch":             "only a command runs it",
	"internal/course/coursetest":        "only tests run it",
}

func TestARunningNodeHasOneWayToItsDisk(t *testing.T) {
	used := map[string]bool{}
	for _, folder := range runInANode {
		for _, name := range sources(t, folder) {
			uses := usesOf(parse(t, read(t, name)), waysRound)
			for excused := range mayGoRound {
				if within(name, excused) && len(uses) > 0 {
					used[excused], uses = true, nil
				}
			}
			if len(uses) > 0 {
				t.Errorf("%s goes round the disk's watchdog, with %v", name, uses)
			}
		}
	}
	if len(used) < len(mayGoRound) {
		t.Errorf("only %v still need their excuses", slices.Sorted(maps.Keys(used)))
	}
}

// A goroutine that sleeps in a raw system call keeps its processor, and the next collection then stops the whole process.
func TestRawSystemCallsAreOnlyWhereNoneSleeps(t *testing.T) {
	raw := map[string]string{"syscall": `RawSyscall\w*`, "golang.org/x/sys/unix": `RawSyscall\w*`}
	neverSleep := []string{
		"internal/transport/datagram", "internal/host/clock_linux.go", "internal/host/timer_linux.go",
		"internal/disk/vfs/peek_linux.go", // see TestAFileThatIsNotAllInMemoryIsNotOpenedForAPeek
	}
	for _, name := range slices.Concat(sources(t, "internal"), sources(t, "cmd")) {
		if uses := usesOf(parse(t, read(t, name)), raw); len(uses) > 0 && !within(name, neverSleep...) {
			t.Errorf("%s uses %v", name, uses)
		}
	}
}

// A client waits for each of these, so they take only the parts of vfs that give up on a disk that hangs.
func TestNoGatewayWaitsForAFile(t *testing.T) {
	patient := map[string]string{module + "internal/disk/vfs": `CreateAnyway|Identify|ListAnyway|Publish|ReadFile|RemoveIfThere|Replace|Watch|WriteFile`}
	for _, name := range append(sources(t, "internal/gateway"), "cmd/driftwood/node.go") {
		if uses := usesOf(parse(t, read(t, name)), patient); len(uses) > 0 {
			t.Errorf("%s uses %v: take vfs.SmallFiles or vfs.Scratch", name, uses)
		}
	}
}

// usesOf lists a file's uses of some packages' names.
func usesOf(file *ast.File, names map[string]string) (uses []string) {
	paths := imports(file)
	for node := range ast.Preorder(file) {
		if use, ok := node.(*ast.SelectorExpr); ok {
			if from, ok := use.X.(*ast.Ident); ok && from.Obj == nil && names[paths[from.Name]] != "" && oneOf(names[paths[from.Name]]).MatchString(use.Sel.Name) {
				uses = append(uses, from.Name+"."+use.Sel.Name)
			}
		}
	}
	return uses
}
