package acceptance

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
)

func TestCourses(t *testing.T) {
	c := startCampus(t)
	for name, story := range map[string]func(lecturer, student user){
		"LargeFile": largeFile, "Tree": tree, "Video": video, "GitLFS": gitLFS,
	} {
		t.Run(name, func(t *testing.T) {
			if !*full {
				t.Parallel()
			}
			story(c.user(t, c.lecturer), c.user(t, c.student))
		})
	}
}

func largeFile(lecturer, student user) {
	size := sized[int64](128e6, 2e9)
	lecturer.fill("data", 1, 0, size)
	first := lecturer.driftwood("publish", "data")

	passed := student.fetchAndDie(first.Key, "data", size/2)
	resumed := student.driftwood("fetch", first.Key, "-o", "data")
	student.run("cmp", "data", lecturer.path("data"))
	student.Logf("killed after %d bytes; the second attempt received %d of %d", passed, resumed.Received, size)
	if resumed.Received > size-passed+16<<20 { // what was in flight is lost
		student.Error("the fetch did not resume")
	}

	lecturer.fill("data", 2, size/3, size/100)
	second := lecturer.driftwood("publish", "data")
	lecturer.Logf("after a 1%% edit %d bytes were sent, or %.2f%%", second.Sent, 100*float64(second.Sent)/float64(size))
	// The small file's edit lies in two parts of 3,547,745 bytes together, and the manifest has 7,531.
	// No program that cuts as docs/reference/protocol.md says can send less.
	if limit := sized(3_557_684, size/20); second.Sent > limit {
		lecturer.Errorf("that is over %d", limit)
	}
	sum := strings.Fields(lecturer.run("sha256sum", "data"))[0]
	student.driftwood("fetch", sum, "-o", "data")
	student.run("cmp", "data", lecturer.path("data"))
}

// fetchAndDie kills a fetch once limit bytes have passed, and returns how many had.
func (u user) fetchAndDie(key, dest string, limit int64) int64 {
	var passed atomic.Int64
	enough := make(chan struct{}, 1)
	node, _ := url.Parse(u.node.Client.URL(""))
	forward := httputil.NewSingleHostReverseProxy(node)
	forward.ErrorLog = log.New(io.Discard, "", 0) // it would report the death of its client
	forward.ModifyResponse = func(response *http.Response) error {
		if passed.Load() < limit {
			passed.Add(response.ContentLength)
			return nil
		}
		select {
		case enough <- struct{}{}:
		default:
		}
		<-response.Request.Context().Done()
		return nil
	}
	proxy := httptest.NewServer(forward)
	defer proxy.Close()

	fetch := u.command(string(u.Program), "fetch", key, "-o", dest, "--api", proxy.URL)
	if err := fetch.Start(); err != nil {
		u.Fatal(err)
	}
	go func() {
		select {
		case <-enough:
			fetch.Process.Kill()
		case <-u.Context().Done():
		}
	}()
	fetch.Wait()
	if _, err := os.Stat(u.path(dest)); err == nil || passed.Load() < limit {
		u.Fatalf("the fetch was not cut short: %d bytes passed", passed.Load())
	}
	return passed.Load()
}

