package main

import (
	"fmt"
	"testing"

	"driftwood/client"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

// addToAnnex starts a node that neither caches nor stores, on a campus that has no copy of anything.
func (f *faculty) addToAnnex(t *testing.T, name string, isLab bool) *localnet.Node {
	spec := localnet.Spec{Name: name, Campus: "annex", AlwaysOn: isLab, Flags: []string{"--cache-size", "1", "--store-size", "1"}}
	node, err := f.Add(localtest.Context(t), spec)
	if err != nil {
		t.Fatal(err)
	}
	f.Grow(0)
	return node
}

func TestALabMachineServesItsCampusTheCoursesThatItFollows(t *testing.T) {
	t.Parallel()
	f, notes := newFaculty(t, 3), coursetest.Random(1, 1<<20)
	f.publish(coursetest.Tree{"notes.pdf": notes})
	lab := f.addToAnnex(t, "follower", true)
	f.expect(0, "whole", "follow", "algebra", "--api", lab.API)
	if status, err := lab.Client.Status(t.Context()); err != nil || status.Read.Elsewhere < int64(len(notes)) {
		t.Errorf("the lab machine has read %+v, %v", status.Read, err)
	}
	f.addToAnnex(t, "another", true)
	student := f.addToAnnex(t, "student", false)
	f.restart(lab)

	localtest.Eventually(t, func() error {
		if _, err := student.Client.Get(t.Context(), client.KeyOf(notes)); err != nil {
			return err
		}
		if status, err := student.Client.Status(t.Context()); err != nil || status.Read.Campus < int64(len(notes)) {
			return fmt.Errorf("the student has read %+v, %v", status.Read, err)
		}
		return nil
	})
	f.expect(0, "1.0 MiB from this campus", "status", "--api", student.API)
}

func TestACampusThatIsCutOffOpensByNameWhatItsLabMachineFollows(t *testing.T) {
	t.Parallel()
	f := newFaculty(t, 3)
	edition := f.publish(coursetest.Tree{"notes": []byte("week 1")})
	lab, student := f.addToAnnex(t, "follower", true), f.addToAnnex(t, "student", false)
	f.expect(0, "whole", "follow", "algebra", "--api", lab.API)
	for _, node := range f.Nodes() {
		if node != lab && node != student {
			f.Kill(node)
		}
	}
	f.restart(lab) // so that it has only what is on its disk
	open := func(ref string) error {
		answer, err := student.Client.Do(t.Context(), "GET", "/files/"+ref+"/notes", nil)
		if err != nil {
			return err
		}
		return answer.Body.Close()
	}
	localtest.Eventually(t, func() error { return open(edition.Key) })
	if err := open("algebra"); err != nil {
		t.Error("the course opens by its key, but not by its name:", err)
	}
}
