package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/disk"
	"driftwood/internal/known"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/tag"
)

// A department is some labs and a lecturer, in a network that frees space.
type department struct {
	*testing.T
	*localtest.Network
	lab, lecturer *localnet.Node
}

func newDepartment(t *testing.T, labs int, wait string) department {
	t.Parallel()
	return foundDepartment(t, labs, wait)
}

// newFreeingDepartment is for a story that cannot end while freeing is off.
func newFreeingDepartment(t *testing.T, labs int, wait string) department {
	t.Parallel()
	known.Issue(t, spaceStays)
	return foundDepartment(t, labs, wait)
}

func foundDepartment(t *testing.T, labs int, wait string) department {
	d := department{T: t, Network: localtest.Start(t, labs)}
	d.lab = d.Nodes()[0]
	d.Put(d.lab, nil)
	d.lecturer = d.add(localnet.Spec{Name: "lecturer", Campus: "north", NoStore: true})
	d.setWait(wait)
	return d
}

func (d department) add(spec localnet.Spec) *localnet.Node {
	d.Helper()
	node, err := d.Add(localtest.Context(d), spec)
	if err != nil {
		d.Fatal(err)
	}
	return node
}

// run returns all that a command prints.
func (d department) run(at *localnet.Node, code int, want string, args ...string) string {
	d.Helper()
	result := d.Program.Run(d, "", append(args, "--api", at.API)...)
	if result.Code != code || !regexp.MustCompile(want).MatchString(result.Stderr+result.Stdout) {
		d.Fatalf("%q: %+v, want code %d and %q", args, result, code, want)
	}
	return result.Stdout
}

func (d department) await(at *localnet.Node, want string, args ...string) {
	d.Helper()
	localtest.Eventually(d, func() error {
		if result := d.Program.Run(d, "", append(args, "--api", at.API)...); !regexp.MustCompile(want).MatchString(result.Stderr + result.Stdout) {
			return fmt.Errorf("%q: %+v, want %q", args, result, want)
		}
		return nil
	})
}

func (d department) order(want string, verb string, args ...string) {
	d.Helper()
	d.run(d.lab, 0, want, append([]string{"authority", verb, d.AuthorityDir()}, args...)...)
}

func (d department) setWait(wait string) {
	d.Helper()
	result := d.Program.Run(d, "", "authority", "free-after", d.AuthorityDir(), wait, "--yes", "--api", d.lab.API)
	if strings.Contains(result.Stderr, errFreeingIsOff.Error()) {
		return // the story goes on as far as it can
	} else if result.Code != 0 {
		d.Fatalf("%+v", result)
	}
	length, _ := parseWait(wait)
	localtest.Eventually(d, func() error {
		pending, err := d.lecturer.Client.Pending(d.Context(), client.PendingQuery{})
		if time.Duration(pending.WaitSeconds)*time.Second != length {
			return fmt.Errorf("the lecturer's node has %+v: %v", pending, err)
		}
		return nil
	})
}

// spaceStays is the symptom of the tests that need freeing.
const spaceStays = "space does not come back"

func (d department) isFreeing() bool {
	d.Helper()
	pending, err := client.Retry(d.Context(), time.Minute, func() (client.Pending, error) { return d.lab.Client.Pending(d.Context(), client.PendingQuery{}) })
	if err != nil {
		d.Fatal(err)
	}
	return pending.WaitSeconds > 0
}

func (d department) needFreeing() {
	d.Helper()
	if d.Failed() { // or the mark would hide that
		d.FailNow()
	}
	if !d.isFreeing() {
		d.Fatal(spaceStays)
	}
}

// treeOf has a file for each text, by that name.
func treeOf(t *testing.T, texts ...string) string {
	tree := coursetest.Tree{}
	for _, text := range texts {
		tree[text] = []byte(text)
	}
	return tree.Write(t)
}

func (d department) publish(at *localnet.Node, name string, texts ...string) (key string) {
	d.Helper()
	return strings.TrimSpace(d.run(at, 0, "", "publish", treeOf(d.T, texts...), "--name", name))
}

