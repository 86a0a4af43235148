package names

import (
	"encoding/json"
	"errors"
	"os"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/member/keyfile"
	"driftwood/internal/wire"
)

// testdata/format4 is from a network of cf50dd8: the notes of two editions of tides-101 and of another member's
// course under its full name, the lecturer's credential, and the memory of a node that had opened the title.
func TestNamesOfFormat4OpenAndGoOnAsBefore(t *testing.T) {
	var notes []struct {
		Label, Key string
		Text       []byte
	}
	text, _ := os.ReadFile("testdata/format4/notes.json")
	lecturer, err := keyfile.Load("testdata/format4/lecturer.credential")
	if err := errors.Join(err, json.Unmarshal(text, &notes)); err != nil {
		t.Fatal(err)
	}
	inWorld(t, func(w world) {
		title := Name{Title: "tides-101"}
		var anothers Name
		for _, note := range notes {
			key, _ := blob.ParseKey(note.Key)
			posted := w.notesOf(func() { w.As(key.Author()).PostNote(w.Context(), note.Label, key.Serial(), note.Text) })
			if len(posted) != 1 || posted[0] != key {
				w.Fatalf("the note %s now has the key %v", key, posted)
			}
			if key.Author() != lecturer.ID {
				anothers = title.by(key.Author())
			}
		}
		expect := func(g *Registry, name Name, number uint32, text string, confirmed bool) {
			w.Helper()
			got, err := g.Resolve(w.Context(), name)
			if got.Number != number || got.Key != blob.KeyOf([]byte(text)) || got.Confirmed != confirmed {
				w.Fatalf("%s is %+v, %v", name, got, err)
			}
		}
		expect(w.machine(lecturer), title, 2, "week 2", true)
		expect(w.machine(lecturer), title.by(lecturer.ID), 2, "week 2", true)
		expect(w.machine(lecturer), anothers, 1, "by another", true)
		if _, err := w.member(true).Publish(w.Context(), title, blob.Key{66}); !errors.Is(err, client.ErrConflict) {
			w.Error("a second publisher:", err)
		}

		config, data := w.machine(lecturer).Config, w.TempDir()
		folder, err := vfs.OS(data)
		config.Disk = vfs.SmallFiles{FS: folder, Dir: "editions"}
		if err := errors.Join(err, os.CopyFS(data, os.DirFS("testdata/format4"))); err != nil {
			w.Fatal(err)
		}
		student := New(config)
		w.Outage(w.Keys()...)
		expect(student, title, 2, "week 2", false)
		w.Return()
		w.machine(lecturer).Publish(w.Context(), title, blob.KeyOf([]byte("week 3")))
		expect(student, title, 3, "week 3", true)
	})
}

func TestARecordWithFieldsOfALaterVersionOpensUnconfirmedAndIsNotSuperseded(t *testing.T) {
	inWorld(t, func(w world) {
		alice := w.member(true)
		edition := w.publish(alice, algebra, 1).Edition
		edition.Number, edition.Key = 2, blob.Key{2}
		statement := append(wire.NewReader(sign(alice.Self, edition).note).Bytes(), "more"...)
		var note wire.Writer
		note.Bytes(statement)
		note.Raw(alice.Self.Sign(purpose, statement))
		alice.Store.PostNote(w.Context(), editionsLabel(algebra.Title), 2, note)

		w.expectAt(w.member(false), algebra, 2, false)
		if _, err := alice.Publish(w.Context(), algebra, blob.Key{3}); !errors.Is(err, client.ErrForbidden) {
			w.Error("its successor:", err)
		}
	})
}

func TestEveryEditionIsFoundPastTheFirstPageAndHasALaterSecond(t *testing.T) {
	inWorld(t, func(w world) {
		alice := w.member(true)
		var newest Resolved
		for key := range byte(2*blob.NotesPerPage + 5) {
			newest, _ = alice.Publish(w.Context(), algebra, blob.Key{key})
		}
		editions, err := alice.History(w.Context(), algebra, newest.Edition)
		if len(editions) != 2*blob.NotesPerPage+5 {
			w.Fatal(len(editions), err)
		}
		for i, edition := range editions[1:] {
			found, err := alice.Edition(w.Context(), newest, edition.ID())
			if found != edition || edition.Time.Unix() >= editions[i].Time.Unix() {
				w.Fatalf("%+v comes before %+v, and is found as %+v, %v", edition, editions[i], found, err)
			}
		}
		for _, id := range []string{"3-ffffffffffff", "99-000000000000", "3", "99999999999-000000000000"} {
			if _, err := alice.Edition(w.Context(), newest, id); !errors.Is(err, ErrNoSuchEdition) {
				w.Errorf("%s: %v", id, err)
			}
		}
	})
}
