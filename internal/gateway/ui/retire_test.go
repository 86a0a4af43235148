package ui_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"driftwood/internal/course/coursetest"
	"driftwood/internal/known"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

func TestALecturerRetiresEditionsAndBringsOneBack(t *testing.T) {
	t.Parallel()
	known.Issue(t, "freeing is off in this version")
	network := localtest.Start(t, 4)
	nodes := network.Nodes()
	network.Put(nodes[0], nil)
	run := func(args ...string) string {
		t.Helper()
		result := network.Program.Run(t, "", append(args, "--api", nodes[0].API)...)
		if result.Code != 0 {
			t.Fatalf("%q: %+v", args, result)
		}
		return strings.TrimSpace(result.Stdout)
	}
	var keys []string
	for week := range 4 {
		keys = append(keys, run("publish", coursetest.Tree{"README.txt": fmt.Append(nil, "Week ", week+1)}.Write(t), "--name", "tides"))
	}
	student := openPage(t, "about:blank")
	studentSees := func(ref, text string) {
		t.Helper()
		student.do(chromedp.Navigate("about:blank"), chromedp.Navigate(nodes[2].Client.URL("/#/course/"+ref)))
		student.awaitText(text)
	}
	page := openPage(t, nodes[0].Client.URL("/#/teach/tides"))
	confirm := func(label string) {
		t.Helper()
		page.await("$$('dialog button').find(e => e.innerText === %q).click(); true", label)
	}
	page.awaitText("With all its editions this course takes")
	page.press("Retire edition 1")
	confirm("Cancel")
	page.awaitText("Nothing was retired.")
	page.press("Retire all older editions")
	page.awaitText("Retire editions 1, 2, 3? Students will have the files of edition 4. Their files keep their space while freeing is off.")
	page.see("retire-question")
	confirm("Retire")
	page.awaitText("They are retired.")
	page.awaitText("Nothing is deleted while freeing is off.")
	page.see("retired")
	studentSees("tides", "Week 4")

	page.press("Bring back edition 2")
	confirm("Bring it back")
	page.awaitText("has the files of edition 2 again")
	studentSees("tides", "Week 2")
	page.press("All your courses")
	page.awaitText("tides: editions were retired")
	page.see("about-to-go")
	student.await("$('#health').click(); true")
	student.awaitText("1 retirement is waiting")

	run("authority", "free-after", network.AuthorityDir(), "1s", "--yes")
	localtest.Eventually(t, func() error {
		for _, node := range nodes {
			if response, err := node.Client.Do(t.Context(), http.MethodGet, "/v1/local/blobs/"+keys[0], nil); err == nil {
				response.Body.Close()
				return fmt.Errorf("%s has the first edition", node.Name)
			}
		}
		return nil
	})
	studentSees(keys[0], "It was retired, and has been deleted")
	student.see("freed")
	page.do(chromedp.Navigate(nodes[0].Client.URL("/#/teach/tides")))
	page.press("Bring back edition 1")
	confirm("Bring it back")
	page.awaitText("It is too late")

	page.press("Retire the course")
	confirm("Retire")
	page.awaitText("This course is withdrawn or retired.")
	studentSees("tides", "This is no longer available")
}

func TestGoingBackInARestrictedCourseKeepsItsPresentReaders(t *testing.T) {
	t.Parallel()
	network := localtest.Start(t, 4)
	lecturer, former, present := network.Nodes()[0], network.Nodes()[1], network.Nodes()[2]
	network.Put(lecturer, nil)
	run := func(at *localnet.Node, code int, args ...string) string {
		t.Helper()
		result := network.Program.Run(t, "", append(args, "--api", at.API)...)
		if result.Code != code {
			t.Fatalf("%q: %+v", args, result)
		}
		return result.Stdout
	}
	for i, reader := range []*localnet.Node{former, former, present} {
		class := filepath.Join(coursetest.Tree{"class": []byte(run(reader, 0, "course", "reader-key"))}.Write(t), "class")
		run(lecturer, 0, "publish", coursetest.Tree{fmt.Sprint("week-", i+1): []byte("notes")}.Write(t), "--name", "tides", "--readers", class)
	}
	run(lecturer, 0, "course", "retire", "tides", "--edition", "2", "--yes")
	page := openPage(t, lecturer.Client.URL("/#/teach/tides"))
	for i, labels := range [][2]string{{"Go back to edition 1", "Go back to it"}, {"Bring back edition 2", "Bring it back"}} {
		page.press(labels[0])
		page.await("$$('dialog button').find(e => e.innerText === %q).click(); true", labels[1])
		page.awaitText(fmt.Sprintf("has the files of edition %d again", i+1))
		if listed := run(present, 0, "ls", "tides"); !strings.Contains(listed, fmt.Sprint("week-", i+1)) {
			t.Errorf("after %q its reader has %s", labels[0], listed)
		}
		run(former, 5, "ls", "tides")
	}
}