func keyOf(text string) string { return client.KeyOf([]byte(text)) }

// awaitFreed waits until no lab has a copy, and the network says why.
func (d department) awaitFreed(keys ...string) {
	d.Helper()
	d.needFreeing()
	for _, key := range keys {
		localtest.Eventually(d, func() error {
			if _, err := d.lab.Client.Where(d.Context(), key); d.copies(key) > 0 || !errors.Is(err, client.ErrFreed) {
				return fmt.Errorf("%s has %d copies: %v", key, d.copies(key), err)
			}
			return nil
		})
	}
}

// copies looks on the disks, since a cache may have what they lack.
func (d department) copies(key string) (n int) {
	for _, node := range d.Nodes() {
		if response, err := node.Client.Do(d.Context(), http.MethodGet, "/v1/local/blobs/"+key, nil); err == nil {
			response.Body.Close()
			n++
		}
	}
	return n
}

func (d department) expectKept(texts ...string) {
	d.Helper()
	for _, text := range texts {
		if copies := d.copies(keyOf(text)); copies < 3 {
			d.Errorf("%q has %d copies", text, copies)
		}
	}
}

// outlast returns once a retirement that begins now has been freed. So has any earlier one that is going to be.
func (d department) outlast() {
	d.Helper()
	if !d.isFreeing() {
		return
	}
	text := fmt.Sprint("at ", time.Now().UnixNano())
	key := d.publish(d.lab, "clock", text)
	d.run(d.lab, 0, "", "course", "retire", "clock", "--all", "--yes")
	d.awaitFreed(key, keyOf(text))
}

func (d department) expectAnswer(address string, status int, want string, header ...string) {
	d.Helper()
	request, _ := http.NewRequestWithContext(d.Context(), http.MethodGet, address, nil)
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		d.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	if response.StatusCode != status || !bytes.Contains(body, []byte(want)) || (response.Header.Get("Retry-After") != "") != (status == http.StatusServiceUnavailable) {
		d.Errorf("%s: %s %v %.300s, want %d and %q", address, response.Status, response.Header, body, status, want)
	}
}

