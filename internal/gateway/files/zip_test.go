package files_test

import (
	"archive/zip"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/publish"
	"driftwood/internal/gateway/files/filestest"
)

func openZip(t *testing.T, got filestest.Answer) *zip.Reader {
	t.Helper()
	archive, err := zip.NewReader(strings.NewReader(got.Text), int64(len(got.Text)))
	if err != nil {
		t.Fatalf("%d %.200q: %v", got.StatusCode, got.Text, err)
	}
	return archive
}

func TestAFolderAsAZip(t *testing.T) {
	g, tree := filestest.Start(t), coursetest.Tree{"Küste/film.mp4": coursetest.Random(1, 9<<20), "Küste/empty": {}, "Küste/index.html": []byte("<p>")}
	for i := range 200 {
		tree[fmt.Sprint("Küste/", i/50, "/", i)] = fmt.Append(nil, i)
	}
	published, err := publish.Path(t.Context(), g.Store, tree.Write(t), publish.Options{})
	if err != nil {
		t.Fatal(err)
	}
	got := g.Do("GET", "/files/"+published.Root.Key.String()+"/Küste?zip", "")
	archive := openZip(t, got)
	for name, want := range tree {
		if content, err := fs.ReadFile(archive, name); err != nil || string(content) != string(want) {
			t.Errorf("%s has %d bytes: %v", name, len(content), err)
		}
	}
	if name := got.Header.Get("Content-Disposition"); len(archive.File) != len(tree)+5 || !strings.Contains(name, `"Kuste.zip"`) {
		t.Errorf("%d entries in %s", len(archive.File), name)
	}
}

func TestAZipNamesWhatWasTakenDownAndKeepsTheRightToRun(t *testing.T) {
	g := filestest.Start(t)
	exam, program := g.Store.AddSmallFile("exam", "answers"), g.Store.AddSmallFile("run", "#!/bin/sh")
	old := g.Store.AddFolder("old", exam)
	program.Kind = manifest.KindProgram
	g.Publish("c", exam, old, program)
	g.Store.TakeDown(exam.Key)
	g.Store.TakeDown(old.Key)
	archive := openZip(t, g.Do("GET", "/files/c/?zip", "", inAWindow...))
	leftOut, _ := fs.ReadFile(archive, "c/"+manifest.ReservedPrefix+"taken-down.txt")
	if info, err := fs.Stat(archive, "c/run"); err != nil || info.Mode() != 0o755 || string(leftOut) != "exam\nold\n" || len(archive.File) != 3 {
		t.Errorf("%v, %v; left out: %q", info, err, leftOut)
	}
}

func TestAZipThatLacksAFileNeverEnds(t *testing.T) {
	for _, before := range []int{1, 1 << 20} {
		g := filestest.Start(t)
		g.Publish("c", g.Store.AddSmallFile("a", strings.Repeat("a", before)), g.Store.AddSmallFile("b", "lost"), g.Store.AddSmallFile("c", "c"))
		g.Store.Before(func(call coursetest.Call) error {
			if call.Key == blob.KeyOf([]byte("lost")) {
				return client.ErrGapAfterWriteOff
			}
			return nil
		})
		answer, err := http.Get(g.Client.URL("/files/c/?zip"))
		if err != nil {
			t.Fatal(err)
		}
		_, err = io.Copy(io.Discard, answer.Body)
		if answer.Body.Close(); err == nil && answer.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("after %d bytes: %d, and a proper end", before, answer.StatusCode)
		}
	}
}

func TestAZipOfTooManyFilesIsRefusedAtOnce(t *testing.T) {
	g := filestest.Start(t)
	huge := g.Store.AddFolder("", manifest.Entry{Name: "rows", Kind: manifest.KindFolder, Count: 250_000})
	if got := g.Do("GET", "/files/"+huge.Key.String()+"/?zip", ""); got.StatusCode != http.StatusRequestEntityTooLarge {
		t.Errorf("%d %s", got.StatusCode, got.Text)
	}
}

func TestAZipIsNotResumed(t *testing.T) {
	g := filestest.Start(t)
	g.Publish("c", g.Store.AddSmallFile("a", "a"))
	for part, status := range map[string]int{"bytes=0-": 200, "bytes=10-": 428} {
		if got := g.Do("GET", "/files/c/?zip", "", "Range", part); got.StatusCode != status {
			t.Errorf("%s gets %d", part, got.StatusCode)
		}
	}
}
