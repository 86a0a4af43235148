package coursetest

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/course/manifest"
)

// Random returns size bytes that depend on seed alone.
func Random(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data) // it never fails
	return data
}

// Tree maps slash-separated paths to contents. A nil content is a folder.
type Tree map[string][]byte

// Write lays the tree out in a new folder, and returns that.
func (tree Tree) Write(t testing.TB) string {
	t.Helper()
	root := t.TempDir()
	for path, content := range tree {
		path = filepath.Join(root, path)
		err := os.MkdirAll(filepath.Dir(path), 0o777)
		if err == nil && content == nil {
			err = os.MkdirAll(path, 0o777)
		} else if err == nil {
			err = os.WriteFile(path, content, 0o666)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return root
}

// Check fails the test unless root holds the tree, and no other file.
func (tree Tree) Check(t testing.TB, root string) {
	t.Helper()
	found := 0
	err := fs.WalkDir(os.DirFS(root), ".", func(path string, item fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		want, listed := tree[path]
		if listed && item.IsDir() == (want == nil) {
			found++
		}
		if item.IsDir() {
			return nil
		}
		got, err := os.ReadFile(filepath.Join(root, path))
		if !listed || !bytes.Equal(got, want) {
			t.Errorf("%s: unexpected file or content (%d bytes, want %d)", path, len(got), len(want))
		}
		return err
	})
	if err != nil || found != len(tree) {
		t.Errorf("found %d of %d entries in %s (error: %v)", found, len(tree), root, err)
	}
}

// AddFile stores parts, and a manifest that says that they make a file with the bytes claimed.
func (s *Store) AddFile(claimed []byte, parts ...[]byte) manifest.Entry {
	file := manifest.File{Sum: blob.KeyOf(claimed)}
	for _, part := range parts {
		file.Parts = append(file.Parts, manifest.Part{Key: s.Add(part), Size: int64(len(part))})
	}
	return manifest.Entry{Kind: manifest.KindFile, Key: s.Add(file.Encode()), Sum: file.Sum, Size: file.Parts.Size()}
}

// AddFolder stores a folder's manifest, however malformed.
func (s *Store) AddFolder(name string, entries ...manifest.Entry) manifest.Entry {
	entry := manifest.Entry{Name: name, Kind: manifest.KindFolder, Key: s.Add(manifest.Folder(entries).Encode())}
	entry.Size, entry.Count = manifest.Folder(entries).Totals()
	return entry
}

// AddSmallFile stores a file of one blob.
func (s *Store) AddSmallFile(name, content string) manifest.Entry {
	key := s.Add([]byte(content))
	return manifest.Entry{Name: name, Kind: manifest.KindFile, Key: key, Sum: key, Size: int64(len(content))}
}