func TestALecturerRetiresEditionsAndEverybodyIsToldPlainly(t *testing.T) {
	d := newFreeingDepartment(t, 4, "30d")
	student := d.add(localnet.Spec{Name: "student", Campus: "south", NoStore: true})
	lecture := coursetest.Random(1, 9e6)
	firstTree := coursetest.Tree{"one": []byte("one"), "always": []byte("always"), "lecture": lecture}.Write(t)
	first := strings.TrimSpace(d.run(d.lecturer, 0, "", "publish", firstTree, "--name", "algebra"))
	studentsCopy := filepath.Join(t.TempDir(), "copy")
	d.run(student, 0, "", "follow", first)
	d.run(student, 0, "", "fetch", "algebra", "-o", studentsCopy)
	d.publish(d.lecturer, "algebra", "two", "always")
	d.publish(d.lecturer, "algebra", "three", "always")

	d.run(d.lecturer, exitFailed, `(?s)will go:\n2 .*\n1 .*edition 3.*nothing was changed`, "course", "retire", "algebra", "--before", "3")
	d.run(d.lecturer, exitUsage, "none would stay", "course", "retire", "algebra", "--before", "30", "--yes")
	d.run(d.lecturer, exitNotFound, "no course", "course", "retire", "algbra", "--all", "--yes")
	d.run(student, exitRefused, "its owner", "course", "retire", "algebra", "--all", "--yes")
	if result := d.Program.Run(t, "Y\r\n", "course", "retire", "algebra", "--before", "3", "--api", d.lecturer.API); !strings.Contains(result.Stdout, "Retired.") {
		t.Fatalf("after a yes: %+v", result)
	}
	d.expectAnswer(d.lab.Client.URL("/files/algebra/one?edition=1-"+first[:12]), http.StatusGone, "retired")
	const aboutToGo = "algebra@.* retired editions .* stay while freeing is off"
	d.await(d.lecturer, "(?s)"+aboutToGo, "usage")
	d.await(d.lecturer, "9.. MB is retired", "usage")
	d.await(student, aboutToGo, "check", "algebra")
	for _, asker := range []*localnet.Node{student, d.lab} { // of which only a publisher can ask about many blobs at once
		d.await(asker, "to keep it.*\nretired +\\.\nretired +lecture\nretired +one\n$", "check", first)
	}
	d.await(student, "1 retirement is waiting", "health")
	d.await(d.lab, aboutToGo, "authority", "courses", d.AuthorityDir())

	d.run(d.lecturer, 0, "files of edition 2", "course", "revert", "algebra", "2")
	d.setWait("1s")
	d.awaitFreed(first, keyOf("one"))
	d.expectKept("two", "three", "always")
	d.run(d.lecturer, 0, "It is sound", "check", "algebra")
	d.await(d.lecturer, `algebra@\S+ +\d+ kB\n`, "usage")
	d.await(d.lab, "(?s)All is well.*none: 0.*freed, which is no loss", "health")

	d.expectAnswer(student.Client.URL("/files/"+first+"/one"), http.StatusOK, "one")
	d.Kill(student) // or it may hand its copy on, and so may the lecturer's cache
	d.Kill(d.lecturer)
	newcomer := d.add(localnet.Spec{Name: "newcomer", Campus: "east", NoStore: true, Flags: []string{"--public", "127.0.0.1:0"}})
	for _, command := range [][]string{{"get", first}, {"ls", first}, {"check", first}, {"where", first}, {"follow", first}, {"fetch", client.KeyOf(lecture), "-o", filepath.Join(t.TempDir(), "x")}} {
		d.run(newcomer, exitRefused, "retired", append(command, "--retry=1h")...)
	}
	d.run(newcomer, exitRefused, "retired", "fetch", first, "-o", studentsCopy, "--retry=1h")
	for _, path := range []string{"/v1/blobs/" + first, "/files/" + first + "/one", "/files/" + first + "?zip", "/dav/" + first + "/one"} {
		d.expectAnswer(newcomer.Client.URL(path), http.StatusServiceUnavailable, `"freed":true`)
	}
	status, _ := newcomer.Client.Status(t.Context())
	d.expectAnswer(status.PublicURL+"/files/"+first+"/one", http.StatusServiceUnavailable, `"freed":true`)
	d.expectAnswer(newcomer.Client.URL("/s3/"+first+"/one"), http.StatusServiceUnavailable, "<Code>Freed")
	d.expectAnswer(newcomer.Client.URL("/files/"+first+"/one"), http.StatusServiceUnavailable, "This has been retired", "Sec-Fetch-Dest", "document")
	if kept, _ := os.ReadFile(filepath.Join(studentsCopy, "lecture")); !bytes.Equal(kept, lecture) {
		t.Error("the student's copy is damaged")
	}

	d.lecturer = d.add(d.lecturer.Spec)
	d.run(d.lecturer, exitRefused, "too late", "course", "revert", "algebra", "1", "--retry=1h")
	d.run(d.lecturer, 0, "of which 9.0 MB was new", "publish", firstTree, "--name", "algebra")
	d.outlast()
	d.run(newcomer, 0, "It is sound", "check", "algebra")
}

func TestWhatOthersWantOutlastsACourse(t *testing.T) {
	d := newFreeingDepartment(t, 4, "1s")
	d.publish(d.lecturer, "algebra", "its own", "in tides", "put", "pushed")
	named := d.publish(d.lecturer, "algebra", "named")
	d.publish(d.lab, "tides", "in tides")
	d.Put(d.lab, []byte("put"))
	if _, err := client.Retry(t.Context(), time.Minute, func() (client.Edition, error) { return d.lab.Client.SetCourse(t.Context(), "copy", named) }); err != nil {
		t.Fatal(err)
	}
	batch := fmt.Sprintf(`{"operation":"upload","objects":[{"oid":%q,"size":6}]}`, keyOf("pushed"))
	response, err := d.lab.Client.Do(t.Context(), http.MethodPost, "/lfs/objects/batch", strings.NewReader(batch))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if answer, _ := io.ReadAll(response.Body); !bytes.Contains(answer, []byte(keyOf("pushed"))) || bytes.Contains(answer, []byte("href")) {
		t.Fatalf("Git LFS is not told to skip its upload: %s", answer)
	}

	d.run(d.lecturer, 0, "No edition stays", "course", "retire", "algebra", "--all", "--yes")
	d.awaitFreed(keyOf("its own"))
	d.outlast()
	d.expectKept("in tides", "put", "pushed", "named")
	d.run(d.lab, exitRefused, "retired by its publisher", "ls", "algebra")
	d.run(d.lab, 0, "", "course", "retire", "tides", "--all", "--yes")
	d.awaitFreed(keyOf("in tides"))
}

