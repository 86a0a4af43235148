//go:build linux

package main

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

// secretWord is in every name and every stretch of a restricted course.
const secretWord = "eigenvalue"

// A seminar has three labs, of which the first publishes, and three students' machines.
type seminar struct {
	*localtest.Network
	t                   *testing.T
	labs                []*localnet.Node
	ada, emmy, stranger *localnet.Node
	tree                coursetest.Tree
}

func openSeminar(t *testing.T) *seminar {
	s := &seminar{Network: localtest.Start(t, 3), t: t}
	s.labs = s.Nodes()
	s.ada, s.emmy, s.stranger = s.student("ada"), s.student("emmy", "--public", "127.0.0.1:0"), s.student("stranger")
	lecture := coursetest.Random(1, 13<<20)
	for at := 0; at < len(lecture)-len(secretWord); at += 4096 {
		copy(lecture[at:], secretWord)
	}
	s.tree = coursetest.Tree{"week-1/lecture.mp4": lecture, secretWord + ".md": []byte("# " + secretWord)}
	return s
}

func (s *seminar) student(name string, flags ...string) *localnet.Node {
	node, err := s.Add(localtest.Context(s.t), localnet.Spec{Name: name, Campus: "campus-1", NoStore: true, Flags: flags})
	if err != nil {
		s.t.Fatal(err)
	}
	return node
}

func (s *seminar) at(node *localnet.Node, args ...string) string {
	s.t.Helper()
	return strings.TrimSpace(succeed(s.t, s.Program, "", append(args, "--api", node.API)...))
}

func (s *seminar) list(readers ...*localnet.Node) string {
	text := "Name;Reader key\r\n"
	for _, node := range readers {
		text += node.Name + ";" + strings.ToUpper(s.at(node, "course", "reader-key")) + "\r\n"
	}
	return filepath.Join(coursetest.Tree{"class.csv": []byte(text)}.Write(s.t), "class.csv")
}

func (s *seminar) publish(by *localnet.Node, name string, flags ...string) publication {
	s.t.Helper()
	return decode[publication](s.t, s.at(by, append([]string{"publish", s.tree.Write(s.t), "--name", name, "--json"}, flags...)...))
}

// ask rides out "retry later". headers are names and values in turn.
func (s *seminar) ask(method, url string, headers ...string) (answer *http.Response, body []byte) {
	s.t.Helper()
	localtest.Eventually(s.t, func() (err error) {
		request, _ := http.NewRequestWithContext(s.t.Context(), method, url, nil)
		for i := 0; i < len(headers); i += 2 {
			request.Header.Set(headers[i], headers[i+1])
		}
		if answer, err = http.DefaultClient.Do(request); err != nil {
			return err
		}
		defer answer.Body.Close()
		if body, err = io.ReadAll(answer.Body); answer.StatusCode == http.StatusServiceUnavailable {
			return fmt.Errorf("%s: %s", url, body)
		}
		return err
	})
	return answer, body
}

func (s *seminar) expect(node *localnet.Node, path string, status int, says string) {
	s.t.Helper()
	if answer, body := s.ask("GET", node.Client.URL(path)); answer.StatusCode != status || !bytes.Contains(body, []byte(says)) {
		s.t.Errorf("%s gets %s for %s: %.300q, want %d and %q", node.Name, answer.Status, path, body, status, says)
	}
}

func (s *seminar) readsAll(node *localnet.Node, ref string) {
	s.t.Helper()
	copied := s.t.TempDir()
	s.at(node, "fetch", ref, "-o", copied)
	s.tree.Check(s.t, copied)
}

func (s *seminar) noDiskHasPlaintext() {
	s.t.Helper()
	var seen int
	_ = filepath.WalkDir(filepath.Dir(s.AuthorityDir()), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			content, _ := os.ReadFile(path)
			if seen += len(content); bytes.Contains(content, []byte(secretWord)) {
				s.t.Errorf("%s has plaintext", path)
			}
		}
		return nil
	})
	if seen < 3*len(s.tree["week-1/lecture.mp4"]) {
		s.t.Errorf("the disks have only %d bytes", seen)
	}
}

