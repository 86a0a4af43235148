package markdown

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/yuin/goldmark/ast"
)

// anchors counts the uses of each heading's id. They are made as on GitHub, where tables of contents are written.
// The parser's own would drop every letter outside ASCII.
type anchors map[string]int

var notInAnchors = regexp.MustCompile(`[^\pL\pM\pN_ -]+`)

func (a anchors) Generate(heading []byte, _ ast.NodeKind) []byte {
	id := strings.ReplaceAll(notInAnchors.ReplaceAllString(strings.ToLower(string(heading)), ""), " ", "-")
	earlier := a[id]
	a[id]++
	if earlier > 0 {
		return fmt.Appendf(nil, "%s-%d", id, earlier)
	}
	return []byte(id)
}

func (a anchors) Put(id []byte) { a[string(id)]++ }
