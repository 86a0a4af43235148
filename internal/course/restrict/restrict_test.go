package restrict_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/publish"
	"driftwood/internal/course/restrict"
	"driftwood/internal/member"
	"driftwood/internal/ring"
)

type class struct {
	t        testing.TB
	store    *coursetest.Store
	lecturer member.Credential
	students []member.Credential
	roster   restrict.Roster
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newClass(t testing.TB, size int) *class {
	c := &class{t: t, store: coursetest.NewStore(), lecturer: member.NewIssuer().Issue(member.Terms{MayPublish: true})}
	c.roster = restrict.Roster{Course: "algebra@1", Readers: map[string]member.ReaderKey{}}
	c.roster.Publishers = map[ring.ID]member.ReaderKey{c.lecturer.ID: member.ReaderKeyOf(c.lecturer.MachineKey())}
	for i := range size {
		c.students = append(c.students, member.Credential{PrivateKey: member.NewKey(), LoginKeys: []ed25519.PrivateKey{member.NewKey()}})
		c.roster.Readers[fmt.Sprint("student", i)] = member.ReaderKeyOf(c.students[i].LoginKeys[0])
	}
	return c
}

func (c *class) publish(notes string) (root, top manifest.Entry) {
	result, err := publish.Stream(c.t.Context(), c.store, "notes", strings.NewReader(notes), publish.Options{Secret: c.roster.Secret(c.lecturer)})
	must(c.t, err)
	contents, err := restrict.Enclose(result.Root, c.roster)
	must(c.t, err)
	root, err = contents.Put(c.t.Context(), c.store, result.Root, result.Index)
	must(c.t, err)
	return root, result.Root
}

func (c *class) enter(root manifest.Entry, unlock course.Unlock) (manifest.Entry, error) {
	library := course.NewLibrary(c.store)
	library.Unlock = unlock
	return library.Enter(c.t.Context(), root.Key)
}

func TestARemovedReaderOpensNoNewFileAndFiveThousandOthersDo(t *testing.T) {
	size := 5001
	if testing.Short() {
		size = 201
	}
	c := newClass(t, size)
	before, _ := c.publish("week 1")
	delete(c.roster.Readers, "student0")
	after, top := c.publish("week 2")
	_, oldErr := c.enter(before, restrict.Unlock(c.students[0]))
	if _, err := c.enter(after, restrict.Unlock(c.students[0])); oldErr != nil || !errors.Is(err, client.ErrForbidden) {
		t.Errorf("the removed reader gets %v for the old edition, and %v for the new", oldErr, err)
	}
	for _, reader := range append(c.students[1:], c.lecturer) {
		if got, err := c.enter(after, restrict.Unlock(reader)); err != nil || got != top {
			t.Fatal(err)
		}
	}
}

func TestAWalkWithNoKeyReachesEveryBlobAndNoneNamesAReader(t *testing.T) {
	c := newClass(t, 200)
	root, top := c.publish("week 1")
	reached := map[blob.Key]bool{}
	must(t, course.NewLibrary(c.store).EachBlob(t.Context(), root, func(_ string, key blob.Key, unread error) { reached[key] = unread == nil }))
	for _, key := range c.store.Keys() {
		body, _ := c.store.Get(t.Context(), key, blob.MaxSize)
		for _, secret := range []string{"student", "week 1", "notes", string(top.Secret), strings.Fields(restrict.EncodeEntry(top))[4]} {
			if !reached[key] || strings.Contains(string(body), secret) {
				t.Errorf("%s is out of reach, or has %q", key, secret)
			}
		}
	}
}

func TestOnlyItsPublisherAndItsCodeOpenASealedEdition(t *testing.T) {
	c := newClass(t, 1)
	_, lastYears := c.publish("last year's")
	c.roster.Sealed = true
	root, top := c.publish("question 1")
	for who, want := range map[string]struct {
		unlock course.Unlock
		says   string
	}{
		"a reader": {restrict.Unlock(c.students[0]), "sealed"}, "another code": {restrict.UnlockByCode(restrict.CodeOf(lastYears)), "not the code"},
		"the lecturer": {restrict.Unlock(c.lecturer), "<nil>"}, "the code": {restrict.UnlockByCode(restrict.CodeOf(top)), "<nil>"},
	} {
		if got, err := c.enter(root, want.unlock); !strings.Contains(fmt.Sprint(err), want.says) || (got == top) != (err == nil) {
			t.Errorf("%s gets %v", who, err)
		}
	}
}

func TestAReaderWhoseOpenerIsOutOfReachIsNotRefused(t *testing.T) {
	c := newClass(t, 1)
	root, _ := c.publish("week 1")
	opener, err := course.NewLibrary(c.store).Descend(t.Context(), root, "readers-000")
	must(t, err)
	c.store.SetCopies(opener.Key, 0)
	if _, err := c.enter(root, restrict.Unlock(c.students[0])); err == nil || errors.Is(err, client.ErrForbidden) {
		t.Error(err)
	}
}

func TestAnEnvelopeOfAnotherCourseIsNotPassedOn(t *testing.T) {
	c := newClass(t, 1)
	root, _ := c.publish("question 1")
	envelope, err := restrict.Read(t.Context(), course.NewLibrary(c.store), root)
	must(t, err)
	_, topErr := envelope.AsPublisher(t.Context(), c.lecturer, "shared@1")
	if _, err := envelope.Roster(t.Context(), c.lecturer, "shared@1"); !errors.Is(topErr, client.ErrForbidden) || !errors.Is(err, client.ErrForbidden) {
		t.Error(topErr, err)
	}
}

func BenchmarkTheLargestClassIsEnclosed(b *testing.B) {
	c := newClass(b, restrict.MaxReaders)
	for b.Loop() {
		c.publish("week 1")
	}
}
