package manifest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"driftwood/internal/blob"
)

const (
	folderHeader = "driftwood folder 1\n"

	// ReservedPrefix starts the names of unfinished downloads. No entry may have it, so none can
	// take the place of another's bytes between their check and their renaming.
	ReservedPrefix = ".driftwood-"

	// maxNameSize is the limit of the common file systems.
	maxNameSize = 255
)

// Kind says what an entry is. Nothing else about a file is kept: owners and times would give equal
// trees different keys, and links could point out of the tree.
type Kind string

// The kinds of entry.
const (
	KindFile    Kind = "file"
	KindProgram Kind = "exec" // a file that may be run
	KindFolder  Kind = "folder"
)

// Entry is a file or a folder, with all that a listing shows of it.
type Entry struct {
	Name string // empty for the root of a tree
	Kind Kind
	// Secret decrypts the blob that Key names, in a restricted course. There Key says nothing of Sum, and IsOneBlob says that it names a file's bytes.
	Secret    Secret
	IsOneBlob bool
	// Key names a manifest, unless it equals Sum: then it names the file's bytes.
	Key   blob.Key
	Sum   blob.Key // of a file: its sha256sum
	Size  int64    // of a folder: the bytes of all files beneath it
	Count int64    // of a folder: the files and folders beneath it
}

// IsFolder reports whether Key names a Folder.
func (e Entry) IsFolder() bool { return e.Kind == KindFolder }

// IsCut reports whether Key names a File.
func (e Entry) IsCut() bool { return !e.IsFolder() && e.Key != e.Sum && !e.IsOneBlob }

// Folder is the manifest of a folder: its entries, in the byte order of their names.
type Folder []Entry

// Totals adds up the Size and Count of the folder's own entry.
func (f Folder) Totals() (size, count int64) {
	for _, entry := range f {
		size, count = size+entry.Size, count+entry.Count+1
	}
	return size, count
}

// Find returns the entry of that name, or else one whose accents are only encoded otherwise, as a Mac's may be.
func (f Folder) Find(name string) (Entry, bool) {
	for _, spelling := range []string{name, norm.NFC.String(name), norm.NFD.String(name)} {
		i, found := slices.BinarySearchFunc(f, spelling, func(e Entry, name string) int { return strings.Compare(e.Name, name) })
		if found {
			return f[i], true
		}
	}
	return Entry{}, false
}

// Encode returns the blob for a folder.
func (f Folder) Encode() []byte {
	body := []byte(folderHeader)
	for _, e := range f {
		var detail any = "-"
		if e.IsFolder() {
			detail = e.Count
		} else if e.IsCut() {
			detail = e.Sum
		} else if e.IsOneBlob {
			detail = "=" + e.Sum.String()
		}
		body = fmt.Appendf(body, "%s %s %d %v %s\n", e.Kind, keyField(e.Key, e.Secret), e.Size, detail, e.Name)
	}
	return body
}

// ParseFolder reads what Folder.Encode wrote.
func ParseFolder(body []byte) (Folder, error) {
	var folder Folder
	var size, count int64
	err := eachLine(body, folderHeader, MaxFolderSize, func(l *line) {
		entry := parseEntry(l)
		size, count = size+entry.Size, count+entry.Count+1
		l.require(size <= maxTotal && count <= MaxCount, "the folder is too large")
		l.require(len(folder) == 0 || folder[len(folder)-1].Name < entry.Name, "name out of order or repeated")
		folder = append(folder, entry)
	})
	if err != nil {
		return nil, err
	}
	return folder, nil
}

func parseEntry(l *line) Entry {
	e := Entry{Kind: Kind(l.field())}
	e.Key, e.Secret = l.keyAndSecret(l.field())
	e.Size = l.number(l.field(), maxTotal)
	switch detail := l.field(); {
	case e.IsFolder():
		e.Count = l.number(detail, MaxCount)
	case e.Kind != KindFile && e.Kind != KindProgram:
		l.require(false, "unknown kind")
	case detail == "-" && e.Secret == "":
		e.Sum = e.Key
		l.require(e.Size <= MaxPartSize, "too large for one part")
	case strings.HasPrefix(detail, "=") && e.Secret != "":
		e.Sum, e.IsOneBlob = l.key(detail[1:]), true
		l.require(e.Size <= MaxPartSize && e.Sum != blob.Key{}, "too large for one part, or without a sum")
	default:
		e.Sum = l.key(detail)
		l.require(e.IsCut(), "a file of one blob has no sum of its own")
	}
	e.Name = l.rest
	if err := CheckName(e.Name); err != nil {
		l.require(false, err.Error())
	}
	return e
}

// CheckName says why an entry may not have this name. A good name is one path element on every
// system, and holds nothing that a terminal would obey.
func CheckName(name string) error {
	switch {
	case name == "" || name == "." || name == "..":
		return errors.New(`a name may not be empty, "." or ".."`)
	case len(name) > maxNameSize:
		return fmt.Errorf("a name may not be longer than %d bytes", maxNameSize)
	case strings.ContainsAny(name, `/\`):
		return errors.New("a name may not hold a slash or a backslash")
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return errors.New("a name must be UTF-8 without control characters")
	case strings.HasPrefix(strings.ToLower(name), ReservedPrefix):
		return fmt.Errorf("names that start with %s are kept for unfinished downloads", ReservedPrefix)
	}
	return nil
}
