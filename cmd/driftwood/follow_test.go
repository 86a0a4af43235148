package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

// stopAllBut kills every other node.
func (f *faculty) stopAllBut(student *localnet.Node) {
	for _, node := range f.Nodes() {
		if node != student {
			f.Kill(node)
		}
	}
}

// playsAlone seeks in the lecture by the course's name as a browser does, and fetches the whole course.
func (f *faculty) playsAlone(student *localnet.Node, tree coursetest.Tree) {
	f.Helper()
	const from = 3_000_000
	localtest.Eventually(f.T, func() error { // a node that has just started first waits for the authority's orders
		request, _ := http.NewRequestWithContext(f.Context(), "HEAD", student.Client.URL("/files/algebra/lecture.mp4"), nil)
		opened, err := student.Client.HTTP.Do(request)
		if err != nil {
			return err
		}
		if opened.Body.Close(); opened.StatusCode == http.StatusServiceUnavailable {
			return errors.New(opened.Status)
		}
		request.Method = "GET"
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", from))
		request.Header.Set("If-Range", opened.Header.Get("ETag"))
		answer, err := student.Client.HTTP.Do(request)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		body, err := io.ReadAll(answer.Body)
		if answer.StatusCode == http.StatusServiceUnavailable {
			return fmt.Errorf("%s", body)
		}
		if !bytes.Equal(body, tree["lecture.mp4"][from:]) || answer.Header.Get(client.ConfirmedHeader) != "false" {
			f.Fatalf("got %s, %v, %.200q, %v", answer.Status, answer.Header, body, err)
		}
		return nil
	})
	f.fetch(student, tree, "unconfirmed")
}

func (f *faculty) awaitFollow(student *localnet.Node, isSo func(client.Follow) bool) {
	f.Helper()
	localtest.Eventually(f.T, func() error {
		if got, err := student.Client.Following(f.Context(), "algebra"); err != nil || !isSo(got) {
			return fmt.Errorf("it is %+v, %v", got, err)
		}
		return nil
	})
}

func TestAFollowedCourseKeepsUpAndPlaysAloneAfterARestartToo(t *testing.T) {
	t.Parallel()
	f := newFaculty(t, 3)
	tree := coursetest.Tree{"lecture.mp4": coursetest.Random(1, 6<<20), "week/notes": []byte("a draft"), "empty": {}}
	f.publish(tree)
	student := f.Grow(1, "--cache-size", "1", "--store-size", "1")[0]
	f.expect(exitNotFound, "weak", "follow", "algebra/weak", "--api", student.API)
	f.expect(0, "kB on disk, only week", "follow", "algebra/week", "--api", student.API)
	f.expect(0, "whole, edition 1, 6.3 MB on disk", "follow", "algebra/", "--api", student.API)
	tree["week/notes"] = []byte("corrected")
	second := f.publish(tree)
	f.awaitFollow(student, func(got client.Follow) bool { return got.Whole.Key == second.Key })

	f.stopAllBut(student)
	f.playsAlone(student, tree)
	student = f.restart(student)
	f.playsAlone(student, tree)

	f.expect(0, "algebra@"+f.lecturer.ID, "following", "--api", student.API)
	f.expect(0, "frees 6.3 MB", "unfollow", "algebra", "--api", student.API)
	f.expect(exitNotFound, "does not follow", "unfollow", "algebra", "--api", student.API)
}

func TestAFollowedCoursePlaysAloneInTheMiddleOfAnUpdate(t *testing.T) {
	t.Parallel()
	f := newFaculty(t, 3)
	tree := coursetest.Tree{"lecture.mp4": coursetest.Random(1, 6<<20)}
	f.publish(tree)
	student := f.Grow(1, "--cache-size", "1", "--store-size", "1")[0]
	f.expect(0, "whole", "follow", "algebra", "--api", student.API)

	// The new lecture is never put, so the update stays in its middle.
	file := func(name, text string) manifest.Entry {
		key := blob.KeyOf([]byte(text))
		return manifest.Entry{Name: name, Kind: manifest.KindFile, Key: key, Sum: key, Size: int64(len(text))}
	}
	f.Put(f.lecturer, []byte("this arrives"))
	root := f.Put(f.lecturer, manifest.Folder{file("errata", "this arrives"), file("lecture.mp4", "never")}.Encode())
	localtest.Eventually(t, func() error {
		_, err := f.lecturer.Client.SetCourse(t.Context(), "algebra", root.Key)
		return err
	})
	f.awaitFollow(student, func(got client.Follow) bool { return got.Coming != nil && got.Size-got.Have == int64(len("never")) })

	f.stopAllBut(student)
	f.playsAlone(student, tree)
	f.playsAlone(f.restart(student), tree)
}
