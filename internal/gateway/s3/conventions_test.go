package s3

import (
	"errors"
	"net/url"
	"slices"
	"strings"
	"testing"

	"driftwood/internal/course/coursetest"
	"driftwood/internal/gateway/files/filestest"
)

// s3cmd and AWS's Java SDK take an ETag with no hyphen for an MD5. For one with a hyphen, the SDK asks after the first part.
func TestAnETagCannotBeTakenForAnMD5(t *testing.T) {
	g := filestest.Start(t, Register)
	file := g.Store.AddSmallFile("a", "first")
	bucket, tag := "/s3/"+g.Publish("c", file).Key, file.Key.String()+"-1"
	if got := g.Do("GET", bucket, "").Text; !strings.Contains(got, tag) {
		t.Errorf("it is listed as %s", got)
	}
	for call, want := range map[string]int{"HEAD /a": 200, "GET /a": 200, "HEAD /a?partNumber=1": 200, "GET /a?partNumber=2": 501} {
		method, path, _ := strings.Cut(call, " ")
		if got := g.Do(method, bucket+path, "", "If-Match", `"`+tag+`"`); got.StatusCode != want || want == 200 && got.Header.Get("ETag") != `"`+tag+`"` {
			t.Errorf("%s: %s %v", call, got.Status, got.Header)
		}
	}
}

func TestOnlyS3HonoursTheRangeOfAHead(t *testing.T) {
	g := filestest.Start(t, Register)
	key := g.Publish("c", g.Store.AddSmallFile("a", "first")).Key
	for path, want := range map[string]int64{"/s3/" + key + "/a": 2, "/files/" + key + "/a": 5, "/files/c/a": 5} {
		if got := g.Do("HEAD", path, "", "Range", "bytes=1-2"); got.ContentLength != want || (got.StatusCode == 200) != (want == 5) {
			t.Errorf("%s: %s %v", path, got.Status, got.Header)
		}
	}
}

func TestAnEmptyFolderHasTheTypeOfOne(t *testing.T) {
	g := filestest.Start(t, Register)
	bucket := "/s3/" + g.Publish("c", g.Store.AddFolder("empty")).Key
	if got := g.Do("HEAD", bucket+"/empty/", ""); got.Header.Get("Content-Type") != "application/x-directory" {
		t.Error(got.Status, got.Header)
	}
}

func TestABucketNeedsNoAtSign(t *testing.T) {
	g := filestest.Start(t, Register)
	publisher := g.Publish("sky-at-night", g.Store.AddSmallFile("a", "first")).Publisher
	for bucket, want := range map[string]int{"sky-at-night-AT-" + publisher: 200, "SKY-AT-NIGHT": 200, "sky-at-night-at-" + publisher: 404, "sky-at-night-AT-0000000000000001": 404} {
		for _, path := range []string{"/a", "?prefix=@editions/"} {
			if got := g.Do("GET", "/s3/"+bucket+path, ""); got.StatusCode != want {
				t.Errorf("%s%s: %s", bucket, path, got.Text)
			}
		}
	}
}

func TestASignedRequestNeedsNoPathInItsEndpoint(t *testing.T) {
	g := filestest.Start(t, Register)
	g.Publish("files", g.Store.AddSmallFile("a b%", "first"))
	signed := []string{"Authorization", "AWS4-HMAC-SHA256 Credential=any"}
	for _, c := range []struct {
		path    string
		headers []string
		want    string
	}{
		{"/files/a%20b%25", signed, "first"}, {"/s3/files/a%20b%25", signed, "first"}, {"/files/a%20b%25?X-Amz-Signature=0", nil, "first"},
		{"/files/a%20b%25?AWSAccessKeyId=any&Signature=0&Expires=1", nil, "first"},
		{"/files?prefix=@editions/", signed, "<Key>"}, {"/absent?location", signed, "NoSuchBucket"}, {"/", signed, "AccessDenied"},
		{"/files/files/a%20b%25", nil, "first"}, {"/files/a%20b%25", append(signed, "X-Forwarded-For", "192.0.2.1"), "AccessDenied"},
	} {
		if got := g.Do("GET", c.path, "", c.headers...); !strings.Contains(got.Text, c.want) {
			t.Errorf("%+v: %s %s", c, got.Status, got.Text)
		}
	}
}

func TestTheEditionsOfANameAreABucketToo(t *testing.T) {
	g := filestest.Start(t, Register)
	first := g.Publish("c", g.Store.AddSmallFile("a", "first"), g.Store.AddSmallFile("b", "first"))
	top, query := "edition-1-"+first.Key[:12]+"/", url.Values{"list-type": {"2"}, "max-keys": {"1"}}
	keys, _ := listPage(t, g, "c-AT-editions", query)
	second := g.Publish("c", g.Store.AddSmallFile("a", "other"), g.Store.AddSmallFile("c", "other"))
	more, _ := listPage(t, g, "c-AT-editions", query)
	if keys = append(keys, more...); !slices.Equal(keys, []string{top + "a", top + "b"}) {
		t.Error(keys)
	}
	for path, want := range map[string]string{
		"/": second.Key[:12] + "/c</Key>", "/" + top + "a": "first", "?prefix=" + top: top + "b</Key>", "/a": "NoSuchKey", "?prefix=week/": "NoSuchKey",
	} {
		if got := g.Do("GET", "/s3/c-AT-"+first.Publisher+"-AT-editions"+path, ""); !strings.Contains(got.Text, want) {
			t.Errorf("%s: %s", path, got.Text)
		}
	}
}

// A client that syncs would erase its copies on an empty list.
func TestAFolderWhoseAccentsAreSpelledOtherwiseIsNotListedAsEmpty(t *testing.T) {
	g := filestest.Start(t, Register)
	const saved, typed = "U\u0308bung", "\u00dcbung"
	bucket := "/s3/" + g.Store.AddFolder("", g.Store.AddFolder(saved, g.Store.AddFolder("1", g.Store.AddSmallFile("a", "first"))), g.Store.AddSmallFile("z", "last")).Key.String()
	g.Do("GET", bucket+"/z", "") // so the node has the top folder
	g.Store.Before(func(coursetest.Call) error { return errors.New("it cannot be read") })
	if got := g.Do("GET", bucket+"?prefix="+url.QueryEscape(typed+"/1/"), ""); got.StatusCode == 200 {
		t.Errorf("a folder that cannot be read gives %s", got.Text)
	}
	g.Store.Before(func(coursetest.Call) error { return nil })
	for prefix, want := range map[string]string{saved + "/": "<Key>", typed + "/": "accents", typed + "/1/": "accents", typed: "accents", "other/": "<KeyCount>0"} {
		if got := g.Do("GET", bucket+"?prefix="+url.QueryEscape(prefix), ""); !strings.Contains(got.Text, want) {
			t.Errorf("%+q: %s %s", prefix, got.Status, got.Text)
		}
	}
}
