package markdown

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/text"
)

// Some texts cost the square of their length: 33 KB can be a table of eight million cells. The library cannot be told to stop,
// so what it is given to read from, to keep its state in and to write to panics once a bound is passed.

const (
	// maxTime is ten times what a megabyte of ordinary notes takes.
	maxTime = 2 * time.Second
	maxHTML = 8 << 20
	// The work on these cannot be broken off halfway. maxLines is for one paragraph or table.
	maxCells, maxDelimiters, maxLines = 200_000, 30_000, 10_000
)

// ErrTooIntricate is for a text that passes a bound.
var ErrTooIntricate = errors.New("the text is too intricate to format")

func convert(source []byte) (_ []byte, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", ErrTooIntricate, cause)
		}
	}()
	work := &boundedWork{Context: parser.NewContext(parser.WithIDs(anchors{})), until: time.Now().Add(maxTime), delimiters: 2 * bytes.Count(source, []byte(`\|`))}
	document := dialect.Parser().Parse(boundedReader{text.NewReader(source), work}, parser.WithContext(work))
	if err := dialect.Renderer().Render(work, source, document); err != nil {
		return nil, err
	}
	unsifted := work.html
	work.html, work.until = bytes.Buffer{}, time.Now().Add(maxTime)
	err = harmless.SanitizeReaderToWriter(&unsifted, work) // its escapes can make a page five times as long
	work.check()
	return work.html.Bytes(), err
}

type boundedWork struct {
	parser.Context
	until             time.Time
	cells, delimiters int
	html              bytes.Buffer
}

func (w *boundedWork) check() {
	switch {
	case w.cells > maxCells:
		panic("its tables are too large")
	case w.delimiters > maxDelimiters:
		panic("it has too many marks of emphasis, or escaped bars")
	case w.html.Len() > maxHTML:
		panic("its page is too long")
	case time.Now().After(w.until):
		panic("it takes too long")
	}
}

func (w *boundedWork) PushDelimiter(d *parser.Delimiter) {
	w.delimiters++
	w.check()
	w.Context.PushDelimiter(d)
}

func (w *boundedWork) Write(p []byte) (int, error) {
	w.check()
	return w.html.Write(p)
}

type boundedReader struct {
	text.Reader
	work *boundedWork
}

func (r boundedReader) PeekLine() ([]byte, text.Segment) {
	r.work.check()
	return r.Reader.PeekLine()
}

// cellCounter takes each paragraph for a table, whose short rows would be filled up.
type cellCounter struct{}

func (cellCounter) Transform(paragraph *ast.Paragraph, reader text.Reader, pc parser.Context) {
	lines, columns := paragraph.Lines(), 0
	for _, line := range lines.Sliced(0, lines.Len()) {
		columns = max(columns, bytes.Count(line.Value(reader.Source()), []byte("|")))
	}
	work := pc.(*boundedWork)
	work.cells += columns * lines.Len()
	if lines.Len() > maxLines {
		panic("a paragraph is too long")
	}
	work.check()
}

// checkpoint parses nothing. It is asked first at each mark from which the library may search to the end of a paragraph.
type checkpoint struct{}

func (checkpoint) Trigger() []byte { return []byte("[]<`( ") }

func (checkpoint) Parse(_ ast.Node, _ text.Reader, pc parser.Context) ast.Node {
	pc.(*boundedWork).check()
	return nil
}