func tree(lecturer, student user) {
	count := sized(200, 10_000)
	name := func(i int) string { return fmt.Sprintf("course/week %d/übung #%d/%d.dat", i%10, i%sized(20, 200), i) }
	for i := range count {
		lecturer.fill(name(i), 100+i, 0, int64(i*7919%40_000))
	}
	first := lecturer.driftwood("publish", "course", "--name", "algebra")
	student.driftwood("fetch", "algebra", "-o", "copy")
	student.run("diff", "-r", "copy", lecturer.path("course"))
	student.run("rclone", "check", "--download", "--webdav-vendor", "owncloud", "--webdav-url", student.node.Client.URL("/dav/algebra/@editions/edition-1-"+first.Key[:12]), ":webdav:", lecturer.path("course"))

	usurper := student.command(string(student.Program), "publish", "copy/week 1", "--name", "algebra")
	if output, _ := usurper.CombinedOutput(); usurper.ProcessState.ExitCode() != 5 {
		student.Errorf("a second publisher was not refused: %s", output)
	}

	for i := range count / 100 {
		lecturer.fill(name(i*97), 3, 0, 100)
	}
	second := lecturer.driftwood("publish", "course", "--name", "algebra")
	lecturer.Logf("after 1%% of the files changed, %d of %d bytes were sent", second.Sent, second.Size)
	if second.Sent > second.Size/20 {
		lecturer.Error("that is over 5%")
	}
	student.driftwood("fetch", first.Key, "-o", "old")
	student.run("diff", "-r", "old", "copy")
	student.driftwood("fetch", "algebra", "-o", "copy")
	student.run("diff", "-r", "copy", lecturer.path("course"))

	os.WriteFile(student.path("sums"), []byte(student.run(string(student.Program), "ls", "--sums", "algebra")), 0o666)
	if checked := student.run("env", "-C", "copy", "sha256sum", "--check", "../sums"); strings.Count(checked, ": OK\n") != count {
		student.Errorf("ls listed: %s", checked)
	}
}

func video(lecturer, student user) {
	// Noise makes it large enough to be cut. Its index is at the end, so every reader must seek.
	seconds := sized(4, 60)
	lecturer.run("ffmpeg", "-f", "lavfi", "-i", fmt.Sprintf("testsrc=size=640x360:duration=%d,noise=alls=30:allf=t", seconds),
		"-c:v", "mpeg4", "-q:v", "2", "-g", "10", "lecture.mp4")
	lines := strings.Fields(lecturer.run(string(lecturer.Program), "publish", "lecture.mp4"))
	key, sum := lines[len(lines)-1], strings.Fields(lecturer.run("sha256sum", "lecture.mp4"))[0]
	if key == sum {
		lecturer.Fatal("the video is too small to be cut")
	}
	look := func(input string) string {
		return student.run("ffprobe", "-show_entries", "format=duration,size:stream=codec_name,nb_frames", input) +
			student.run("ffmpeg", "-ss", fmt.Sprint(seconds*3/4), "-i", input, "-frames:v", "3", "-f", "md5", "-")
	}
	want := look(lecturer.path("lecture.mp4"))
	for _, ref := range []string{key, sum} {
		if got := look(student.node.Client.URL("/files/" + ref)); got != want {
			student.Errorf("over HTTP:\n%s\nfrom disk:\n%s", got, want)
		}
	}
}

func gitLFS(lecturer, student user) {
	for _, u := range []user{lecturer, student} {
		config := fmt.Sprintf("[user]\nname = A\nemail = a@example.org\n[init]\ndefaultBranch = main\n[lfs]\nurl = %s\n", u.node.Client.URL("/lfs"))
		os.WriteFile(u.path(".gitconfig"), []byte(config), 0o666)
		u.run("git", "lfs", "install", "--skip-repo")
	}
	lecturer.fill("work/model.bin", 4, 0, sized[int64](10e6, 200e6))
	lecturer.fill("work/small.bin", 5, 0, 1000)
	lecturer.run("git", "init", "--bare", "origin")
	for _, args := range []string{"init", "lfs track *.bin", "add .", "commit -m data", "remote add origin ../origin", "lfs push origin main", "push --no-verify origin main"} {
		lecturer.run("git", append([]string{"-C", "work"}, strings.Fields(args)...)...)
	}
	if _, err := os.Stat(lecturer.path("origin", "lfs", "objects")); err == nil {
		lecturer.Fatal("the objects went to the repository, and not to the node")
	}
	student.run("git", "clone", lecturer.path("origin"), "work")
	student.run("diff", "-r", "--exclude=.git", "work", lecturer.path("work"))
}