// holding is a way to a node's API that stops at the first request to name an edition.
func (d department) holding(node *localnet.Node) (api string, reached <-chan struct{}, resume func()) {
	target, _ := url.Parse(node.Client.URL(""))
	proxy, arrived, resumed := httputil.NewSingleHostReverseProxy(target), make(chan struct{}), make(chan struct{})
	arrive := sync.OnceFunc(func() { close(arrived) })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && strings.HasPrefix(r.URL.Path, "/v1/courses/") {
			arrive()
			<-resumed
		}
		proxy.ServeHTTP(w, r)
	}))
	resume = sync.OnceFunc(func() { close(resumed) })
	d.Cleanup(func() { resume(); server.Close() })
	return server.Listener.Addr().String(), arrived, resume
}

// pausePublishing returns once a publication has sent all its files. Its result lets that go on, and expects it to send them again.
func (d department) pausePublishing(node *localnet.Node, name string, texts ...string) (finish func()) {
	api, reached, resume := d.holding(node)
	published, tree := make(chan localtest.Result, 1), treeOf(d.T, texts...)
	token, err := os.ReadFile(filepath.Join(node.DataDir(), "api-token"))
	if err != nil {
		d.Fatal(err)
	}
	go func() {
		published <- d.Program.Run(d, "", "publish", tree, "--name", name, "--api", api, "--token", strings.TrimSpace(string(token)))
	}()
	select {
	case <-reached:
	case result := <-published:
		d.Fatalf("%+v", result)
	}
	return func() {
		resume()
		if result := <-published; result.Code != 0 || !strings.Contains(result.Stderr, "sent again") {
			d.Fatalf("%+v", result)
		}
	}
}

// No record has come meanwhile, so the upload's stamp is still the right one.
func TestAPublicationThatIsPausedAcrossTheOperatorsRetirementAndALateUndoIsSentAgain(t *testing.T) {
	d := newFreeingDepartment(t, 4, "1s")
	d.publish(d.lecturer, "algebra", "old")
	finish := d.pausePublishing(d.lecturer, "algebra", "new")
	root := coursetest.NewStore()
	d.run(d.lecturer, 0, "new", "ls", root.AddFolder("", root.AddSmallFile("new", "new")).Key.String()) // so its node has that in its cache
	d.order("", "retire", "algebra@"+d.lecturer.ID)
	d.awaitFreed(keyOf("old"), keyOf("new"))
	d.order("do not come back", "retire", "algebra@"+d.lecturer.ID, "--undo")
	d.await(d.lecturer, "^1 ", "course", "editions", "algebra")
	finish()
	d.outlast()
	d.expectKept("new")
}

func TestATakedownInAllEditionsPassesOverThoseThatWereFreed(t *testing.T) {
	d := newFreeingDepartment(t, 4, "1s")
	publish := func(marks string) string {
		return strings.TrimSpace(d.run(d.lecturer, 0, "", "publish", coursetest.Tree{"marks": []byte(marks)}.Write(t), "--name", "algebra"))
	}
	first, _, _ := publish("one"), publish("two"), publish("three")
	d.run(d.lecturer, 0, "", "course", "retire", "algebra", "--edition", "1", "--yes")
	d.awaitFreed(first)
	d.order("Edition 1 was retired and freed", "takedown", "algebra/marks", "--all-editions")
	d.run(d.lab, exitRefused, "taken down", "get", keyOf("two"))
}

