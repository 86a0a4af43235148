package ui_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"driftwood/client"
	"driftwood/internal/gateway/files/filestest"
	"driftwood/internal/localnet/localtest"
)

const hostileName = "<img src=x onerror=alert(1)> 50% #1?.txt"

func write(t testing.TB, path, text string) {
	t.Helper()
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, []byte(text), 0o666); err != nil {
		t.Fatal(err)
	}
}

// makeCourse has a minute of video of several parts, with its index at the end, as a camera leaves it.
func makeCourse(t *testing.T) string {
	dir := t.TempDir()
	write(t, filepath.Join(dir, "README.txt"), "Tides and coasts\n\nStart with the first lecture.\n")
	write(t, filepath.Join(dir, "lectures", hostileName), "harmless words")
	write(t, filepath.Join(dir, "lectures", "gauges.bin"), "\x00\x01")
	output, err := exec.Command(need(t, "ffmpeg"), "-f", "lavfi", "-i", "testsrc2=duration=60:size=640x360:rate=12",
		"-c:v", "libx264", "-preset", "ultrafast", "-g", "24", "-b:v", "1500k", "-pix_fmt", "yuv420p", filepath.Join(dir, "lectures", "01 tides.mp4")).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return dir
}

// publish goes through the network's first node.
func publish(t *testing.T, network *localtest.Network, dir, name string, flags ...string) {
	t.Helper()
	result := network.Program.Run(t, "", append([]string{"publish", dir, "--name", name, "--api", network.Nodes()[0].API}, flags...)...)
	if result.Code != 0 {
		t.Fatalf("%+v", result)
	}
}

func TestPublishedPageCannotReachTheAPI(t *testing.T) {
	t.Parallel()
	network := localtest.Start(t, 3)
	node, dir := network.Nodes()[0], t.TempDir()
	write(t, filepath.Join(dir, "quiz.html"), `<link rel="stylesheet" href="quiz.css"><h1>Quiz</h1>`)
	write(t, filepath.Join(dir, "quiz.css"), "h1 { opacity: 0.5 }")
	publish(t, network, dir, "quiz")

	page := openPage(t, node.Client.URL("/files/quiz/quiz.html"))
	page.await("getComputedStyle($('h1')).opacity == '0.5'")
	page.await("fetch('/v1/status').then(() => false, () => true)")
	page.await("fetch('/v1/blobs', {method: 'POST', body: 'planted', mode: 'no-cors'}).then(() => true, () => true)")
	ctx := localtest.Context(t)
	_, err := client.Retry(ctx, localtest.Patience, func() (client.Blob, error) { return node.Client.Get(ctx, client.KeyOf([]byte("planted"))) })
	if !errors.Is(err, client.ErrNotFound) {
		t.Fatalf("a get of what the page tried to put gave %v", err)
	}
}

func TestALectureByNameSeeksThoughItWasReplacedBeforeAndWhileItPlays(t *testing.T) {
	t.Parallel()
	lecture, err := os.ReadFile(filepath.Join(makeCourse(t), "lectures", "01 tides.mp4"))
	if err != nil {
		t.Fatal(err)
	}
	g := filestest.Start(t)
	edition := func(lecture string) {
		film := g.Store.AddFile([]byte(lecture), slices.Collect(slices.Chunk([]byte(lecture), 1<<20))...)
		film.Name = "l.mp4"
		g.Publish("c", g.Store.AddSmallFile("index.html", `<video src="l.mp4">`), film)
	}
	for _, address := range []string{"/files/c/l.mp4", "/files/c/"} {
		edition("an earlier take")
		edition(string(lecture))
		page := openPage(t, g.Client.URL(address))
		page.await("$('video').play().then(() => $('video').currentTime > 0.5)")
		edition("a later take")
		page.await("$('video').currentTime = 50; true")
		page.await("$('video').played.length == 2 && $('video').currentTime > 50.5")
	}
}
