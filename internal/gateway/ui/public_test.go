package ui_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"image/color"
	"image/png"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"driftwood/internal/localnet/localtest"
)

func TestVisitorsOpenACourseWithNoNode(t *testing.T) {
	blank := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "<!doctype html><body>") })
	platform, stranger := httptest.NewServer(blank), httptest.NewServer(blank)
	t.Cleanup(platform.Close)
	t.Cleanup(stranger.Close)
	network, dir := localtest.Start(t, 3), makeCourse(t)
	write(t, filepath.Join(dir, "quiz", "index.html"), `<!doctype html><link rel=stylesheet href=quiz.css><body>`)
	write(t, filepath.Join(dir, "quiz", "quiz.css"), "body { background: #00ff00 }")
	server := network.Grow(1, "--public", "127.0.0.1:0", "--public-embed", platform.URL)[0]
	result := network.Program.Run(t, "", "publish", dir, "--name", "tides", "--api", server.API)
	link := regexp.MustCompile(`http://\S+`).FindString(result.Stderr)
	site, _, hasLink := strings.Cut(link, "/#")
	if !hasLink {
		t.Fatalf("%+v", result)
	}
	lecture := site + "/files/tides/lectures/01%20tides.mp4"

	t.Run("on a phone", func(t *testing.T) {
		p := openPage(t, "http://"+server.API+"/#/course/tides")
		p.click("Link for any device")
		p.await("location.href == %q", link)
		p.awaitText("Start with the first lecture")
		p.click("lectures")
		p.click("01 tides")
		p.await("$('video').currentTime = 40; $('video').play(); true")
		p.await("$('video').currentTime > 40.2")
		p.await("!/Where is it|Network|node/.test(document.body.innerText)")
		p.look("public-lecture")
		p.click("Courses")
		p.await("$('.results').innerText.includes('tides') && !document.body.innerText.includes('Teach')")
		p.look("public-home")
	})
	t.Run("in a learning platform", func(t *testing.T) {
		const plays = `new Promise(done => Object.assign(document.body.appendChild(document.createElement('video')),
			{src: %q, onloadeddata: () => done(true), onerror: () => done(false)})).then(played => played == %t)`
		p := openPage(t, stranger.URL)
		p.await(plays, lecture, false)
		p.do(chromedp.Navigate(platform.URL))
		p.await(plays, lecture, true)
		p.await("fetch(%q, {headers: {'If-None-Match': 'x'}}).then(answer => answer.ok)", site+"/files/tides/README.txt")
	})
	t.Run("a page in a frame has its own files", func(t *testing.T) {
		p := openPage(t, platform.URL)
		p.await("document.body.innerHTML = '<iframe src=%q></iframe>'; true", site+"/files/tides/quiz/")
		localtest.Eventually(t, func() error { return p.checkGreenAt(50, 50) })
	})
	t.Run("200 at once", func(t *testing.T) {
		whole, _ := os.ReadFile(filepath.Join(dir, "lectures", "01 tides.mp4"))
		playAtOnce(t, 200, lecture, whole)
	})
}

// checkGreenAt sees into a frame that no script may.
func (p page) checkGreenAt(x, y int) error {
	shot, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
	if err != nil {
		return err
	}
	picture, err := png.Decode(bytes.NewReader(shot))
	if err == nil && color.RGBAModel.Convert(picture.At(x, y)) != (color.RGBA{G: 255, A: 255}) {
		return fmt.Errorf("the frame is %v", picture.At(x, y))
	}
	return err
}

// playAtOnce has each visitor read a megabyte of a lecture from a place of its own. None reads until all have begun.
func playAtOnce(t *testing.T, visitors int, url string, whole []byte) {
	const length = 1 << 20
	var begun, done sync.WaitGroup
	begun.Add(visitors)
	for i := range visitors {
		done.Go(func() {
			from := i * (len(whole) - length) / visitors
			request, _ := http.NewRequestWithContext(localtest.Context(t), "GET", url, nil)
			request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", from, from+length-1))
			response, err := http.DefaultClient.Do(request)
			begun.Done()
			if err != nil {
				t.Error(err)
				return
			}
			defer response.Body.Close()
			begun.Wait()
			sum := sha256.New()
			io.Copy(sum, response.Body)
			if [32]byte(sum.Sum(nil)) != sha256.Sum256(whole[from:from+length]) {
				t.Errorf("visitor %d got %s, and not the lecture's bytes", i, response.Status)
			}
		})
	}
	done.Wait()
}