func TestAPublicationThatIsPausedAcrossARetirementIsSentAgain(t *testing.T) {
	d := newFreeingDepartment(t, 6, "1s")
	assistant := d.add(localnet.Spec{Name: "assistant", Campus: "south", NoStore: true})
	d.publish(d.lecturer, "algebra", "old")
	d.publish(d.lecturer, "algebra", "current")
	d.run(d.lecturer, 0, "", "course", "share", "algebra", assistant.ID)
	finish := d.pausePublishing(assistant, "algebra", "old", "new")
	d.run(d.lecturer, 0, "", "course", "retire", "algebra", "--before", "3", "--yes")
	d.awaitFreed(keyOf("old"), keyOf("new"))
	finish()
	d.outlast()
	d.expectKept("old", "new", "current")
	where, err := d.lab.Client.Where(t.Context(), keyOf("new"))
	if err != nil {
		t.Fatal(err)
	}
	for _, holder := range where.Holders[:2] {
		d.Kill(d.Node(holder.ID))
	}
	d.run(d.lecturer, 0, "^new$", "get", keyOf("new"), patient)
}

func TestARetirementThatIsCutShortFreesNothingUntilItIsRepeated(t *testing.T) {
	d := newFreeingDepartment(t, 4, "1s")
	d.publish(d.lecturer, "algebra", "old", "always")
	d.publish(d.lecturer, "algebra", "always")
	record, err := client.Retry(t.Context(), time.Minute, func() (client.Edition, error) {
		return d.lecturer.Client.Retire(t.Context(), "algebra", client.Retiring{Before: 2})
	})
	if err != nil {
		t.Fatal(err)
	}
	d.Kill(d.lecturer)
	d.lecturer = d.add(d.lecturer.Spec)
	if _, err := d.lecturer.Client.Release(t.Context(), record); !errors.Is(err, client.ErrPrecondition) {
		t.Errorf("after a restart Release = %v", err)
	}
	d.outlast()
	d.expectKept("old", "always")

	for delay := time.Duration(0); delay < 300*time.Millisecond; delay = 2*delay + 10*time.Millisecond {
		ctx, cancel := context.WithTimeout(t.Context(), delay)
		if record, err := d.lecturer.Client.Retire(t.Context(), "algebra", client.Retiring{Before: 2}); err == nil {
			_, _ = d.lecturer.Client.Release(ctx, record) // it is killed amid that
		}
		cancel()
		d.Kill(d.lecturer)
		d.lecturer = d.add(d.lecturer.Spec)
	}
	d.run(d.lecturer, 0, "an interrupted retirement", "course", "retire", "algebra", "--before", "2", "--yes", patient)
	d.awaitFreed(keyOf("old"))
	d.outlast()
	d.run(d.lab, 0, "It is sound", "check", "algebra")
}

func TestAPublisherAtItsQuotaRetiresAFailedUploadAndGetsTheRoomBack(t *testing.T) {
	d := newFreeingDepartment(t, 4, "1s")
	d.order("", "quota", "2MB")
	for _, node := range d.Nodes() {
		d.await(node, "of a quota of 2.0 MB", "usage")
	}
	large := coursetest.Tree{}
	for i := range 40 {
		large[fmt.Sprint(i)] = coursetest.Random(byte(i), 500e3)
	}
	d.run(d.lecturer, exitRefused, "quota", "publish", large.Write(t), "--name", "algebra")
	d.run(d.lecturer, 0, "failed uploads", "course", "retire", "algebra", "--all", "--yes")
	d.needFreeing()
	d.await(d.lecturer, `in all +\d+ kB`, "usage")
	d.publish(d.lecturer, "algebra", "small")
	d.outlast()
	d.run(d.lab, 0, "It is sound", "check", "algebra")
}