// everyGateway returns requests, each a method and a path, with what a reader's answer must have.
func (s *seminar) everyGateway(edition publication) map[string]string {
	lecture, inEdition := string(s.tree["week-1/lecture.mp4"]), fmt.Sprintf("algebra/@editions/edition-%d-%.12s", edition.Edition.Number, edition.Key)
	return map[string]string{
		"GET /files/algebra/week-1/lecture.mp4":                lecture,
		"GET /files/" + edition.Key + "/" + secretWord + ".md": secretWord,
		"GET /files/algebra/" + secretWord + ".md?view":        "<h1",
		"GET /files/" + inEdition + "/":                        secretWord,
		"GET /files/algebra/?zip":                              lecture,
		"GET /v1/files/algebra":                                secretWord,
		"GET /dav/" + inEdition + "/week-1/lecture.mp4":        lecture,
		"PROPFIND /dav/" + inEdition + "/":                     secretWord,
		"GET /s3/" + inEdition + "/week-1/lecture.mp4":         lecture,
		"GET /s3/" + edition.Key + "?list-type=2":              secretWord,
	}
}

func (s *seminar) readsByEveryGateway(node *localnet.Node, edition publication) {
	s.t.Helper()
	for call, has := range s.everyGateway(edition) {
		method, path, _ := strings.Cut(call, " ")
		answer, body := s.ask(method, node.Client.URL(path), "Depth", "1")
		if archive, err := zip.NewReader(bytes.NewReader(body), int64(len(body))); err == nil {
			body, _ = fs.ReadFile(archive, "algebra/week-1/lecture.mp4")
		}
		if answer.StatusCode/100 != 2 || !bytes.Contains(body, []byte(has)) || method == "GET" && answer.Header.Get("Cache-Control") != "no-store" {
			s.t.Errorf("%s: %s, %v, %.200q", call, answer.Status, answer.Header, body)
		}
	}
}

func (s *seminar) seeks(node *localnet.Node, path string, from int) {
	s.t.Helper()
	answer, body := s.ask("GET", node.Client.URL(path), "Range", fmt.Sprintf("bytes=%d-%d", from, from+99_999))
	if !bytes.Equal(body, s.tree["week-1/lecture.mp4"][from:from+100_000]) {
		s.t.Errorf("a seek in %s gives %s: %.200q", path, answer.Status, body)
	}
}

