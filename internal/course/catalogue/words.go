package catalogue

import (
	"bytes"
	"iter"
	"math/bits"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/hbollon/go-edlib"
	"golang.org/x/text/unicode/norm"
)

// plainLetters are how people type the letters that Unicode does not take apart.
var plainLetters = map[rune]string{'ß': "ss", 'æ': "ae", 'œ': "oe", 'ø': "o", 'ł': "l", 'đ': "d", 'ð': "d", 'þ': "th", 'ı': "i", 'ς': "σ"}

// A class is a kind of character. A word ends where it changes, so "tides101" is two.
type class int

const (
	between class = iota
	letter
	digit
	ideograph // a word by itself, since such scripts have no spaces
	accent
)

func classOf(r rune) class {
	switch {
	case unicode.IsDigit(r):
		return digit
	case r >= utf8.RuneSelf && unicode.IsMark(r):
		return accent
	case r >= utf8.RuneSelf && unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana):
		return ideograph
	case unicode.IsLetter(r):
		return letter
	}
	return between
}

// splitter cuts texts into words. It keeps its buffer from one to the next.
type splitter struct{ word []byte }

// words yields the words of a text in lower case and without accents. Each is valid only until the next.
func (s *splitter) words(text string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		s.word = s.word[:0]
		last := between
		for _, r := range norm.NFKD.String(text) {
			if last == letter && 'a' <= r && r <= 'z' { // most are
				s.word = append(s.word, byte(r))
				continue
			}
			c := classOf(r)
			if c == accent {
				continue
			}
			if len(s.word) > 0 && (c != last || c == ideograph) {
				if !yield(s.word) {
					return
				}
				s.word = s.word[:0]
			}
			last = c
			if c != between {
				s.add(unicode.ToLower(r))
			}
		}
		if len(s.word) > 0 {
			yield(s.word)
		}
	}
}

func (s *splitter) add(r rune) {
	if r >= utf8.RuneSelf && plainLetters[r] != "" {
		s.word = append(s.word, plainLetters[r]...)
		return
	}
	s.word = utf8.AppendRune(s.word, r)
}

// A vocabulary is distinct words, end to end.
type vocabulary struct {
	text   []byte
	shapes []shape
}

// A shape tells at a glance that two words are not alike.
type shape struct {
	letters       uint32 // a bit for each
	bytes, length uint16
}

func shapeOf(word []byte) shape {
	s := shape{bytes: uint16(len(word))}
	for _, r := range string(word) {
		s.letters |= 1 << (r % 32)
		s.length++
	}
	return s
}

// number returns a word's place, and adds it unless known has it.
func (v *vocabulary) number(known map[string]uint32, word []byte) uint32 {
	number, isKnown := known[string(word)]
	if !isKnown {
		number = uint32(len(v.shapes))
		known[string(word)] = number
		v.text, v.shapes = append(v.text, word...), append(v.shapes, shapeOf(word))
	}
	return number
}

// likenesses says how like each word is to each of the terms, word by word.
func (v *vocabulary) likenesses(terms []term) []likenesses {
	all, text := make([]likenesses, len(v.shapes)), v.text
	for i, s := range v.shapes {
		for t := range terms {
			all[i][t] = terms[t].likeness(text[:s.bytes], s)
		}
		text = text[s.bytes:]
	}
	return all
}

// maxTerms is how many words of a query count.
const maxTerms = 8

type likenesses [maxTerms]uint8

// How well a word answers a term.
const (
	sameWord   = 10
	beginsWith = 7
	oneTypo    = 5
	contains   = 4
	farther    = 3 // two typos, or one in the start of a longer word
)

// A term is one word of a query.
type term struct {
	word []byte
	shape
	typos   int  // how many are forgiven
	maySwap bool // it is a number, in which two neighbouring digits may have changed places
}

func termsOf(query string) (terms []term) {
	for word := range new(splitter).words(query) {
		t := term{word: bytes.Clone(word), shape: shapeOf(word)}
		if !bytes.ContainsFunc(word, unicode.IsDigit) { // 2026 is no slip for 2027
			t.typos = min(int(t.length)/4, 2)
		}
		terms = append(terms, t)
	}
	return terms[:min(len(terms), maxTerms)]
}

func (t *term) likeness(word []byte, s shape) uint8 {
	lacking, longer := bits.OnesCount32(t.letters&^s.letters), int(s.length)-int(t.length)
	switch {
	case lacking > t.typos || longer < -t.typos:
		return 0
	case bytes.Equal(word, t.word):
		return sameWord
	case bytes.HasPrefix(word, t.word):
		return beginsWith
	case t.maySwap && isSwapOf(word, t.word):
		return farther
	case t.typos == 0:
		return 0
	}
	typos := t.typosIn(word, s)
	switch {
	case typos == 1:
		return oneTypo
	case lacking == 0 && bytes.Contains(word, t.word):
		return contains
	case typos <= t.typos:
		return farther
	case t.length > 5 && longer > 0 && t.nearlyBegins(word):
		return farther
	}
	return 0
}

// typosIn counts the letters that are wrong, missing, added or swapped. Beyond those that are forgiven it is not exact.
func (t *term) typosIn(word []byte, s shape) int {
	differences := max(bits.OnesCount32(s.letters&^t.letters), bits.OnesCount32(t.letters&^s.letters), int(s.length)-int(t.length))
	if differences > t.typos {
		return differences
	}
	return edlib.OSADamerauLevenshteinDistance(string(t.word), string(word))
}

func (t *term) nearlyBegins(word []byte) bool {
	start := word[:min(len(word), len(t.word))]
	return t.typosIn(start, shapeOf(start)) <= 1
}

// isSwapOf reports whether two words differ only in the order of two neighbouring bytes.
func isSwapOf(a, b []byte) bool {
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	return len(a) >= 2 && len(b) >= 2 && a[0] == b[1] && a[1] == b[0] && bytes.Equal(a[2:], b[2:])
}

// fillers are the longer words that people put around a subject.
var fillers = strings.Fields("about with from into class classes course courses lecture lectures notes intro introduction")

// looseTermsOf is for a query that has found nothing. It leaves out fillers, and "to", "the" and their like in any language.
// It also forgives a swap of digits.
func looseTermsOf(query string) []term {
	words := slices.DeleteFunc(strings.Fields(query), func(word string) bool { return slices.Contains(fillers, strings.ToLower(word)) })
	long := slices.DeleteFunc(slices.Clone(words), func(word string) bool { return len(word) <= 3 && !strings.ContainsFunc(word, unicode.IsDigit) })
	if len(long) == 0 && len(words) > 0 { // the subject is short too, and such words come before it
		long = words[len(words)-1:]
	}
	terms := termsOf(strings.Join(long, " "))
	for i, t := range terms {
		terms[i].maySwap = bytes.ContainsFunc(t.word, unicode.IsDigit)
	}
	return terms
}
