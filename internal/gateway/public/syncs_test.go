package public

import (
	"encoding/xml"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/names"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
	"driftwood/internal/gateway/files/filestest"
)

// ways are rclone's arguments for the course "data" at a site.
var ways = map[string]string{
	"s3":       ":s3:data/@editions --s3-provider Other --s3-endpoint %s/s3 --s3-access-key-id any --s3-secret-access-key any",
	"owncloud": ":webdav: --webdav-vendor owncloud --webdav-url %s/dav/data/@editions/",
	"webdav":   ":webdav: --webdav-url %s/dav/data/@editions/",
	"http":     ":http: --http-url %s/files/data/@editions/",
}

// rcloneSync returns the texts of the files that are then in dest.
func rcloneSync(t *testing.T, way string, site filestest.Gateway, dest string, flags ...string) (texts string, _ error) {
	command := exec.Command("rclone", append(strings.Fields("sync "+fmt.Sprintf(ways[way], site.Client.URL(""))), append(flags, dest)...)...)
	command.Env = []string{"HOME=" + t.TempDir(), "AWS_EC2_METADATA_DISABLED=true"}
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, output)
	}
	filepath.WalkDir(dest, func(path string, _ os.DirEntry, _ error) error {
		text, _ := os.ReadFile(path)
		texts += string(text)
		return nil
	})
	return texts, err
}

func TestRcloneDoesNotGoBackAnEditionInAGap(t *testing.T) {
	for way := range ways {
		var elsewhere names.Config
		own, site := start(t, Config{}, func(_ *api.Server, courses *files.Courses) { elsewhere = courses.Names().Config })
		elsewhere.Disk = vfs.SmallFiles{FS: vfs.NewMem(1 << 20), Dir: "editions"}
		own.Publish("data", own.Store.AddSmallFile("a.txt", "first"))
		second, err := names.New(elsewhere).Publish(t.Context(), names.Name{Title: "data"}, own.Store.AddFolder("", own.Store.AddSmallFile("a.txt", "second")).Key)
		if err != nil {
			t.Fatal(err)
		}
		dest := t.TempDir()
		os.WriteFile(filepath.Join(dest, "a.txt"), []byte("second"), 0o666)
		own.Store.Outage(second.Record)
		own.Store.LeaveGap()
		if got, err := rcloneSync(t, way, site, dest); got != "second" || err == nil {
			t.Errorf("by %s, rclone has %q, %v", way, got, err)
		}
		if got := site.Do("GET", "/s3/data?prefix=@editions/", ""); got.StatusCode != 428 || !strings.Contains(got.Text, "gap") {
			t.Errorf("the AWS command gets %s: %s", got.Status, got.Text)
		}
		if got := site.Do("GET", "/files/data/a.txt", "").Text; got != "first" {
			t.Errorf("a reader gets %q", got)
		}

		own.Publish("data", own.Store.AddSmallFile("a.txt", "the third"))
		if got, err := rcloneSync(t, way, site, dest); got != "the third" || err != nil {
			t.Errorf("by %s, of an edition that was published in the gap rclone has %q, %v", way, got, err)
		}
	}
}

// The second edition comes out as the first file is read.
func TestRcloneEndsWellOnlyWithOneEdition(t *testing.T) {
	for way := range ways {
		own, site := start(t, Config{})
		edition := func(text string) (entries []manifest.Entry) {
			for _, name := range strings.Split("abcdef", "") {
				entries = append(entries, own.Store.AddSmallFile(name+".txt", name+text))
			}
			return entries
		}
		own.Publish("data", edition("1")...)
		var once sync.Once
		own.Store.Before(func(call coursetest.Call) error {
			if call.Key == blob.KeyOf([]byte("a1")) {
				once.Do(func() { own.Publish("data", edition("2")...) })
			}
			return nil
		})
		dest := t.TempDir()
		got, err := rcloneSync(t, way, site, dest, "--transfers=1")
		if err == nil && strings.Contains(got, "1") && strings.Contains(got, "2") {
			t.Errorf("by %s, rclone has %q", way, got)
		}
		if got, err := rcloneSync(t, way, site, dest); got != "a2b2c2d2e2f2" || err != nil {
			t.Errorf("by %s, the next run has %q, %v", way, got, err)
		}
	}
}

// The AWS command lists on one connection and downloads on others. Of what is listed, it has the first file already.
func TestTheAWSCommandDownloadsTheEditionThatItListed(t *testing.T) {
	own, site := start(t, Config{})
	own.Publish("data", own.Store.AddSmallFile("a", "1"), own.Store.AddSmallFile("b", "1"))
	keys := listed(t, site, "data?list-type=2&prefix=@editions/", "Connection", "close")
	own.Publish("data", own.Store.AddSmallFile("a", "2"), own.Store.AddSmallFile("b", "2"))
	if site.Do("GET", "/s3/data/"+keys[1], "").Text != "1" {
		t.Error("the download is of another edition than the listing")
	}
}

// A mount keeps its connections from one edition to the next, and does not retry a listing.
func TestAMountListsANewEditionAtItsFirstTry(t *testing.T) {
	own, site := start(t, Config{})
	site.Do("GET", "/s3/tides?prefix=@editions/", "", "User-Agent", "rclone/v1.60.1")
	own.Publish("tides", own.Store.AddSmallFile("a.txt", "second"))
	if got := site.Do("GET", "/s3/tides?prefix=@editions/", "", "User-Agent", "rclone/v1.60.1"); got.StatusCode != 200 {
		t.Errorf("the mount's listing fails: %s", got.Status)
	}
}

// listed returns the keys on one page.
func listed(t *testing.T, site filestest.Gateway, query string, headers ...string) []string {
	var page struct {
		Keys []string `xml:"Contents>Key"`
	}
	answer := site.Do("GET", "/s3/"+query, "", headers...)
	if err := xml.Unmarshal([]byte(answer.Text), &page); err != nil || len(page.Keys) == 0 {
		t.Fatal(err, answer.Text)
	}
	return page.Keys
}