func TestTheOperatorRetiresCoursesAndUndoesThat(t *testing.T) {
	d := newFreeingDepartment(t, 4, "30d")
	d.publish(d.lecturer, "algebra", "vectors", "shared")
	d.publish(d.lecturer, "tides", "moon")
	d.publish(d.lab, "physics", "shared")
	d.Put(d.lecturer, []byte("put"))
	algebra, dir := "algebra@"+d.lecturer.ID, d.AuthorityDir()
	d.run(d.lab, exitUsage, "full name", "authority", "retire", dir, "algebra")
	d.run(d.lab, exitNotFound, "nothing was retired", "authority", "retire", dir, "algbra@"+d.lecturer.ID)
	d.run(d.lab, exitUsage, "not revoked", "authority", "retire", dir, d.lecturer.ID)

	d.order("Nothing is deleted", "retire", algebra)
	d.await(d.lecturer, "retired by the network's operator", "ls", "algebra")
	d.await(d.lecturer, "algebra@.* the operator retired all of it", "usage")
	d.run(d.lecturer, exitRefused, "operator", "publish", treeOf(t, "more"), "--name", "algebra")
	d.await(d.lab, `"total": ?0`, "search", "algebra", "--json")
	d.order("^Node", "retire", algebra, "--undo")
	d.await(d.lecturer, "vectors", "ls", "algebra")
	d.setWait("1s")
	d.outlast()
	d.expectKept("vectors", "moon", "put")

	d.order("", "revoke", d.lecturer.ID)
	d.Kill(d.lecturer)
	leaver := d.lecturer.ID
	d.lecturer = d.lab
	d.setWait("30d")
	d.order("(?s)algebra@.*tides@|tides@.*algebra@", "retire", leaver)
	d.await(d.lab, "(?m)^retired ", "check", keyOf("put"))
	if _, err := course.Remote(d.lab.Client).Copies(course.OnlyLasting(t.Context()), blob.KeyOf([]byte("put"))); !errors.Is(err, client.ErrPrecondition) {
		t.Errorf("to `git lfs prune` a put that is about to go is %v", err)
	}
	d.setWait("1s")
	d.awaitFreed(keyOf("vectors"), keyOf("moon"), keyOf("put"))
	d.expectKept("shared")
	d.run(d.lab, exitRefused, "operator", "ls", "tides")
	d.order("do not come back", "retire", leaver, "--undo")
}

func TestARestrictedCourseIsRetiredAndBroughtBackForItsPresentReaders(t *testing.T) {
	d := newFreeingDepartment(t, 4, "1s")
	classOf := func(reader *localnet.Node) string {
		return filepath.Join(coursetest.Tree{"class": []byte(d.run(reader, 0, "", "course", "reader-key"))}.Write(t), "class")
	}
	labs := slices.DeleteFunc(d.Nodes(), func(n *localnet.Node) bool { return n == d.lecturer }) // who reads every edition
	former, present := labs[1], labs[2]
	tree := coursetest.Tree{"lecture": coursetest.Random(1, 9e6), "notes": []byte("notes")}
	first := strings.TrimSpace(d.run(d.lecturer, 0, "", "publish", treeOf(t, "draft"), "--name", "exam", "--readers", classOf(former)))
	d.run(d.lecturer, 0, "", "publish", tree.Write(t), "--name", "exam")
	d.run(d.lecturer, 0, "", "course", "retire", "exam", "--before", "2", "--yes")
	d.awaitFreed(first)
	d.run(d.lecturer, 0, "", "publish", treeOf(t, "resit"), "--name", "exam", "--readers", classOf(present))
	d.setWait("30d")
	d.run(d.lecturer, 0, "", "course", "retire", "exam", "--all", "--yes")
	d.run(d.lecturer, 0, "", "course", "revert", "exam", "2")
	d.setWait("1s")
	d.outlast()
	copied := t.TempDir()
	d.run(present, 0, "", "fetch", "exam", "-o", copied)
	tree.Check(t, copied)
	d.run(former, exitRefused, "", "ls", "exam")
}

