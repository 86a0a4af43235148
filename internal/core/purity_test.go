package core

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// The simulator can replay a failure only if these packages, with all below them, take the time and
// their randomness as arguments and touch nothing outside.
var purePackages = []string{
	"blob", "core", "link", "orders", "overlay", "peer", "replica", "ring", "transport/congestion", "transport/pull", "wire",
}

// impureImports are refused, and so is whatever lies below them. net/netip is only a type.
var impureImports = []string{"context", "crypto/rand", "hash/maphash", "io/fs", "log", "net", "os", "runtime", "sync/atomic", "syscall"}

var clockCalls = []string{"After", "AfterFunc", "NewTicker", "NewTimer", "Now", "Since", "Sleep", "Tick", "Until"}

func TestThePurePackagesArePure(t *testing.T) {
	checked := 0
	err := filepath.WalkDir("..", func(name string, _ fs.DirEntry, err error) error {
		if err == nil && isPure(strings.TrimPrefix(filepath.ToSlash(name), "../")) &&
			strings.HasSuffix(name, ".go") && !strings.HasSuffix(name, "_test.go") {
			checked++
			for _, fault := range impurities(t, name, nil) {
				t.Error(fault)
			}
		}
		return err
	})
	if err != nil || checked == 0 {
		t.Fatalf("checked %d files: %v", checked, err)
	}
}

func TestImpuritiesAreFound(t *testing.T) {
	for _, source := range []string{
		`import "os"`, `import "net/http"`, `import "driftwood/internal/disk/store"`,
		`func f() { go f() }`, `var t = time.Now()`, `var n = rand.IntN(6)`,
	} {
		if len(impurities(t, "planted.go", "package p;"+source)) != 1 {
			t.Errorf("missed %s", source)
		}
	}
}

func isPure(name string) bool {
	return slices.ContainsFunc(purePackages, func(pure string) bool { return strings.HasPrefix(name+"/", pure+"/") })
}

func impurities(t *testing.T, name string, source any) (faults []string) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, name, source, 0)
	if err != nil {
		t.Fatal(err)
	}
	ast.Inspect(file, func(node ast.Node) bool {
		if fault := impurity(node); fault != "" {
			faults = append(faults, fmt.Sprintf("%v: a pure package %s", files.Position(node.Pos()), fault))
		}
		return true
	})
	return faults
}

func impurity(node ast.Node) string {
	switch node := node.(type) {
	case *ast.GoStmt:
		return "starts a goroutine"
	case *ast.ImportSpec:
		if imported := strings.Trim(node.Path.Value, `"`); !mayImport(imported) {
			return "imports " + imported
		}
	case *ast.SelectorExpr:
		if fmt.Sprint(node.X) == "sync" && node.Sel.Name != "Pool" { // spare buffers decide nothing
			return "takes a lock"
		}
	case *ast.CallExpr:
		if call, ok := node.Fun.(*ast.SelectorExpr); ok {
			switch from := fmt.Sprint(call.X); {
			case from == "time" && slices.Contains(clockCalls, call.Sel.Name):
				return "uses the real clock"
			case from == "rand" && !strings.HasPrefix(call.Sel.Name, "New"):
				return "uses the global random source"
			}
		}
	}
	return ""
}

func mayImport(imported string) bool {
	if ours, ok := strings.CutPrefix(imported, "driftwood/internal/"); ok {
		return isPure(ours) || ours == "member" // It draws on crypto/rand only to make new members.
	}
	return imported == "net/netip" || !slices.Contains(impureImports, imported) && !slices.Contains(impureImports, path.Dir(imported))
}
