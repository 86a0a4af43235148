package markdown

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/html"
)

func TestOrdinaryNotes(t *testing.T) {
	for text, want := range map[string]string{
		"# Spring tides\r\n":                  `<h1 id="spring-tides">Spring tides</h1>`,
		"---\ntitle: x\n---\nfirst":           "<article dir=\"auto\">\n<p>first</p>",
		"---\nno settings\n\n---\n":           "no settings",
		"--- \rtitle: x\r--- \r# Küste?\r":    "\"auto\">\n<h1 id=\"küste\">",
		"# 潮\n# 潮":                            `<h1 id="潮-1">`,
		"a|b\n-|-:\n1|2":                      `<td align="right">2</td>`,
		"- [x] read":                          `<input checked="" disabled="" type="checkbox">`,
		"![moon](<img/full moon.png>)":        `<img src="img/full%20moon.png" alt="moon">`,
		"[next](../week-2.md#top)":            `<a href="../week-2.md#top"`,
		"see https://example.org":             `target="_blank"`,
		"<details><summary>Hint</summary>":    "<summary>Hint</summary>",
		"H<sub>2</sub>O[^1]\n\n[^1]: Water.":  `<li id="fn:1">`,
		"```\n<script>alert(1)</script>\n```": "&lt;script&gt;",
	} {
		if page, err := Render("notes", []byte(text)); err != nil || !strings.Contains(string(page), want) {
			t.Errorf("%q: %v, %s", text, err, page[max(0, bytes.Index(page, []byte("<article"))):])
		}
	}
}

func FuzzNothingThatRunsIsLeft(f *testing.F) {
	for _, text := range []string{
		"<script>alert(1)</script>", "<img src=x onerror=alert(1)>", "[x](javascript:alert(1))", "[x](JaVa&#83;cript:alert(1))",
		"<iframe src=/v1/status>", "<form action=/v1/drain>", "<svg onload=alert(1)>", "<base href=//example.org>", "<style>*{}</style>",
		`<meta http-equiv=refresh content="0;//example.org">`, `<a href="data:text/html,x">x</a>`,
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		page, _ := Render("notes", []byte(text))
		_, body, _ := bytes.Cut(page, []byte("</style>"))
		for tags := html.NewTokenizer(bytes.NewReader(body)); tags.Next() != html.ErrorToken; {
			tag := tags.Token()
			isActive := tag.Type != html.TextToken && slices.Contains(strings.Fields("script iframe form svg base style meta object embed link"), tag.Data)
			for _, a := range tag.Attr {
				target := strings.ToLower(a.Key + "=" + a.Val)
				isActive = isActive || strings.HasPrefix(a.Key, "on") || strings.HasPrefix(target, "href=javascript:") || strings.HasPrefix(target, "href=data:text")
			}
			if isActive {
				t.Errorf("%q leaves %s", text, tag)
			}
		}
	})
}

// Unbounded, each of these takes minutes or gigabytes.
func TestTextsThatCostTheirSquareAreGivenUp(t *testing.T) {
	half := func(s string) string { return strings.Repeat(s, 1<<19/len(s)) }
	texts := map[string]string{
		"table":       half("|a")[:1<<17] + "\n" + half("|-")[:1<<17] + "\n" + half("a\n"),
		"references":  "[a]: " + half("x") + "\n\n" + half("[a] "),
		"definitions": half("[a]: b\n"),
		"escapes":     "[a]: /?" + strings.Repeat("'", 3900) + "\n\n" + strings.Repeat("[a].", 1000),
		"emphasis":    half("*a_ "),
	}
	if !testing.Short() {
		texts["quotes"], texts["links"] = half(">"), half("[a](")
	}
	for name, text := range texts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, err := Render("notes", []byte(text)); !errors.Is(err, ErrTooIntricate) {
				t.Error(err)
			}
		})
	}
}
