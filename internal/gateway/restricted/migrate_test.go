package restricted_test

import (
	"errors"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/names"
	"driftwood/internal/course/publish"
	"driftwood/internal/course/restrict"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/member"
	"driftwood/internal/ring"
)

// former publishes as data format 7 did: its records have no seal, and its rosters no more than they had then.
type former struct {
	*names.Registry
	w *world
}

func (w *world) former() former { return w.formerOf(w.lecturer.self) }

func (w *world) formerOf(self member.Credential) former {
	return former{names.New(names.Config{Store: w.As(self.ID), Node: w.Store, Self: self, Disk: vfs.SmallFiles{FS: vfs.NewMem(1 << 30), Dir: "editions"}}), w}
}

func (f former) publish(paper string, isSealed bool, readers ...member.Credential) client.Edition {
	keys := map[string]member.ReaderKey{}
	for _, reader := range readers {
		keys[keyOf(reader)] = member.ReaderKeyOf(reader.MachineKey())
	}
	return f.publishFor(paper, isSealed, keys)
}

func (f former) publishFor(paper string, isSealed bool, readers map[string]member.ReaderKey) client.Edition {
	ctx := f.w.Context()
	roster := restrict.Roster{Course: exam + "@" + f.w.lecturer.self.ID.String(), Readers: readers, Sealed: isSealed}
	roster.Publishers, roster.Salt = map[ring.ID]member.ReaderKey{f.Self.ID: member.ReaderKeyOf(f.Self.MachineKey())}, []byte("salt")
	tree, err := publish.Stream(ctx, f.Store, "paper", strings.NewReader(paper), publish.Options{Secret: roster.Secret(f.Self)})
	f.w.must(err)
	contents, err := restrict.Enclose(tree.Root, roster)
	f.w.must(err)
	root, err := contents.Put(ctx, f.Store, tree.Root, tree.Index)
	f.w.must(err)
	return f.name(root.Key)
}

func (f former) name(key blob.Key) client.Edition {
	edition, err := f.Revise(f.w.Context(), names.Name{Title: exam}, names.Revision{Key: &key, IsEncrypted: true})
	f.w.must(err)
	return client.Edition{Number: edition.Number, Key: key.String()}
}

func TestAnExamOfFormat7KeepsItsSealItsCodeAndItsReaders(t *testing.T) {
	w := newWorld(t)
	w.former().publish("paper", true, w.ada)
	w.LeaveGap()
	code := w.lecturer.class().Code
	if w.lecturer.publish("paper", listing(w.ada)); w.lecturer.class().Code != code {
		t.Error("the same files have a new code")
	}
	w.expect("", "")
	w.lecturer.open()
	w.expect("paper", "")
}

func TestACourseOfFormat7StaysOpenAndItsTwinsAreWithdrawn(t *testing.T) {
	w := newWorld(t)
	f := w.former()
	f.publish("notes", false, w.ada)
	solutions := f.publish("solutions", false, w.ada)
	f.publish("solutions", false, w.emmy)
	w.lecturer.withdraw(solutions)
	w.expect("", "notes")
}

func TestACourseOfFormat7IsSealedAndAsksForItsReadersInDoubt(t *testing.T) {
	for name, history := range map[string]func(*world, former){
		"its envelope is gone": func(w *world, f former) { w.TakeDown(w.blobsOf(f.publish("draft", false, w.ada))...) },
		"it has two lists": func(w *world, f former) {
			first := w.blobsOf(f.publish("draft", true, w.ada))[0]
			f.publish("second draft", true, w.emmy)
			f.name(first)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			history(w, w.former())
			if _, err := w.lecturer.issue("paper", asItIs); !errors.Is(err, client.ErrConflict) {
				t.Fatalf("with no readers it gives %v", err)
			}
			w.lecturer.publish("paper", listing(w.ada))
			w.expect("", "")
			w.lecturer.open()
			w.expect("paper", "")
		})
	}
}

func TestAnExamOfFormat7OpensInAGap(t *testing.T) {
	w := newWorld(t)
	w.former().publish("paper", true, w.ada)
	w.LeaveGap()
	w.lecturer.open()
	w.expect("paper", "")
}

func TestACourseOfFormat7WhoseSealedEditionWasWithdrawnStaysSealed(t *testing.T) {
	w := newWorld(t)
	f := w.former()
	first := w.blobsOf(f.publish("last year's", false, w.ada))[0]
	f.publish("draft", true, w.ada)
	f.name(first)
	w.lecturer.publish("paper", asItIs)
	w.expect("", "")
}

func TestACourseOfFormat7KeepsItsReadersWhenItIsPublishedWithNoList(t *testing.T) {
	w := newWorld(t)
	w.former().publish("one", false, w.ada)
	w.lecturer.publish("two", asItIs)
	w.expect("two", "")
}
