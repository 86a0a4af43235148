package webdav_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"driftwood/internal/gateway/files/filestest"
	"driftwood/internal/gateway/webdav"
	"driftwood/internal/known"
)

// syncTwoEditions has rclone follow a file whose bytes change, and whose size does not.
func syncTwoEditions(t *testing.T, flags ...string) {
	g, dest := filestest.Start(t, webdav.Register), t.TempDir()
	for _, text := range []string{"exam at 10", "exam at 11"} {
		url := g.Client.URL("/dav/" + g.Store.AddFolder("", g.Store.AddSmallFile("news", text)).Key.String())
		if output, err := exec.Command("rclone", append([]string{"sync", "--webdav-url", url, ":webdav:", dest}, flags...)...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		if got, _ := os.ReadFile(filepath.Join(dest, "news")); string(got) != text {
			t.Fatalf("rclone kept %q", got)
		}
	}
}

func TestRcloneAsTheManualRunsItSeesAChangeOfTheSameSize(t *testing.T) {
	syncTwoEditions(t, "--webdav-vendor", "owncloud")
}

func TestRcloneWithNoVendorSeesAChangeOfTheSameSize(t *testing.T) {
	known.Issue(t, "rclone kept")
	syncTwoEditions(t)
}
