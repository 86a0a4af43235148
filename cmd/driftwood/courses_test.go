package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

// faculty is some lab machines, and a lecturer's laptop that publishes the course "algebra".
type faculty struct {
	members
	labs     []*localnet.Node
	lecturer *localnet.Node
}

func newFaculty(t *testing.T, labs int) *faculty {
	f := &faculty{members: members{localtest.Start(t, 0), t}}
	f.labs = f.Grow(labs, "--always-on")
	f.lecturer = f.Grow(1, "--cache-size", "1")[0]
	f.everywhere(f.Nodes(), func(n *localnet.Node) error {
		if _, err := n.Client.Course(t.Context(), "algebra"); !errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("no quorum yet: %v", err)
		}
		return nil
	})
	return f
}

func (f *faculty) publish(tree coursetest.Tree) client.Edition {
	f.Helper()
	return f.publishAs("algebra", tree)
}

func (f *faculty) publishAs(name string, tree coursetest.Tree) client.Edition {
	f.Helper()
	var done publication
	if err := json.Unmarshal([]byte(f.expect(0, "", "publish", tree.Write(f.T), "--hidden", "--name", name, "--json", "--api", f.lecturer.API)), &done); err != nil {
		f.Fatal(err)
	}
	return *done.Edition
}

// fetch checks that the course is tree, and that the command says something.
func (f *faculty) fetch(at *localnet.Node, tree coursetest.Tree, says string) {
	f.Helper()
	dest := f.TempDir()
	f.expect(0, says, "fetch", "algebra", "-o", dest, "--api", at.API)
	tree.Check(f.T, dest)
}

// awaitEdition waits until every node confirms an edition, and lets none confirm another meanwhile.
func (f *faculty) awaitEdition(want client.Edition) {
	f.Helper()
	f.awaitEditionAt(f.Nodes(), want)
}

func (f *faculty) awaitEditionAt(nodes []*localnet.Node, want client.Edition) {
	f.Helper()
	f.everywhere(nodes, func(n *localnet.Node) error {
		got, err := n.Client.Course(f.Context(), "algebra")
		if err == nil && got.Confirmed && got.Number != want.Number {
			f.Fatalf("%s confirms %+v, and not %+v", n.Name, got, want)
		}
		if err != nil || !got.Confirmed {
			return fmt.Errorf("it has %+v, %v", got, err)
		}
		return nil
	})
}

func (f *faculty) restart(node *localnet.Node) *localnet.Node {
	f.Helper()
	f.Kill(node)
	again, err := f.Add(localtest.Context(f.T), node.Spec)
	if err != nil {
		f.Fatal(err)
	}
	return again
}

// destroyHolders kills every machine that has a copy of one of the keys, unless that would take the lecturer.
func (f *faculty) destroyHolders(keys ...string) {
	f.Helper()
	for _, key := range keys {
		var holders []*localnet.Node
		localtest.Eventually(f.T, func() error { // the fourth copy comes a moment after the put
			placement, err := f.lecturer.Client.Where(f.Context(), key)
			if len(placement.Holders) < 4 {
				return fmt.Errorf("%+v, %v", placement, err)
			}
			holders = slices.DeleteFunc(f.Nodes(), func(n *localnet.Node) bool {
				return !slices.ContainsFunc(placement.Holders, func(p client.Peer) bool { return p.ID == n.ID })
			})
			return nil
		})
		if !slices.Contains(holders, f.lecturer) {
			writeOff := []string{"authority", "write-off", f.AuthorityDir(), "--they-are-gone", "--api", f.lecturer.API}
			for _, holder := range holders {
				f.Kill(holder)
				writeOff = append(writeOff, holder.ID)
			}
			f.expect(0, "", writeOff...) // four of twelve could be hiding a newer edition
			return
		}
	}
	f.Fatal("the lecturer holds every key")
}

