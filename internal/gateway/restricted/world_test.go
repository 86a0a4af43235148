package restricted_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/names"
	"driftwood/internal/course/publish"
	"driftwood/internal/course/restrict"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
	"driftwood/internal/gateway/lecturer"
	"driftwood/internal/gateway/restricted"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/ring"
	"driftwood/internal/tag"
)

const exam = "exam"

// A world has one course on a network in memory, with a lecturer and an assistant on two campuses, and two students.
type world struct {
	*testing.T
	*coursetest.Store
	root                *authority.Authority
	lecturer, assistant *machine
	ada, emmy           member.Credential
	door                string
	ended               sync.Map // signing keys
}

func newWorld(t *testing.T) *world {
	t.Parallel()
	w := &world{T: t, Store: coursetest.NewStore()}
	var err error
	w.root, err = authority.Init(t.TempDir())
	w.must(err)
	w.lecturer, w.assistant = w.start(w.issue("north", true)), w.start(w.issue("south", true))
	w.ada, w.emmy = w.issue("north", false), w.issue("north", false)
	return w
}

func (w *world) must(err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

func (w *world) done(edition client.Edition, err error) client.Edition {
	w.Helper()
	w.must(err)
	return edition
}

func (w *world) issue(campus string, mayPublish bool) member.Credential {
	self, err := w.root.Issue(member.Terms{Campus: campus, MayPublish: mayPublish})
	w.must(err)
	return self
}

func (w *world) Doors() member.Doors { return member.Doors{} }

func (w *world) HasKey(_ ring.ID, key member.PublicKey) bool {
	_, isEnded := w.ended.Load(key)
	return !isEnded
}

// A machine is a node's API, with the calls that the commands make.
type machine struct {
	*client.Client
	self    member.Credential
	courses *files.Courses
	w       *world
}

// start has an empty disk.
func (w *world) start(self member.Credential) *machine {
	server := api.New(nil, "")
	courses := files.NewCourses(names.Config{Store: w.As(self.ID), Node: w.Store, Self: self, Disk: vfs.SmallFiles{FS: vfs.NewMem(1 << 30), Dir: "editions"}})
	files.Register(server, courses)
	lecturer.Register(server, courses)
	lecturer.RegisterRetiring(server, courses, func(context.Context, tag.Course, tag.Stamp) (client.Released, error) { return client.Released{}, nil })
	restricted.New(w, courses, self).Register(server)
	listener := httptest.NewServer(server)
	w.Cleanup(listener.Close)
	return &machine{client.New(listener.URL), self, courses, w}
}

func keyOf(reader member.Credential) string { return member.ReaderKeyOf(reader.MachineKey()).String() }

func listing(readers ...member.Credential) (to client.Restriction) {
	for _, reader := range readers {
		to.Readers = append(to.Readers, keyOf(reader))
	}
	return to
}

func sealedFor(readers ...member.Credential) client.Restriction {
	to := listing(readers...)
	to.Sealed = new(true)
	return to
}

// issue makes an edition with a paper, or with no new files if that is empty.
func (m *machine) issue(paper string, to client.Restriction) (client.Edition, error) {
	ctx := m.w.Context()
	to.SameFiles, to.Door = paper == "" && to.FilesOf == "", m.w.door
	prepared, err := m.PrepareRestriction(ctx, exam, to)
	if err != nil {
		return client.Edition{}, err
	}
	if paper != "" {
		tree, err := publish.Stream(ctx, m.w.Store, "paper", strings.NewReader(paper), publish.Options{Secret: prepared.Secret})
		m.w.must(err)
		prepared.Enclosure.Top, prepared.Enclosure.Index = restrict.EncodeEntry(tree.Root), restrict.EncodeEntry(tree.Index)
	}
	enclosed, err := m.Enclose(ctx, prepared.Course, prepared.Enclosure)
	if err != nil {
		return client.Edition{}, err
	}
	return settled(m.w, func() (client.Edition, error) {
		return m.ReviseCourse(ctx, exam, client.Revision{Key: &enclosed.Key, Follows: prepared.Follows})
	})
}

// settled rides out a job that a starved machine has not finished within one call.
func settled(w *world, call func() (client.Edition, error)) (client.Edition, error) {
	return client.Retry(w.Context(), time.Minute, call)
}

func (m *machine) publish(paper string, to client.Restriction) client.Edition {
	m.w.Helper()
	return m.w.done(m.issue(paper, to))
}

func (m *machine) open() client.Edition {
	m.w.Helper()
	return m.publish("", client.Restriction{Sealed: new(false)})
}

func (m *machine) withdraw(edition client.Edition) {
	m.w.Helper()
	m.w.done(settled(m.w, func() (client.Edition, error) { return m.WithdrawEdition(m.w.Context(), exam, edition.Number) }))
}

func (m *machine) class() client.Class {
	m.w.Helper()
	class, err := m.Class(m.w.Context(), exam)
	m.w.must(err)
	return class
}

// share brings the assistant in.
func (w *world) share() {
	w.done(w.lecturer.ShareCourse(w.Context(), exam, w.assistant.self.ID.String()))
}

// reads returns the paper that a member gets by the course's name, or "" if it is refused.
func (w *world) reads(reader member.Credential) string {
	w.Helper()
	m := w.start(reader)
	answer, err := m.Do(w.Context(), http.MethodGet, "/files/"+exam+"/paper", nil)
	if errors.Is(err, client.ErrForbidden) {
		return ""
	}
	w.must(err)
	defer answer.Body.Close()
	paper, err := course.ReadBlob(answer.Body, answer.ContentLength, 100)
	w.must(err)
	return string(paper)
}

// expect takes what each student is to read.
func (w *world) expect(adas, emmys string) {
	w.Helper()
	if ada, emmy := w.reads(w.ada), w.reads(w.emmy); ada != adas || emmy != emmys {
		w.Fatalf("the students read %q and %q, want %q and %q", ada, emmy, adas, emmys)
	}
}

// blobsOf returns the keys of an edition's root and of the files in it.
func (w *world) blobsOf(edition client.Edition) []blob.Key {
	key, err := blob.ParseKey(edition.Key)
	w.must(err)
	library := course.NewLibrary(w.Store)
	root, err := library.Root(w.Context(), key)
	w.must(err)
	entries, err := library.List(w.Context(), root)
	w.must(err)
	keys := []blob.Key{key}
	for _, entry := range entries {
		if !entry.IsFolder() && entry.Name != "top" && entry.Name != "about" { // which other editions may share
			keys = append(keys, entry.Key)
		}
	}
	return keys
}

// newestRecord returns the key of the course's newest record.
func (w *world) newestRecord() blob.Key {
	newest, err := w.lecturer.courses.Names().Resolve(w.Context(), names.Name{Title: exam})
	w.must(err)
	return newest.Record
}
