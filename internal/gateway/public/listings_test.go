package public

import (
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/gateway/files/filestest"
	"driftwood/internal/gateway/lecturer"
)

func folderOf(e client.Edition) string {
	return fmt.Sprintf("@editions/edition-%d-%s/", e.Number, e.Key[:12])
}

// listEach lists a folder of a course as a program does, by HTTP, WebDAV and S3.
func listEach(site filestest.Gateway, name, folder string) map[string]filestest.Answer {
	return map[string]filestest.Answer{
		"HTTP":   site.Do("GET", "/files/"+name+"/"+folder, ""),
		"WebDAV": site.Do("PROPFIND", "/dav/"+name+"/"+folder, "", "Depth", "1"),
		"S3":     site.Do("GET", "/s3/"+name+"?delimiter=/&prefix="+folder, ""),
	}
}

// wantListings takes any success for 200.
func wantListings(t *testing.T, site filestest.Gateway, name, folder string, status int, text string) {
	t.Helper()
	for way, got := range listEach(site, name, folder) {
		if got.StatusCode == http.StatusMultiStatus {
			got.StatusCode = http.StatusOK
		}
		if got.StatusCode != status || !strings.Contains(got.Text, text) {
			t.Errorf("%s/%s by %s: %s %s", name, folder, way, got.Status, got.Text)
		}
	}
}

func TestOnlyTheEditionsOfANameAreListed(t *testing.T) {
	own, site := start(t, Config{})
	week := own.Store.AddFolder("week", own.Store.AddSmallFile("sheet", ""))
	first := own.Publish("data", week)
	second := own.Publish("data", own.Store.AddFolder("@editions-old", week), own.Store.AddSmallFile("index.html", "week"), week)
	for _, folder := range []string{"", "week/", "@editions-old/"} {
		wantListings(t, site, "data", folder, 428, "data/@editions/")
	}
	wantListings(t, site, "data", "@editions/", 200, second.Key[:12])
	wantListings(t, site, "data", folderOf(first)+"week/", 200, "sheet")
	for _, folder := range []string{"@editions/week/", "@editions/edition-1/", "@editions/edition-1-" + second.Key[:12] + "/"} {
		wantListings(t, site, "data", folder, 404, "") // and not an empty list, for which a sync would erase its copy
	}
	for way, got := range listEach(site, "data", "@editions/") {
		if strings.Contains(got.Text, first.Key[:12]) {
			t.Errorf("by %s an earlier edition is listed: %s", way, got.Text)
		}
	}
	for _, header := range []string{"Upgrade-Insecure-Requests 1", "Sec-Fetch-Dest empty"} {
		if got := site.Do("GET", "/files/data/", "", strings.Fields(header)...); got.StatusCode != 200 || !strings.HasPrefix(got.Text, "week") {
			t.Errorf("a browser with %s gets %s", header, got.Status)
		}
	}
}

func TestEachClientShowsTheNewAddress(t *testing.T) {
	own, site := start(t, Config{})
	own.Publish("data", own.Store.AddSmallFile("a.txt", "first"))
	commands := []string{"wget -r " + site.Client.URL("/files/data/")}
	for _, way := range ways {
		commands = append(commands, "rclone sync --retries 1 "+fmt.Sprintf(strings.Replace(way, "/@editions", "", 1), site.Client.URL(""))+" copy")
	}
	for _, line := range commands {
		command := exec.Command(strings.Fields(line)[0], strings.Fields(line)[1:]...)
		command.Dir, command.Env = t.TempDir(), []string{"HOME=" + t.TempDir(), "AWS_EC2_METADATA_DISABLED=true"}
		if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "data/@editions/ instead") {
			t.Errorf("%s: %v\n%s", line, err, output)
		}
	}
}

func TestAStatusLineIsWordedOnceAndHoldsNoLineOfAPaths(t *testing.T) {
	own, site := start(t, Config{})
	own.Publish("data", own.Store.AddSmallFile("é\u2028", "first"))
	second := own.Publish("data", own.Store.AddSmallFile("é\u2028", "other"))
	if got := site.Do("GET", "/files/data/é\u2028", "", "Range", "bytes=2-"); got.Status != "428 Use data/"+folderOf(second)+"%C3%A9%E2%80%A8 instead" {
		t.Error(got.Status)
	}
	if got := site.Do("GET", "/files/data/?zip", "", "Range", "bytes=2-"); got.Status != "428 Precondition Required" {
		t.Error("the next refusal on that connection:", got.Status)
	}
}

