package files

import (
	"archive/zip"
	"bufio"
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"testing"
	"time"

	"driftwood/internal/course/manifest"
)

// sparse keeps only the pages that are not all zero.
type sparse struct {
	pages map[int64]*[512]byte
	size  int64
}

func (s *sparse) Write(p []byte) (int, error) {
	var zeros [512]byte
	for rest := p; len(rest) > 0; {
		page, at := s.size/512, int(s.size%512)
		n := min(len(rest), 512-at)
		if !bytes.Equal(rest[:n], zeros[:n]) {
			if s.pages[page] == nil {
				s.pages[page] = new([512]byte)
			}
			copy(s.pages[page][at:], rest[:n])
		}
		rest, s.size = rest[n:], s.size+int64(n)
	}
	return len(p), nil
}

type referenceBlocks struct{ w io.Writer }

func (b referenceBlocks) Write(p []byte) (int, error) {
	for block := range slices.Chunk(p, max16) {
		low, high := byte(len(block)), byte(len(block)>>8)
		b.w.Write([]byte{0, low, high, ^low, ^high})
		b.w.Write(block)
	}
	return len(p), nil
}

func (b referenceBlocks) Close() error {
	_, err := b.w.Write([]byte{1, 0, 0, 0xff, 0xff})
	return err
}

func TestAZipHasTheBytesThatTheStandardLibraryWrites(t *testing.T) {
	modes := map[manifest.Kind]fs.FileMode{manifest.KindFolder: fs.ModeDir | 0o755, manifest.KindFile: 0o644, manifest.KindProgram: 0o755}
	date, zeros := time.Date(2026, 11, 23, 17, 45, 59, 0, time.UTC), make([]byte, 1<<20)
	for name, sizes := range map[string][]int64{"small": {0, 5, 200_000}, "many files": make([]int64, 70_000), "over 4 GiB": {5, 4<<30 + 1, 5}} {
		got, want := &sparse{pages: map[int64]*[512]byte{}}, &sparse{pages: map[int64]*[512]byte{}}
		archive, reference := &zipWriter{out: bufio.NewWriter(got), date: date}, zip.NewWriter(want)
		reference.RegisterCompressor(zip.Deflate, func(w io.Writer) (io.WriteCloser, error) { return referenceBlocks{w}, nil })
		add := func(path string, kind manifest.Kind, size int64) {
			fill := func(w io.Writer) error {
				for left := size; left > 0; left -= 1 << 20 {
					w.Write(zeros[:min(left, 1<<20)])
				}
				return nil
			}
			archive.add(path, kind, fill)
			archive.leaveOut(path + " gone")
			header := &zip.FileHeader{Name: path, Method: zip.Deflate, Modified: date}
			if header.SetMode(modes[kind]); kind == manifest.KindFolder {
				header.Name += "/"
			}
			file, _ := reference.CreateHeader(header)
			fill(file)
		}
		add("Küste", manifest.KindFolder, 0)
		add("Küste/week", manifest.KindFolder, 0)
		for i, size := range sizes {
			add(fmt.Sprint("Küste/week/", i), manifest.KindFile, size)
		}
		add("Küste/x", manifest.KindProgram, 1)
		reference.Close()
		if err := archive.close(); err != nil || got.size != want.size || len(got.pages) != len(want.pages) {
			t.Errorf("%s: %d bytes, want %d: %v", name, got.size, want.size, err)
		}
		for i, page := range want.pages {
			if got.pages[i] == nil || *got.pages[i] != *page {
				t.Fatalf("%s: page %d is\n%x, want\n%x", name, i, got.pages[i], page)
			}
		}
	}
}
