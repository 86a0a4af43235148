//go:build linux

package main

import (
	"net/http"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/known"
)

func TestEveryGuardJudgesTheCourseThatATitleWillChange(t *testing.T) {
	t.Parallel()
	s := openSeminar(t)
	lecturer, paper := s.labs[0], []byte("the corrected paper")
	s.tree = coursetest.Tree{"paper.txt": []byte("a draft")}
	s.publish(lecturer, "exam@"+lecturer.ID, "--readers", s.list(s.ada), "--sealed")
	if _, err := lecturer.Client.Do(t.Context(), "POST", "/v1/files?course=exam", strings.NewReader(string(paper))); client.StatusOf(err) != http.StatusForbidden {
		t.Errorf("an upload from the page gives %v", err)
	}
	s.tree["paper.txt"] = paper
	if corrected := s.publish(lecturer, "exam"); corrected.Code == "" {
		t.Errorf("the correction is not sealed: %+v", corrected)
	}
	s.expect(s.stranger, "/v1/blobs/"+client.KeyOf(paper), http.StatusNotFound, "")

	notes := s.publish(lecturer, "notes@"+lecturer.ID)
	fail(t, s.Program, exitFailed, "--allow-empty", "publish", t.TempDir(), "--name", "notes", "--api", lecturer.API)
	retired := decode[retirement](t, s.at(lecturer, "course", "retire", "notes", "--all", "--yes", "--json"))
	if len(retired.Going) != 1 || retired.Going[0].Key != notes.Key {
		t.Errorf("the retirement lists %+v", retired.Going)
	}
	s.at(lecturer, "course", "revert", "notes", "1")
	s.readsAll(s.stranger, "notes@"+lecturer.ID)
}

// v0.3.1's `publish` looks the name up, and goes on to put the files unless that gives an edition with no key.
func TestTheCommandOfV031SendsNoRestrictedCourseInTheClear(t *testing.T) {
	t.Parallel()
	known.Issue(t, "is stored in the clear")
	s := openSeminar(t)
	node, paper := s.labs[0].Client, "the corrected paper"
	s.tree = coursetest.Tree{"paper.txt": []byte("a draft")}
	s.publish(s.labs[0], "exam", "--readers", s.list(s.ada), "--sealed")
	if edition, err := node.Course(t.Context(), "exam"); err == nil && edition.Key == "" {
		return
	}
	succeed(t, s.Program, paper, "put", "-", "--api", s.labs[0].API, patient)
	if answer, _ := s.ask("GET", s.stranger.Client.URL("/v1/blobs/"+client.KeyOf([]byte(paper)))); answer.StatusCode == http.StatusOK {
		t.Error("the paper is stored in the clear")
	}
}