func TestPublishingAgainMendsACourseThatLostAFileOrItsRecord(t *testing.T) {
	t.Parallel()
	tree := coursetest.Tree{"a": []byte("week 1"), "b": []byte("week 2"), "c": []byte("week 3")}
	for _, lost := range []string{"file", "record"} {
		t.Run(lost, func(t *testing.T) {
			f := newFaculty(t, 12)
			f.publish(tree)
			keys := []string{client.KeyOf(tree["a"]), client.KeyOf(tree["b"]), client.KeyOf(tree["c"])}
			if lost == "record" {
				notes, err := f.lecturer.Client.Notes(t.Context(), "course/algebra", "")
				if keys = notes.Keys; err != nil {
					t.Fatal(err)
				}
			}
			f.destroyHolders(keys...)
			f.publish(tree)
			f.fetch(f.Nodes()[0], tree, "")
		})
	}
}

func TestACourseIsReadAndCorrectedWhileMostMachinesAreOff(t *testing.T) {
	t.Parallel()
	f := newFaculty(t, 9)
	f.everywhere(f.labs, func(n *localnet.Node) error { // or the four that stay may be all of a young network's list
		status, err := n.Client.Status(t.Context())
		if err == nil && !status.Voting {
			return errors.New("it has no vote yet")
		}
		return err
	})
	wrong := coursetest.Tree{"exam": []byte("wrong")}
	first := f.publish(wrong)
	localtest.Eventually(t, func() error { // one holder of the record stays
		notes, err := f.lecturer.Client.Notes(t.Context(), "course/algebra", "")
		if len(notes.Keys) == 0 {
			return fmt.Errorf("no record is listed: %v", err)
		}
		placement, err := f.lecturer.Client.Where(t.Context(), notes.Keys[0])
		for i, lab := range f.labs {
			if slices.ContainsFunc(placement.Holders, func(p client.Peer) bool { return p.ID == lab.ID }) {
				f.labs[2], f.labs[i] = lab, f.labs[2]
				return nil
			}
		}
		return fmt.Errorf("%+v, %v", placement, err)
	})
	stay := slices.Clone(f.labs[:4])
	stranger := stay[1] // which is first asked for the course when there is no quorum
	f.awaitEditionAt(slices.DeleteFunc(f.Nodes(), func(n *localnet.Node) bool { return n == stranger }), first)
	for _, lab := range f.labs[4:] {
		f.Kill(lab)
	}
	stay[0] = f.restart(stay[0])
	if got, err := client.Retry(t.Context(), localtest.Patience, func() (client.Edition, error) { return stay[0].Client.Course(t.Context(), "algebra") }); err != nil ||
		got.Key != first.Key || got.Confirmed {
		t.Fatalf("without a quorum: %+v, %v", got, err)
	}

	tree := coursetest.Tree{"exam": []byte("right")}
	second := f.publish(tree)
	f.fetch(stranger, tree, "unconfirmed")
	for _, lab := range f.labs[4:] {
		f.restart(lab)
	}
	f.awaitEdition(second)
}

func TestACorrectionFromAnEmptyDiskOutlivesTheReturnOfWrittenOffMachines(t *testing.T) {
	t.Parallel()
	f := newFaculty(t, 6)
	var old client.Edition
	for i := range byte(3) {
		old = f.publish(coursetest.Tree{"exam": {i}})
	}
	writeOff := []string{"authority", "write-off", f.AuthorityDir(), "--they-are-gone"}
	desk := f.Grow(4)[0]
	for _, gone := range append(f.labs, f.lecturer) {
		f.Kill(gone)
		writeOff = append(writeOff, gone.ID)
	}
	f.expect(0, "", append(writeOff, "--api", desk.API)...)
	if err := os.RemoveAll(f.lecturer.DataDir()); err != nil {
		t.Fatal(err)
	}
	f.lecturer = f.restart(f.lecturer)
	// Neither its disk nor any keeper knows that the title is its own.
	corrected := f.publishAs("algebra@"+f.lecturer.ID, coursetest.Tree{"exam": []byte("corrected")})
	if corrected.Number <= old.Number {
		t.Errorf("edition %d came after edition %d", corrected.Number, old.Number)
	}
	for _, lab := range f.labs {
		f.restart(lab)
	}
	f.everywhere(f.Nodes(), func(n *localnet.Node) error {
		if got, err := n.Client.Course(t.Context(), "algebra"); err != nil || got.Confirmed || got.Key != corrected.Key { // the write-off has left a gap
			return fmt.Errorf("it has %+v, %v", got, err)
		}
		return nil
	})
}

