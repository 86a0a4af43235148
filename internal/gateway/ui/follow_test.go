package ui_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
	"driftwood/internal/localnet/localtest"
)

func TestStudentFollowsOneFolderAndThenAll(t *testing.T) {
	t.Parallel()
	network := localtest.Start(t, 3)
	publish(t, network, makeCourse(t), "tides-101")
	page := openPage(t, network.Nodes()[1].Client.URL("/#/course/tides-101/lectures"))
	page.click("Follow this folder")
	page.awaitText("1 part kept on this machine")
	page.awaitText("Stop following this folder")
	page.look("folder")
	page.await("$('.crumbs a').click(); true")
	page.click("Follow all of it")
	page.awaitText("Whole on this machine")
}

func TestStudentFollowsACourseAndPlaysItOnTheTrain(t *testing.T) {
	t.Parallel()
	network := localtest.Start(t, 3)
	labs := network.Nodes()
	publish(t, network, makeCourse(t), "tides-101")
	student := network.Grow(1, "--cache-size", "1", "--store-size", "1")[0]
	page := openPage(t, student.Client.URL("/#/course/tides-101"))
	page.awaitText("Keep it on this machine")
	page.look("offer")
	page.await("$('.follow button').focus(); true")
	page.do(chromedp.KeyEvent(kb.Enter))
	page.awaitText("Whole on this machine")
	page.await("document.activeElement.innerText == 'Stop following'")
	page.look("whole")

	// Half of the second edition is never put, so the update stays in its middle.
	var second manifest.Folder
	for i, name := range []string{"arrives.bin", "never.bin"} {
		key := blob.KeyOf(coursetest.Random(byte(i), 1e6))
		second = append(second, manifest.Entry{Name: name, Kind: manifest.KindFile, Key: key, Sum: key, Size: 1e6})
	}
	network.Put(labs[0], coursetest.Random(0, 1e6))
	root := network.Put(labs[0], second.Encode())
	localtest.Eventually(t, func() error {
		_, err := labs[0].Client.SetCourse(t.Context(), "tides-101", root.Key)
		return err
	})
	page.awaitText("1.0 MB of 2.0 MB")
	localtest.Eventually(t, func() error { // from then on the name may not go back
		if got, err := student.Client.Course(t.Context(), "tides-101"); got.Key != root.Key {
			return fmt.Errorf("it has %+v, %v", got, err)
		}
		return nil
	})
	for _, lab := range labs {
		network.Kill(lab)
	}

	page.await("location.hash = '#/'; $('.followed progress') != null")
	page.look("followed")
	page.await("$('.followed a').click(); true")
	page.awaitText("a newer one may be out of reach")
	page.awaitText("Open edition 1, which is whole")
	page.look("updating")
	page.click("Open edition 1")
	page.click("lectures")
	page.click("01 tides.mp4")
	page.await("$('video').play().then(() => $('video').currentTime > 0.5)")
	page.await("$('video').currentTime = 50; true")
	page.await("$('video').currentTime > 50.5")
	page.click("Stop following")
	page.awaitText("Keep it on this machine")
}

func TestThePageSaysWhyItCannotFollowIfTheNodeCannotTellItsUser(t *testing.T) {
	t.Parallel()
	network := localtest.Start(t, 3)
	publish(t, network, makeCourse(t), "tides-101")
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: network.Nodes()[1].API})
	forward.ModifyResponse = func(answer *http.Response) error {
		answer.Header.Del("WWW-Authenticate") // as if the student had dismissed the browser's prompt for the token
		return nil
	}
	proxy := httptest.NewServer(forward)
	t.Cleanup(proxy.Close)
	page := openPage(t, proxy.URL+"/#/course/tides-101")
	page.awaitText("the node does not know that you are its user")
	page.await("$('.follow button') == null")
	page.look("stranger")
}