// A mirror that is published again has such a folder.
func TestACoursesOwnEditionsFolderIsReadInsideItsEdition(t *testing.T) {
	own, site := start(t, Config{})
	first := own.Publish("data", own.Store.AddSmallFile("a", "first"))
	mirrored := own.Store.AddFolder(strings.Split(folderOf(first), "/")[1], own.Store.AddSmallFile("a", "edited"))
	second := own.Publish("data", own.Store.AddFolder("@editions", mirrored, own.Store.AddSmallFile("notes", "own")))
	for _, gateway := range []string{"/files/", "/dav/", "/s3/"} {
		for path, want := range map[string]string{
			"data/" + folderOf(first) + "a": "first", "data/" + folderOf(second) + folderOf(first) + "a": "edited",
			second.Key + "/" + folderOf(first) + "a": "edited", "data/@editions/notes": "own",
		} {
			if got := site.Do("GET", gateway+path, ""); got.Text != want {
				t.Errorf("%s%s: %s %s", gateway, path, got.Status, got.Text)
			}
		}
	}
	for way := range ways {
		if got, err := rcloneSync(t, way, site, t.TempDir()); got != "editedown" || err != nil {
			t.Errorf("by %s, rclone has %q, %v", way, got, err)
		}
	}
	wantListings(t, site, second.Key, "@editions/", 200, "notes")
	if got := site.Do("GET", "/v1/files/data/@editions", ""); !strings.Contains(got.Text, `"notes"`) {
		t.Errorf("the API has %s", got.Text)
	}
	if got := site.Do("GET", "/files/data/", "", "Upgrade-Insecure-Requests", "1"); !strings.Contains(got.Text, `"@editions/?edition=2-`) {
		t.Errorf("a person is not led to it: %s", got.Text)
	}
}

func TestAnEditionsFolderEndsWithAWithdrawalOrATakedown(t *testing.T) {
	own, site := start(t, Config{}, lecturer.Register)
	var editions []client.Edition
	for _, text := range []string{"withdrawn", "sound", "taken down"} {
		editions = append(editions, own.Publish("data", own.Store.AddSmallFile("a.txt", text)))
		wantListings(t, site, "data", folderOf(editions[len(editions)-1]), 200, "a.txt")
	}
	if got := own.Do("DELETE", "/v1/courses/data/editions/1", ""); got.StatusCode != 200 {
		t.Fatal(got.Text)
	}
	key, _ := blob.ParseKey(editions[2].Key)
	own.Store.TakeDown(key)
	for _, folder := range []string{"@editions/", folderOf(editions[0]), folderOf(editions[2])} {
		wantListings(t, site, "data", folder, 410, "")
	}
	wantListings(t, site, "data", folderOf(editions[1]), 200, "a.txt")
	if got := site.Do("GET", "/s3/data/"+folderOf(editions[1])+"a.txt", ""); got.Text != "sound" {
		t.Error(got.Status, got.Text)
	}
	own.Do("DELETE", "/v1/courses/data", "")
	wantListings(t, site, "data", folderOf(editions[1]), 410, "")
}

func TestAnEmptyEditionIsListedAsAnEmptyFolder(t *testing.T) {
	own, site := start(t, Config{})
	want := []string{folderOf(own.Publish("data"))}
	if got := listed(t, site, "data?prefix=@editions/"); !slices.Equal(got, want) || site.Do("GET", "/s3/data/"+want[0], "").StatusCode != 200 {
		t.Error(got)
	}
}

func TestAFolderOfAnEditionInDoubtCanBeMounted(t *testing.T) {
	own, site := start(t, Config{})
	folder := folderOf(own.Publish("data", own.Store.AddSmallFile("a.txt", "")))
	own.Store.Outage()
	for _, parent := range []string{"", "@editions/", folder} {
		if got := site.Do("PROPFIND", "/dav/data/"+parent, "", "Depth", "0"); got.StatusCode != 207 {
			t.Errorf("%s: %s", parent, got.Status)
		}
	}
	wantListings(t, site, "data", folder, 200, "a.txt")
}
