package fetch

import (
	"crypto/rand"
	"io"
	"path/filepath"

	"driftwood/internal/course/manifest"
)

// A folder that was empty has nothing to keep or to resume. So where the system allows, its small files have no name at all
// until they are whole and synced. That takes a third of the calls that a partial file does, and they need not take turns.

// noteIfEmpty comes before a folder's files are begun.
func (j *job) noteIfEmpty(path string) {
	folder, err := j.root.Open(path)
	if err != nil {
		return
	}
	defer folder.Close()
	_, err = folder.Readdirnames(1)
	if _, ok := diskOf(folder); ok && err == io.EOF {
		j.wereEmpty.Store(path, true)
	}
}

// beginUnnamed returns nil for a file that must go the usual way.
func (j *job) beginUnnamed(path string, entry manifest.Entry) *download {
	_, wasEmpty := j.wereEmpty.Load(filepath.Dir(path))
	if !wasEmpty || entry.IsCut() || entry.Kind != manifest.KindFile {
		return nil
	}
	file, err := createUnnamed(j.root, filepath.Dir(path))
	if err != nil {
		return nil
	}
	return &download{job: j, entry: entry, path: path, file: file, private: true}
}

func (d *download) isUnnamed() bool { return d.partial == "" }

// giveName links an unnamed file into its place. If something has taken that meanwhile, it becomes a partial file.
func (d *download) giveName() error {
	d.ledger.note(written{d.path, d.entry.Sum})
	err := link(d.root, d.file, d.path)
	if err == nil {
		d.placed = true
		return nil
	}
	d.partial = partialName(d.path) + "-" + rand.Text()
	return link(d.root, d.file, d.partial)
}