func TestARestrictedCourseOpensByEveryGatewayForItsReadersAlone(t *testing.T) {
	t.Parallel()
	s := openSeminar(t)
	edition := s.publish(s.labs[0], "algebra", "--readers", s.list(s.ada, s.emmy))
	s.seeks(s.emmy, "/files/algebra/week-1/lecture.mp4", 7_654_321)
	s.readsByEveryGateway(s.emmy, edition)
	s.readsAll(s.labs[0], "algebra")
	status, err := s.emmy.Client.Status(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	code := s.at(s.labs[0], "course", "code", "algebra")
	for call := range s.everyGateway(edition) { // emmy's node has all of it unlocked by now
		method, path, _ := strings.Cut(call, " ")
		for _, url := range []string{s.stranger.Client.URL(path), status.PublicURL + path, status.PublicURL + strings.Replace(path, "algebra", "algebra~"+code, 1)} {
			if answer, body := s.ask(method, url, "Depth", "1"); answer.StatusCode != http.StatusForbidden || !bytes.Contains(body, []byte("restricted")) {
				t.Errorf("%s %s: %s, %.200q", method, url, answer.Status, body)
			}
		}
	}
	fail(t, s.Program, exitRefused, "not on its list", "fetch", "algebra", "-o", t.TempDir(), "--api", s.stranger.API)
	s.at(s.stranger, "check", "algebra")
	s.at(s.stranger, "follow", "algebra")
	if os.Geteuid() == 0 {
		asOther := func(path string) string {
			return runAs(t, 54321, "curl", "-s", "--noproxy", "*", s.emmy.Client.URL(path))
		}
		for _, path := range []string{"/files/algebra/week-1/lecture.mp4", "/v1/unlocked/" + edition.Key, "/v1/courses/algebra/readers"} {
			if said := asOther(path); !strings.Contains(said, "another user's") {
				t.Errorf("another login gets %.200q for %s", said, path)
			}
		}
		if said := asOther("/files/algebra~" + code + "/" + secretWord + ".md"); said != "# "+secretWord {
			t.Errorf("with the code it gets %.200q", said)
		}
	}

	s.at(s.ada, "follow", "algebra")
	s.at(s.emmy, "follow", "algebra/week-1")
	s.noDiskHasPlaintext()
	for _, node := range s.Nodes() {
		s.Kill(node)
	}
	if err := os.RemoveAll(filepath.Join(s.emmy.DataDir(), "cache")); err != nil {
		t.Fatal(err)
	}
	s.emmy = s.student("emmy")
	s.seeks(s.emmy, "/files/"+edition.Key+"/week-1/lecture.mp4", 1_234_567)
	s.Kill(s.emmy)
	s.readsByEveryGateway(s.student("ada"), edition)
}

func TestARestrictedCourseStaysSoAsItsFilesAndReadersChange(t *testing.T) {
	t.Parallel()
	s := openSeminar(t)
	lecturer, assistant, notes := s.labs[0], s.labs[1], "/files/algebra/"+secretWord+".md"
	fail(t, s.Program, exitUsage, "--door", "publish", s.tree.Write(t), "--name", "algebra", "--api", lecturer.API,
		"--readers", filepath.Join(coursetest.Tree{"class": []byte("ada")}.Write(t), "class"))
	first := s.publish(lecturer, "algebra", "--readers", s.list(s.ada))
	if again := s.publish(lecturer, "algebra"); again.Edition.Number != 1 || again.Key != first.Key {
		t.Errorf("a repeat gives %+v", again.Edition)
	}
	s.expect(s.ada, notes, 200, secretWord)

	s.at(lecturer, "course", "readers", "algebra", s.list(s.emmy))
	s.expect(s.ada, notes, 403, "not on its list")
	s.expect(s.ada, "/files/"+first.Key+"/"+secretWord+".md", 200, secretWord)
	s.seeks(s.emmy, "/files/algebra/week-1/lecture.mp4", 7_654_321) // she cannot open the first edition, but sees that it had the same files

	if _, err := lecturer.Client.SetCourse(t.Context(), "algebra", first.Key); err != nil { // as the page goes back
		t.Fatal(err)
	}
	s.tree["week-1/lecture.mp4"] = append([]byte("a new title"), s.tree["week-1/lecture.mp4"]...)
	if next := s.publish(lecturer, "algebra"); next.Sent > 5<<20 || !next.Edition.Restricted {
		t.Errorf("an insertion gives %+v", next)
	}
	s.readsAll(s.emmy, "algebra")
	s.expect(s.ada, notes, 403, "not on its list")
	s.at(lecturer, "course", "revert", "algebra", "1")
	s.expect(s.ada, notes, 403, "not on its list")
	s.expect(s.emmy, notes, 200, secretWord)

	open := strings.TrimSpace(succeed(t, s.Program, "in the clear", "publish", "-", "--api", lecturer.API))
	if _, err := lecturer.Client.SetCourse(t.Context(), "algebra", open); client.StatusOf(err) != http.StatusForbidden {
		t.Errorf("to name an open tree gives %v", err)
	}
	if _, err := lecturer.Client.Do(t.Context(), "POST", "/v1/files?course=algebra", strings.NewReader(secretWord)); client.StatusOf(err) != http.StatusForbidden {
		t.Errorf("an upload from the page gives %v", err)
	}

	s.at(lecturer, "course", "share", "algebra", assistant.ID)
	fail(t, s.Program, exitRefused, "give its readers again", "publish", s.tree.Write(t), "--name", "algebra", "--api", assistant.API)
	fail(t, s.Program, exitRefused, "too old", "publish", s.tree.Write(t), "--name", "algebra", "--api", asOlderNode(t, assistant))
	s.publish(assistant, "algebra", "--readers", s.list(s.emmy))
	s.readsAll(lecturer, "algebra")
	s.at(lecturer, "course", "unshare", "algebra")
	s.at(lecturer, "course", "withdraw", "algebra", "--all")
	s.publish(lecturer, "algebra")
	s.expect(assistant, notes, 403, "not on its list")
	s.expect(s.emmy, notes, 200, secretWord)
	s.noDiskHasPlaintext()
}

// asOlderNode returns an address at which a node answers as v0.3.1 does: it lacks the calls, and knows of a restricted edition only that it says more.
func asOlderNode(t *testing.T, node *localnet.Node) string {
	proxy := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host, r.Out.URL.Path = "http", node.API, strings.Replace(r.In.URL.Path, "/restriction", "/unknown", 1)
	}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet || r.URL.Path != "/v1/courses/algebra" {
			proxy.ServeHTTP(w, r)
			return
		}
		edition, _ := node.Client.Course(r.Context(), "algebra")
		edition.Restricted, edition.Confirmed = false, false
		_ = json.NewEncoder(w).Encode(edition)
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestASealedExamOpensByItsLecturerOrOnACampusThatIsCutOffByItsCode(t *testing.T) {
	t.Parallel()
	s := openSeminar(t)
	lecturer, paper := s.labs[0], "/"+secretWord+".md"
	first := s.publish(lecturer, "exam", "--readers", s.list(s.ada), "--sealed")
	s.tree[secretWord+".md"] = []byte(secretWord + ", corrected")
	exam := s.publish(lecturer, "exam")
	s.at(lecturer, "course", "readers", "exam", s.list(s.ada, s.emmy))
	if exam.Code == "" || exam.Code == first.Code || exam.Sent > 1<<20 || exam.Code != s.at(lecturer, "course", "code", "exam") {
		t.Fatalf("a correction gives %+v after %+v", exam, first)
	}
	s.at(s.ada, "follow", "exam")
	s.at(s.stranger, "follow", "exam")
	s.Kill(s.stranger) // its campus is cut off from here on
	s.expect(s.ada, "/files/exam"+paper, 403, "sealed")
	s.expect(s.ada, "/files/exam~"+first.Code+paper, 403, "not the code")
	early := client.Restriction{Sealed: new(false), FilesOf: exam.Key, NotBefore: time.Now().Add(24 * time.Hour).Unix()}
	if _, err := lecturer.Client.PrepareRestriction(t.Context(), "exam", early); !errors.Is(err, client.ErrRetryLater) {
		t.Errorf("a command whose clock is a day ahead gets %v", err)
	}
	fail(t, s.Program, exitRefused, "owner", "course", "open", "exam@"+lecturer.ID, "--api", s.ada.API)

	at := time.Now().Add(3 * time.Second).Truncate(time.Second)
	opened := decode[client.Edition](t, s.at(lecturer, "course", "open", "exam", "--json", "--at", at.Format(time.RFC3339)))
	if opened.Time.Before(at) {
		t.Errorf("it was opened at %v, before %v", opened.Time, at)
	}
	s.readsAll(s.ada, "exam")
	s.readsAll(s.emmy, "exam")
	if next := s.publish(lecturer, "exam", "--sealed"); next.Code == exam.Code || next.Sent < 13<<20 {
		t.Errorf("the same files, sealed again, give %+v", next)
	}
	s.noDiskHasPlaintext()

	for _, node := range s.Nodes() {
		s.Kill(node)
	}
	lab := s.student("stranger")
	s.expect(lab, "/files/exam"+paper, 403, "sealed")
	if answer, body := s.ask("GET", lab.Client.URL("/files/exam"+paper)); answer.Header.Get(client.ConfirmedHeader) != "false" || !bytes.Contains(body, []byte("cannot tell")) {
		t.Errorf("a machine that is cut off says with no doubt that an opened exam is sealed: %s", body)
	}
	s.expect(lab, "/files/exam~"+strings.ToUpper(exam.Code)+paper, 200, "corrected")
	s.readsAll(lab, "exam~"+exam.Code)
	s.expect(lab, "/files/exam~"+exam.Code+"/", 428, "use exam~"+strings.ReplaceAll(exam.Code, "-", "")+"/@editions/")
}

func TestATimeOfDayIsTheNextSuchAndAPastDateIsRefused(t *testing.T) {
	now := time.Date(2027, 6, 14, 9, 30, 0, 0, time.FixedZone("", 7200))
	for text, wait := range map[string]time.Duration{
		"10:00": 30 * time.Minute, "9:00": 23*time.Hour + 30*time.Minute, "2027-06-15 09:30": 24 * time.Hour, "2027-06-14T09:30:00Z": 2 * time.Hour,
		"2026-06-15 09:00": 0, "9 pm": 0, "15/06/2027 09:00": 0,
	} {
		if at, err := parseMoment(text, now); (err != nil) != (wait == 0) || err == nil && at.Sub(now) != wait {
			t.Errorf("%s: %v, %v", text, at, err)
		}
	}
}

// A page may read every edition under its own name. So it could read any course that its publisher had named there, with a reader's keys.
func TestARestrictedEditionOpensUnderNoOtherCoursesName(t *testing.T) {
	t.Parallel()
	s := openSeminar(t)
	s.tree = coursetest.Tree{"notes.txt": []byte(secretWord)}
	algebra := s.publish(s.labs[0], "algebra", "--readers", s.list(s.ada))
	s.expect(s.ada, "/files/algebra/notes.txt", 200, secretWord)
	other, err := s.labs[1].Client.SetCourse(t.Context(), "other", algebra.Key)
	if err != nil {
		t.Fatal(err)
	}
	code := s.at(s.labs[0], "course", "code", "algebra")
	for _, ref := range []string{"other", "other~" + code, fmt.Sprintf("other/@editions/edition-%d-%.12s", other.Number, other.Key)} {
		s.expect(s.ada, "/files/"+ref+"/notes.txt", 403, "another course")
	}
	s.expect(s.ada, "/files/"+algebra.Key+"/notes.txt", 200, secretWord)
}

func TestAnExamWhoseOpeningWasWithdrawnStaysSealedWhenItIsCorrected(t *testing.T) {
	t.Parallel()
	s := openSeminar(t)
	lecturer := s.labs[0]
	s.tree = coursetest.Tree{"paper.txt": []byte("opened by mistake")}
	s.publish(lecturer, "exam", "--readers", s.list(s.ada), "--sealed")
	s.at(lecturer, "course", "open", "exam")
	s.at(lecturer, "course", "withdraw", "exam", "--edition", "2")
	s.expect(s.ada, "/files/exam/paper.txt", 403, "sealed")
	s.tree["paper.txt"] = []byte("a new paper")
	s.expect(s.ada, "/files/"+s.publish(lecturer, "exam").Key+"/paper.txt", 403, "sealed")
	s.at(lecturer, "course", "open", "exam")
	s.readsAll(s.ada, "exam")
}

func TestAClockThatIsFarAheadOnlyDelaysAnOpening(t *testing.T) {
	t.Parallel()
	s := openSeminar(t)
	s.tree = coursetest.Tree{"paper.txt": []byte(secretWord)}
	s.publish(s.labs[0], "exam", "--readers", s.list(s.ada), "--sealed")
	isAheadUntil := time.Now().Add(8 * time.Second) // and so for longer than --retry
	ahead := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host, r.Out.Host = "http", s.labs[0].API, ""
		if strings.HasSuffix(r.In.URL.Path, "/restriction") && time.Now().Before(isAheadUntil) {
			early, _ := json.Marshal(client.Restriction{NotBefore: time.Now().Add(time.Hour).Unix()})
			r.Out.Body, r.Out.ContentLength = io.NopCloser(bytes.NewReader(early)), int64(len(early))
		}
	}})
	defer ahead.Close()
	at := time.Now().Add(3 * time.Second).Format(time.RFC3339)
	opened := decode[client.Edition](t, succeed(t, s.Program, "", "course", "open", "exam", "--json", "--at", at, "--retry", "2s", "--api", ahead.Listener.Addr().String()))
	if opened.Time.Before(isAheadUntil.Truncate(time.Second)) {
		t.Errorf("it was opened at %v, before %v", opened.Time, isAheadUntil)
	}
	s.readsAll(s.ada, "exam")
}

