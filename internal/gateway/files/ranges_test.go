package files_test

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/gateway/files/filestest"
)

func TestAResumedDownloadIsOfOneEditionOrFails(t *testing.T) {
	g := filestest.Start(t)
	g.Publish("c", g.Store.AddSmallFile("news", "Monday at 10"), g.Store.AddSmallFile("room", "Hall B, left"))
	g.Publish("c", g.Store.AddSmallFile("room", "Hall B, left"))
	g.Publish("c", g.Store.AddSmallFile("news", "Friday at 11"), g.Store.AddSmallFile("room", "Hall B, left"))
	for _, command := range [][]string{{"wget", "-c"}, {"curl", "-C", "-", "-O"}} {
		for _, c := range []struct {
			file, has, want string
			fails           bool
		}{
			{"news", "Monday", "Monday", true}, {"news", "Monday at 10", "Monday at 10", true},
			{"news", "", "Friday at 11", false}, {"room", "Hall", "Hall B, left", false},
		} {
			resume := exec.Command(command[0], append(command[1:], g.Client.URL("/files/c/"+c.file))...)
			resume.Dir = t.TempDir()
			os.WriteFile(filepath.Join(resume.Dir, c.file), []byte(c.has), 0o600)
			output, err := resume.CombinedOutput()
			if got, _ := os.ReadFile(filepath.Join(resume.Dir, c.file)); string(got) != c.want || (err != nil) != c.fails {
				t.Errorf("%s made %q of %q: %v\n%s", command[0], got, c.has, err, output)
			}
		}
	}
}

func TestARangeByNameMustSayWhichFileOnceThereWasAnother(t *testing.T) {
	g := filestest.Start(t)
	g.Publish("c", g.Store.AddSmallFile("index.html", "Monday at 10"))
	old := g.Do("HEAD", "/files/c/index.html", "").Header
	g.Publish("c", g.Store.AddSmallFile("index.html", "Friday at 11"))
	tag := g.Do("HEAD", "/files/c/index.html", "").Header.Get("ETag")
	for _, c := range []struct {
		headers []string
		want    int
	}{
		{[]string{"Range", "bytes=6-"}, 428}, {[]string{"Range", "bytes=6-8"}, 428}, {[]string{"Range", "bytes=-2"}, 428},
		{[]string{"Range", "bytes=6-", "If-Match", "*"}, 428}, {[]string{"Range", "bytes=6-", "If-Match", old.Get("ETag")}, 412},
		{[]string{"Range", "bytes=6-", "If-Range", old.Get("ETag")}, 200}, {[]string{"Range", "bytes=6-", "If-Range", old.Get("Last-Modified")}, 200},
		{[]string{"Range", "bytes=6-", "If-Range", tag}, 206}, {[]string{"Range", "bytes=6-", "If-Match", tag}, 206},
		{[]string{"Range", "bytes=0-3"}, 428}, {[]string{"Range", "bytes=0-11"}, 206}, {[]string{"Range", "bytes=0-"}, 206},
	} {
		for _, path := range []string{"/files/c/index.html", "/files/c/"} {
			if got := g.Do("GET", path, "", append(c.headers, "Sec-Fetch-Dest", "empty")...); got.StatusCode != c.want {
				t.Errorf("%s %+v: %d %s", path, c, got.StatusCode, got.Text)
			}
		}
	}
}

func TestARangeByNameIsRefusedWhileAnEarlierEditionIsOutOfSight(t *testing.T) {
	g := filestest.Start(t)
	first := g.Publish("c", g.Store.AddSmallFile("news", "Monday at 10"))
	g.Store.Outage(g.Store.Keys()...)
	g.Store.LeaveGap()
	second := g.Publish("c", g.Store.AddSmallFile("news", "Friday at 11"))
	for _, name := range []string{"c", "c@" + first.Publisher} {
		if got := g.Do("GET", "/files/"+name+"/news", "", "Range", "bytes=6-"); got.StatusCode != 428 || !strings.Contains(got.Text, second.Key[:12]+"/news") {
			t.Errorf("%d %s", got.StatusCode, got.Text)
		}
	}
}

func TestAPlayerKeepsToTheEditionThatItBegan(t *testing.T) {
	g := filestest.Start(t)
	g.Publish("c", g.Store.AddSmallFile("a b.mp4", "Monday at 10"))
	address := g.Do("GET", "/files/c/a%20b.mp4", "", "Range", "bytes=0-", "Icy-MetaData", "1").Request.URL.RequestURI()
	for _, next := range []string{"a b.mp4", "renamed.mp4"} {
		g.Publish("c", g.Store.AddSmallFile(next, "Friday at 11"))
		if got := g.Do("GET", address, "", "Range", "bytes=7-"); got.Text != "at 10" || got.Header.Get(client.ConfirmedHeader) != "false" {
			t.Errorf("%s: %d %s", address, got.StatusCode, got.Text)
		}
	}
	g.Publish("other", g.Store.AddSmallFile("a b.mp4", "Sunday at 12"))
	if got := g.Do("GET", strings.Replace(address, "/c/", "/other/", 1), ""); got.StatusCode != http.StatusNotFound {
		t.Errorf("another course's edition: %d %s", got.StatusCode, got.Text)
	}
}

func TestFFmpegSeeksInALectureThatWasReplaced(t *testing.T) {
	if testing.Short() {
		t.Skip("encodes a film")
	}
	ffmpeg := func(args ...string) string {
		output, err := exec.Command("ffmpeg", append([]string{"-v", "warning"}, args...)...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return string(output)
	}
	film := filepath.Join(t.TempDir(), "l.mp4")
	ffmpeg("-f", "lavfi", "-i", "testsrc2=duration=30:size=320x180:rate=5", "-preset", "ultrafast", "-g", "5", film)
	lecture, _ := os.ReadFile(film)
	g := filestest.Start(t)
	g.Publish("c", g.Store.AddSmallFile("l.mp4", "an earlier take"))
	g.Publish("c", g.Store.AddSmallFile("l.mp4", string(lecture)))
	frameOf := func(source string) string {
		return ffmpeg("-ss", "20", "-i", source, "-frames:v", "1", "-f", "md5", "-")
	}
	if got, want := frameOf(g.Client.URL("/files/c/l.mp4")), frameOf(film); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