func TestAFloodOfNotesDoesNotBlockAName(t *testing.T) {
	t.Parallel()
	f := newFaculty(t, 5)
	f.publish(coursetest.Tree{"a": []byte("week 1")})
	// Notes are listed by author, so one rogue comes before the lecturer or else after.
	for _, rogue := range f.labs[:2] {
		for i := range uint32(300) {
			if _, err := client.Retry(t.Context(), localtest.Patience, func() (any, error) {
				return nil, rogue.Client.PostNote(t.Context(), "course/algebra", 1000+i, []byte("junk"))
			}); err != nil {
				t.Fatal(err)
			}
		}
	}
	if err := f.labs[0].Client.PostNote(t.Context(), blob.ExclusivePrefix+"course/algebra", 0, nil); err == nil {
		t.Error("the keepers took a second claim")
	}
	tree := coursetest.Tree{"a": []byte("week 2")}
	second := f.publish(tree)
	f.fetch(f.labs[2], tree, "")
	f.awaitEdition(second)
}

func TestATakedownByAnyNameLeavesNothingOfAFileAndAllOfTheRest(t *testing.T) {
	t.Parallel()
	f := newFaculty(t, 5)
	rest := coursetest.Tree{"notes": []byte("week 1"), ".hidden": []byte("x")}
	tree, ways := coursetest.Tree{"notes": rest["notes"], ".hidden": rest[".hidden"]}, []string{"sum", "key", "path"}
	for i, way := range ways {
		tree[way] = coursetest.Random(byte(i), manifest.MaxPartSize+1)
	}
	f.publish(tree)
	reader := f.labs[0]
	get := func(path string) ([]byte, error) {
		response, err := reader.Client.Do(t.Context(), http.MethodGet, path, nil)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		return io.ReadAll(response.Body)
	}
	for _, way := range ways {
		var item client.Item
		described, err := get("/v1/files/algebra/" + way)
		if err := errors.Join(err, json.Unmarshal(described, &item)); err != nil {
			t.Fatal(err)
		}
		body, err := get("/v1/blobs/" + item.Key)
		file, parseErr := manifest.ParseFile(body)
		if played, playErr := get("/files/algebra/" + way); errors.Join(err, parseErr, playErr) != nil || !bytes.Equal(played, tree[way]) {
			t.Fatal("before the takedown:", err, parseErr, playErr)
		}

		name := map[string]string{"sum": item.SHA256, "key": item.Key, "path": "algebra/path"}[way]
		f.expect(0, "passing it on", "authority", "takedown", f.AuthorityDir(), name, "--erase-parts", "--api", f.labs[1].API)
		routes := []string{"/files/algebra/" + way, "/files/" + item.Key, "/files/" + item.SHA256, "/v1/blobs/" + item.Key}
		for _, part := range file.Parts {
			routes = append(routes, "/v1/blobs/"+part.Key.String())
		}
		for _, route := range routes {
			localtest.Eventually(t, func() error {
				if _, err := get(route); !errors.Is(err, client.ErrGone) {
					return fmt.Errorf("after a takedown by %s, %s gives %v", way, route, err)
				}
				return nil
			})
		}
	}
	f.fetch(reader, rest, "it was taken down")
	f.fetch(reader, rest, `.hidden", which is hidden`)
}

func TestAPathWithDotsIsNotDenied(t *testing.T) {
	f := newFaculty(t, 3)
	f.publish(coursetest.Tree{"week-1/a": []byte("notes")})
	dest := f.TempDir()
	f.expect(0, "", "fetch", "algebra/./week-1/./a", "-o", dest, "--api", f.lecturer.API)
	coursetest.Tree{"a": []byte("notes")}.Check(t, dest)
	t.Chdir(f.TempDir())
	f.expect(0, "", "fetch", "algebra/.", "--api", f.lecturer.API)
	coursetest.Tree{"algebra/week-1/a": []byte("notes")}.Check(t, ".")
	f.expect(exitUsage, `".."`, "ls", "algebra/week-1/../week-1", "--api", f.lecturer.API)
}

func TestFetchTakesNoDashForAFile(t *testing.T) {
	if _, err := newParser().Parse([]string{"fetch", "algebra/a", "-o", "-"}); err == nil {
		t.Error(`it would exit 0, having written to a file named "-" and not to its pipe`)
	}
}