func TestATimedOpeningOutlastsASilentNodeAndAnotherChange(t *testing.T) {
	t.Parallel()
	s := openSeminar(t)
	s.tree = coursetest.Tree{"paper.txt": []byte(secretWord)}
	lecturer := s.labs[0]
	s.publish(lecturer, "exam", "--readers", s.list(s.ada), "--sealed")
	node := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host, r.Out.Host = "http", lecturer.API, ""
	}}
	var namings atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			switch namings.Add(1) {
			case 1:
				panic(http.ErrAbortHandler)
			case 2:
				if _, err := client.Retry(t.Context(), time.Minute, func() (client.Edition, error) {
					return lecturer.Client.ReviseCourse(t.Context(), "exam", client.Revision{Title: new("Exam")})
				}); err != nil {
					t.Error(err)
				}
			}
		}
		node.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	at := time.Now().Add(5 * time.Second).Format(time.RFC3339)
	succeed(t, s.Program, "", "course", "open", "exam", "--at", at, "--api", proxy.Listener.Addr().String())
	s.readsAll(s.ada, "exam")
}

func TestATimedOpeningRefusesANodeThatWouldFailAtTheHour(t *testing.T) {
	t.Parallel()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost { // as ff820281 answers
			w.WriteHeader(http.StatusBadRequest)
		}
		_ = json.NewEncoder(w).Encode(client.Error{Message: `cannot read the request: json: unknown field "same_files"`})
	}))
	defer node.Close()
	open := courseOpenCommand{At: moment(time.Now().Add(time.Hour))}
	open.Name, open.API = "exam", node.URL
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := open.Run(ctx); err != errOlderNode {
		t.Errorf("it gives %v", err)
	}
}
