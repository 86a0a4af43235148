package public

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"strings"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
)

func failToRead(store *coursetest.Store, content string) {
	store.Before(func(call coursetest.Call) error {
		if call.Method == "Get" && call.Key == blob.KeyOf([]byte(content)) {
			return errors.New("no holder answers")
		}
		return nil
	})
}

func TestBytesThatAreOutOfReachAreNeitherChangedNorAbsent(t *testing.T) {
	own, site := start(t, Config{})
	own.Publish("data", own.Store.AddSmallFile("a.csv", "rows"), own.Store.AddSmallFile("b", "rows"))
	failToRead(own.Store, "rows")
	if got := site.Do("HEAD", "/s3/data/b", ""); got.StatusCode != 200 {
		t.Errorf("HeadObject: %s", got.Status)
	}
	if got := site.Do("GET", "/files/data/a.csv", "", "If-Match", `"`+blob.KeyOf([]byte("rows")).String()+`"`); got.StatusCode != 503 {
		t.Errorf("If-Match: %s", got.Status)
	}
	own.Store.TakeDown(blob.KeyOf([]byte("rows")))
	if got := site.Do("GET", "/s3/data?prefix="+listed(t, site, "data?prefix=@editions/")[1]+"/", ""); got.StatusCode != 410 {
		t.Errorf("a file that was taken down, listed as a folder: %s", got.Status)
	}
}

func TestAZipThatBreaksOffShowsItInHTTP10(t *testing.T) {
	own, site := start(t, Config{})
	own.Publish("data", own.Store.AddSmallFile("a", strings.Repeat("x", 2<<20)), own.Store.AddSmallFile("b", "rows"))
	failToRead(own.Store, "rows")
	conn, err := net.Dial("tcp", strings.TrimPrefix(site.Client.URL(""), "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	fmt.Fprint(conn, "GET /files/data/?zip HTTP/1.0\r\n\r\n")
	if n, err := io.Copy(io.Discard, conn); err == nil {
		t.Errorf("it ends like any other, after %d bytes", n)
	}
}

// The node never sees a range that a caching nginx drops, so only the guide can see to this.
func TestTheGuidesProxyPassesRangesOn(t *testing.T) {
	guide, err := os.ReadFile("../../../docs/guide/operators.md")
	if err != nil || !regexp.MustCompile("```nginx[^`]*proxy_cache off;").Match(guide) {
		t.Error("its nginx block leaves a cache on:", err)
	}
}