func TestASealedExamOpensAfterItsNewestEditionWasFreed(t *testing.T) {
	d := newDepartment(t, 4, "1s")
	classOf := func(reader *localnet.Node) string {
		return filepath.Join(coursetest.Tree{"class": []byte(d.run(reader, 0, "", "course", "reader-key"))}.Write(t), "class")
	}
	labs := slices.DeleteFunc(d.Nodes(), func(n *localnet.Node) bool { return n == d.lecturer }) // who reads every edition
	former, present := labs[1], labs[2]
	d.run(d.lecturer, 0, "", "publish", treeOf(t, "right"), "--name", "exam", "--readers", classOf(former), "--sealed")
	d.run(d.lecturer, 0, "", "publish", coursetest.Tree{"wrong": coursetest.Random(1, 1e6)}.Write(t), "--name", "exam", "--readers", classOf(present))
	for range 2 {
		d.run(d.lecturer, 0, "", "course", "retire", "exam", "--edition", "2", "--yes")
	}
	d.outlast()
	if d.isFreeing() {
		d.await(d.lecturer, `exam@\S+ +\d+ kB\n`, "usage")
	}
	d.Kill(d.lecturer)
	if err := os.RemoveAll(d.lecturer.DataDir()); err != nil { // with its cache
		t.Fatal(err)
	}
	d.lecturer = d.add(d.lecturer.Spec)
	d.run(d.lecturer, 0, "", "course", "open", "exam")
	d.await(present, "right", "ls", "exam")
	d.run(former, exitRefused, "", "ls", "exam")
}

func TestAnUndoThatStopsNothingFails(t *testing.T) {
	d := newDepartment(t, 4, "30d")
	algebra, dir := "algebra@"+d.lecturer.ID, d.AuthorityDir()
	d.publish(d.lecturer, "algebra", "vectors")
	d.publish(d.lecturer, "tides", "moon")
	d.order("", "retire", "tides@"+d.lecturer.ID)
	d.await(d.lecturer, "tides@.* the operator retired", "usage")
	d.run(d.lab, exitFailed, "(?s)tides@.* Those files .*stop none", "authority", "retire", dir, "tide@"+d.lecturer.ID, "--undo")
	d.order("", "retire", "tides@"+d.lecturer.ID, "--undo")
	d.order("", "retire", "tides@"+d.lecturer.ID, "--undo")

	d.run(d.lecturer, 0, "", "course", "retire", "algebra", "--all", "--yes")
	for _, what := range []string{algebra, d.lecturer.ID} {
		d.run(d.lab, exitFailed, "(?s)its owner retired.*authority replace", "authority", "retire", dir, what, "--undo")
	}
	d.order("", "retire", algebra)
	d.await(d.lecturer, "algebra@.* the operator retired", "usage")
	d.order("(?s)its owner retired.*authority replace", "retire", algebra, "--undo")
}

func TestAnUndoThatReachesFewLabsSaysSo(t *testing.T) {
	d := newDepartment(t, 4, "30d")
	d.publish(d.lecturer, "algebra", "vectors")
	algebra := "algebra@" + d.lecturer.ID
	d.order("", "retire", algebra)
	d.order("^Node", "retire", algebra, "--undo")
	for _, other := range d.Nodes() {
		if other.ID != d.lab.ID {
			d.Kill(other)
		}
	}
	const warning = "may not reach most lab machines"
	d.await(d.lab, warning, "authority", "retire", d.AuthorityDir(), algebra, "--undo")
	if d.isFreeing() {
		d.order(warning, "revoke", d.lecturer.ID)
	}
	d.order(warning, "free-after", "never")
}

