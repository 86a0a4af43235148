package dev

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"driftwood/client"
	"driftwood/internal/localnet"
)

const (
	seminar      = "restricted-seminar"
	seminarNotes = "These notes are restricted to a class. The machines that keep them cannot read them.\n"
)

// showRestricted publishes a course for one reader, and has that one and a stranger ask for it.
func (p *playground) showRestricted(ctx context.Context) error {
	others := slices.DeleteFunc(p.network.Nodes(), func(node *localnet.Node) bool { return node == p.anchor })
	if len(others) < quorum-1 {
		return nil
	}
	reader, stranger := others[0], others[1]
	p.heading("Publishing a course that is restricted to %s", reader.Name)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := p.publishFor(ctx, reader); err != nil {
		return err
	}
	if notes, err := readNotes(ctx, reader); notes != seminarNotes {
		return errors.Join(fmt.Errorf("%s cannot read it", reader.Name), err)
	}
	if _, err := readNotes(ctx, stranger); !errors.Is(err, client.ErrForbidden) {
		return errors.Join(fmt.Errorf("%s is not refused", stranger.Name), err)
	}
	if path := findText(p.Dir, seminarNotes); path != "" {
		return fmt.Errorf("%s has its text in the clear", path)
	}
	p.done("%s reads it, %s gets 403, and its text is on no node's disk.", reader.Name, stranger.Name)
	p.done("Its lecturer, %s, reads it at %s", p.anchor.Name, p.anchor.Client.URL("/#/course/"+seminar))
	return nil
}

func (p *playground) publishFor(ctx context.Context, reader *localnet.Node) error {
	who, err := reader.Client.Reader(ctx)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "driftwood-seminar-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	notes := filepath.Join(dir, "README.txt")
	if err := os.WriteFile(notes, []byte(seminarNotes), 0o600); err != nil {
		return err
	}
	publish := exec.CommandContext(ctx, p.Program, "publish", notes, "--name", seminar, "--title", "A restricted seminar", "--readers", "-", "--api", p.anchor.API)
	publish.Stdin, publish.Env = strings.NewReader(who.Key), append(os.Environ(), "XDG_CACHE_HOME="+dir, "DRIFTWOOD_TOKEN=")
	if output, err := publish.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, bytes.TrimSpace(output))
	}
	return nil
}

func readNotes(ctx context.Context, node *localnet.Node) (string, error) {
	return client.Retry(ctx, patience, func() (string, error) {
		answer, err := node.Client.Do(ctx, http.MethodGet, "/files/"+seminar+"/README.txt", nil)
		if err != nil {
			return "", err
		}
		defer answer.Body.Close()
		notes, err := io.ReadAll(answer.Body)
		return string(notes), err
	})
}

// findText returns a small file beneath dir that has a text, if there is one. The user's own large blobs cannot be the notes.
func findText(dir, text string) (found string) {
	const largest = 1 << 20
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error { // files come and go meanwhile
		if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Size() <= largest {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) {
				found = path
			}
		}
		return nil
	})
	return found
}
