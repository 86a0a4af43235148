// Package format1 puts the blobs of v0.2.0's data folders into a network of today.
//
// That program's credentials and quorums are gone, so no node can run on its folder.
// But its copies are plain files, and its manifests are today's. Nothing here changes the folder.
package format1

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"regexp"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/migrate"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/member"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

var errDamaged = errors.New("its bytes are not its key's")

// Folder is one node's data.
type Folder struct {
	fs        vfs.FS
	sizes     map[blob.Key]int64 // of each durable copy
	takenDown []blob.Key
}

// Open lists a folder.
func Open(fsys vfs.FS) (*Folder, error) {
	if err := disk.CheckFormat(fsys); err == nil {
		return nil, errors.New("it is no data folder of v0.2.0: a node opens any later one by itself")
	} else if !errors.Is(err, disk.ErrOlderFormat) {
		return nil, err
	}
	f := &Folder{sizes: map[blob.Key]int64{}, fs: fsys}
	listing := fsys.List("store", func(name string) {
		if key, size, ok := disk.ParseCopyName(name); ok {
			f.sizes[key] = size
		}
	})
	return f, errors.Join(listing, migrate.ReadOrders(fsys, func(order member.Order) {
		if order.Kind == member.Takedown {
			f.takenDown = append(f.takenDown, order.Keys()...)
		}
	}))
}

// read returns a copy that has been checked against its key. Of a note it returns the text.
func (f *Folder) read(key blob.Key) (body []byte, isNote bool, err error) {
	body, err = vfs.ReadFile(f.fs, path.Join("store", disk.CopyName(key, f.sizes[key])), f.sizes[key])
	sum := blob.KeyOf(body)
	if err != nil || sum == key {
		return body, false, err
	}
	// A note's key was half label and half hash, and its body began with the label too.
	const half = len(key) / 2
	text, isNote := bytes.CutPrefix(body, append([]byte("driftwood note 1"), key[:half]...))
	if !isNote || !bytes.Equal(key[half:], sum[:half]) {
		return nil, false, errDamaged
	}
	return text, true, nil
}

// Edition is a course's, as its record says. The signature is not checked, so it is only for a person to judge.
type Edition struct {
	Name   string `json:"name"` // TITLE@ID
	Number uint32 `json:"number"`
	Key    string `json:"key"`
}

func parseEdition(text []byte) (Edition, bool) {
	const kindEdition = 3 // the others claimed a title
	note := wire.NewReader(text)
	statement := wire.NewReader(note.Bytes())
	publisher := ring.ID(note.U64())
	kind, title, _, number := statement.U8(), statement.Bytes(), statement.U64(), statement.U32()
	var key blob.Key
	statement.Fill(key[:])
	ok := statement.OK() && kind == kindEdition && validTitle.Match(title)
	return Edition{fmt.Sprintf("%s@%s", title, publisher), number, key.String()}, ok
}

var validTitle = regexp.MustCompile(`^[a-z0-9._-]{1,63}$`)