func TestANetworkThatLostAnUndoAndAWaitIsGivenThemAgain(t *testing.T) {
	d := newDepartment(t, 4, "never")
	algebra := "algebra@" + d.lecturer.ID
	d.publish(d.lecturer, "algebra", "vectors")
	d.order("", "retire", algebra)
	d.Kill(d.lecturer)
	labs, backups := slices.DeleteFunc(d.Nodes(), func(n *localnet.Node) bool { return n.ID == d.lecturer.ID }), map[string][]byte{}
	for _, lab := range labs {
		path := filepath.Join(lab.DataDir(), disk.OrdersFile)
		localtest.Eventually(t, func() (err error) {
			if backups[path], err = os.ReadFile(path); !bytes.Contains(backups[path], []byte("algebra")) {
				return fmt.Errorf("%s lacks the retirement: %v", path, err)
			}
			return nil
		})
	}
	d.order("", "retire", algebra, "--undo")
	d.order("", "free-after", "never")
	for _, lab := range labs {
		d.Kill(lab)
	}
	for path, orders := range backups {
		if err := os.WriteFile(path, orders, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, lab := range labs {
		d.lab = d.add(lab.Spec)
	}
	d.await(d.lab, "retired by the network's operator", "ls", "algebra")
	d.order("Giving it those 2 again", "vouch", "--withdraw")
	d.await(d.lab, "vectors", "ls", "algebra")
	if pending, err := d.lab.Client.Pending(t.Context(), client.PendingQuery{}); pending.LastOrder != 4 {
		t.Errorf("%+v, %v", pending, err)
	}
}

func TestANewKeyStopsAThiefsRetirement(t *testing.T) {
	d := newFreeingDepartment(t, 4, "30d")
	d.publish(d.lecturer, "algebra", "vectors")
	d.run(d.lecturer, 0, "", "course", "retire", "algebra", "--all", "--yes")
	d.await(d.lab, "1 retirement is waiting", "health")
	d.order("", "replace", d.lecturer.ID, "--out", filepath.Join(t.TempDir(), "credential"))
	d.Kill(d.lecturer)
	d.lecturer = d.lab
	d.setWait("1s")
	d.needFreeing()
	d.outlast()
	d.expectKept("vectors")
}

func TestCheckFindsAReleaseThatNoRetirementAccountsFor(t *testing.T) {
	newest := &client.Edition{Number: 9, LastRetirement: 7, Confirmed: true}
	for below, isDoomed := range map[uint32]bool{3: false, 8: false, 9: true, 1 << 30: true} {
		if err := checkNotDoomed(newest, &client.Pending{Retirements: []client.Retirement{{Below: below}}}); (err != nil) != isDoomed {
			t.Errorf("for a release below %d: %v", below, err)
		}
	}
}

func TestAWaitHasAUnit(t *testing.T) {
	for text, want := range map[string]time.Duration{"30d": 30 * oneDay, "36h": 36 * time.Hour, "1s": time.Second, "never": 0,
		"30": -1, "0": -1, "0d": -1, "-1d": -1, "d": -1, "1ms": -1, "3651d": -1, "99999999999d": -1, "30 days": -1, "": -1} {
		if wait, err := parseWait(text); (err != nil) != (want < 0) || err == nil && wait != want {
			t.Errorf("%q is %v: %v", text, wait, err)
		}
	}
}

func TestAWaitIsRefusedAndSignsNothing(t *testing.T) {
	d := newDepartment(t, 4, "never")
	d.run(d.lab, exitFailed, "could delete files that are still wanted", "authority", "free-after", d.AuthorityDir(), "30d")
	if pending, err := d.lab.Client.Pending(t.Context(), client.PendingQuery{}); err != nil || pending.LastOrder != 1 {
		t.Errorf("%+v, %v", pending, err)
	}
}

func TestWhileAnOldWaitIsSignedNobodyIsToldThatRetiredFilesStay(t *testing.T) {
	d := newDepartment(t, 3, "never")
	issuer, err := authority.Open(d.AuthorityDir())
	if err == nil {
		err = signAll(d.Context(), issuer, d.lab.Client, []member.Order{member.WaitOrder(tag.Wait{Number: 9, Length: time.Hour})}, time.Now())
	}
	if err != nil {
		t.Fatal(err)
	}
	const warning = "deleted after 60 minutes by any lab machine that is not upgraded"
	d.await(d.lecturer, warning, "health")
	for _, text := range []string{"one", "two"} {
		d.run(d.lecturer, 0, "", "publish", treeOf(t, text), "--name", "algebra")
	}
	d.run(d.lecturer, 0, warning, "course", "retire", "algebra", "--before", "2", "--yes")
	d.setWait("never")
	d.await(d.lab, "nothing is deleted while freeing is off", "health")
}
