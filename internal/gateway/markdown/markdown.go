// Package markdown turns a stranger's Markdown into a page that runs nothing, within bounds on time and memory.
package markdown

import (
	"bytes"
	_ "embed"
	"html/template"
	"path"
	"regexp"
	"strings"

	"github.com/microcosm-cc/bluemonday"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/renderer/html"
	"github.com/yuin/goldmark/util"
)

// dialect is GitHub's kind. It lets HTML through, since notes have <details> and <sub>, and harmless then sifts the whole.
var dialect = goldmark.New(
	goldmark.WithExtensions(
		extension.NewTable(extension.WithTableCellAlignMethod(extension.TableCellAlignAttribute)),
		extension.Strikethrough, extension.Linkify, extension.TaskList, extension.Footnote),
	goldmark.WithParserOptions(
		parser.WithAutoHeadingID(),
		parser.WithInlineParsers(util.Prioritized(checkpoint{}, 0)),
		parser.WithParagraphTransformers(util.Prioritized(cellCounter{}, 0))),
	goldmark.WithRendererOptions(html.WithUnsafe()),
)

var harmless = func() *bluemonday.Policy {
	policy := bluemonday.UGCPolicy()
	policy.AllowAttrs("type").Matching(regexp.MustCompile(`^checkbox$`)).OnElements("input")
	policy.AllowAttrs("checked", "disabled").OnElements("input")
	policy.AllowAttrs("id").OnElements("h1", "h2", "h3", "h4", "h5", "h6")
	policy.AllowElements("kbd")
	policy.AllowDataURIImages()
	return policy.AddTargetBlankToFullyQualifiedLinks(true)
}()

// frontMatter is the settings with which site generators begin a file.
var frontMatter = regexp.MustCompile(`\A--- *\n[\w-]+:(?s:.*?)\n(?:---|\.\.\.) *\n`)

// lineEnds has all three that CommonMark allows. The parser knows no lone CR.
var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

//go:embed page.html
var frame string

var pageTemplate = template.Must(template.New("").Parse(frame))

// fromRoot finds the addresses that begin with one slash, in a page that has been sifted: there no text has a bare quote.
var fromRoot = regexp.MustCompile(` (?:src|href)="/(?:files/|[^/#])`)

// rebase has such addresses begin at the course's root, which is their writer's, unless they lead into this node.
func rebase(body []byte, depth int) ([]byte, error) {
	up, size := `"./`+strings.Repeat("../", depth), len(body)
	body = fromRoot.ReplaceAllFunc(body, func(found []byte) []byte {
		if size += len(up); size > maxHTML || bytes.HasSuffix(found, []byte("files/")) {
			return found
		}
		return bytes.Replace(found, []byte(`"/`), []byte(up), 1)
	})
	if size > maxHTML {
		return nil, ErrTooIntricate
	}
	return body, nil
}

// Render returns a whole page for a text in UTF-8, which has that path within its course.
func Render(file string, text []byte) ([]byte, error) {
	text = []byte(lineEnds.Replace(string(text)))
	body, err := convert(text[len(frontMatter.Find(text)):])
	if err == nil {
		body, err = rebase(body, strings.Count(file, "/"))
	}
	if err != nil {
		return nil, err
	}
	var page bytes.Buffer
	err = pageTemplate.Execute(&page, map[string]any{"Title": path.Base(file), "Body": template.HTML(body)})
	return page.Bytes(), err
}
