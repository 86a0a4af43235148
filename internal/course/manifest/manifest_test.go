package manifest

import (
	"bytes"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"driftwood/client"
)

// expand spells out A and B as keys.
var expand = strings.NewReplacer(" A", " "+strings.Repeat("a", 64), " B", " "+strings.Repeat("b", 64)).Replace

var (
	proof      = strings.Repeat("_", 42) + "w"
	goodFolder = expand(folderHeader + "exec A 0 - build\nfile A 9000000 B lecture 1.mp4\nfolder B 70 3 übung\n")
	goodFile   = expand(fileHeader + "sha256 B\nlist A 8000000000\npart B 4194304\n")
	goodList   = expand(listHeader + "part A 1\npart B 2 " + proof + "\n")
)

// reencode parses body as whichever manifest it says that it is, and encodes that.
func reencode(body []byte) ([]byte, error) {
	switch {
	case IsFolder(body):
		folder, err := ParseFolder(body)
		return folder.Encode(), err
	case Is(body):
		file, err := ParseFile(body)
		return file.Encode(), err
	}
	list, err := ParseList(body)
	return list.Encode(), err
}

func TestTheDocumentedFormatRoundTrips(t *testing.T) {
	for _, text := range []string{goodFolder, goodFile, goodList, folderHeader} {
		if got, err := reencode([]byte(text)); err != nil || string(got) != text {
			t.Errorf("%q came back as %q, %v", text, got, err)
		}
	}
	folder, _ := ParseFolder([]byte(goodFolder))
	if size, count := folder.Totals(); size != 9000070 || count != 6 {
		t.Errorf("totals are %d bytes and %d entries", size, count)
	}
	if lecture, found := folder.Find("lecture 1.mp4"); !found || !lecture.IsCut() {
		t.Errorf("the lecture is %+v, %v", lecture, found)
	}
}

func TestHostileManifestsAreRefused(t *testing.T) {
	for why, text := range map[string]string{
		"parent":                folderHeader + "folder A 0 0 ..\n",
		"itself":                folderHeader + "folder A 0 0 .\n",
		"no name":               folderHeader + "file A 1 - \n",
		"path":                  folderHeader + "file A 1 - a/../../b\n",
		"absolute":              folderHeader + "file A 1 - /etc/passwd\n",
		"windows path":          folderHeader + "file A 1 - ..\\b\n",
		"terminal escape":       folderHeader + "file A 1 - \x1b[2J\n",
		"not UTF-8":             folderHeader + "file A 1 - \xff\n",
		"long name":             folderHeader + "file A 1 - " + strings.Repeat("x", 256) + "\n",
		"a download's name":     folderHeader + "file A 1 - .Driftwood-1.part\n",
		"repeated name":         folderHeader + "file A 1 - a\nfolder A 0 0 a\n",
		"out of order":          folderHeader + "file A 1 - b\nfile A 1 - a\n",
		"link":                  folderHeader + "link A 1 - a\n",
		"negative size":         folderHeader + "file A -1 - a\n",
		"second spelling":       folderHeader + "file A 01 - a\n",
		"sum equal to key":      folderHeader + "file A 1 A a\n",
		"huge blob":             folderHeader + "file A 4194305 - a\n",
		"sizes overflow":        folderHeader + "folder A 1125899906842624 0 a\nfolder A 1 0 b\n",
		"too many entries":      folderHeader + "folder A 0 5000000 a\nfolder A 0 5000000 b\n",
		"cut short":             folderHeader + "file A 1 - a",
		"no sum":                fileHeader + "part A 1\n",
		"no parts":              fileHeader + "sha256 A\n",
		"short proof":           listHeader + "part A 1 " + proof[4:] + "\n",
		"proof spelt otherwise": listHeader + "part A 1 " + proof[:42] + "x\n",
		"empty proof":           listHeader + "part A 1 \n",
		"proof of a list":       fileHeader + "sha256 A\nlist A 1 " + proof + "\n",
		"empty part":            fileHeader + "sha256 A\npart A 0\n",
		"huge part":             fileHeader + "sha256 A\npart A 4194305\n",
		"part sizes too big":    fileHeader + "sha256 A\nlist A 1125899906842624\npart A 1\n",
		"too many parts":        listHeader + strings.Repeat("part A 1\n", 15_000),
		"list in a list":        listHeader + "list A 1\n",
	} {
		if _, err := reencode([]byte(expand(text))); !errors.Is(err, client.ErrMalformed) {
			t.Errorf("%s: got %v", why, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, text := range []string{goodFolder, goodFile, goodList} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if again, err := reencode(body); err == nil && !bytes.Equal(again, body) {
			t.Fatalf("a second spelling of %q", again)
		}
		folder, _ := ParseFolder(body)
		for _, entry := range folder {
			if filepath.Dir(filepath.Join("dest", entry.Name)) != "dest" {
				t.Fatalf("%q leaves its folder", entry.Name)
			}
		}
	})
}

func TestANameIsFoundHoweverItsAccentsAreEncoded(t *testing.T) {
	composed, decomposed := Entry{Name: "café"}, Entry{Name: "cafe\u0301"}
	if got, _ := (Folder{decomposed}).Find(composed.Name); got != decomposed {
		t.Errorf("a Mac's name, as it is typed, is %+v", got)
	}
	for _, want := range []Entry{composed, decomposed} {
		if got, _ := (Folder{decomposed, composed}).Find(want.Name); got != want {
			t.Errorf("%+q is %+q", want.Name, got.Name)
		}
	}
}
