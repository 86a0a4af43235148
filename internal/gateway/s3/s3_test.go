package s3

import (
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
	"driftwood/internal/gateway/files"
	"driftwood/internal/gateway/files/filestest"
	"driftwood/internal/room"
)

// listPage returns a page's keys and prefixes, and moves query on to the next.
func listPage(t *testing.T, g filestest.Gateway, bucket string, query url.Values) (keys []string, more bool) {
	t.Helper()
	var p page
	answer := g.Do("GET", "/s3/"+bucket+"?"+query.Encode(), "")
	if err := xml.Unmarshal([]byte(answer.Text), &p); err != nil {
		t.Fatal(err, answer.Text)
	}
	for _, item := range p.Contents {
		keys = append(keys, item.Key)
	}
	for _, group := range p.CommonPrefixes {
		at, _ := slices.BinarySearch(keys, group.Prefix)
		keys = slices.Insert(keys, at, group.Prefix)
	}
	query.Set("marker", p.NextMarker)
	query.Set("continuation-token", p.NextContinuationToken)
	return keys, p.IsTruncated
}

// randomTree has names that sort on both sides of a slash.
func randomTree(random *rand.Rand, store *coursetest.Store, at string, keys *[]string) (entries []manifest.Entry) {
	for _, name := range []string{"a", "a b", "a b!", "a-", "a.x", "a0", "b", "é"} {
		switch kind := random.IntN(3); {
		case kind == 0:
			entries, *keys = append(entries, store.AddSmallFile(name, "x")), append(*keys, at+name)
		case kind == 1 && strings.Count(at, "/") < 2:
			entries = append(entries, store.AddFolder(name, randomTree(random, store, at+name+"/", keys)...))
		}
	}
	if len(entries) == 0 && at != "" {
		*keys = append(*keys, at)
	}
	return entries
}

func FuzzAListingIsTheSortedKeys(f *testing.F) {
	for seed := range uint64(210) {
		starts := []string{"", "a", "a/", "a b", "a/a", "a-/", "a.x/b"}
		f.Add(seed, starts[seed%5], []string{"", "/", "b"}[seed%3], starts[seed%7])
	}
	f.Fuzz(func(t *testing.T, seed uint64, prefix, delimiter, after string) {
		prefix, delimiter = strings.ToValidUTF8(prefix, ""), strings.ToValidUTF8(delimiter, "")
		var keys, want, got []string
		g, random := filestest.Start(t, Register), rand.New(rand.NewPCG(seed, 0))
		root := g.Store.AddFolder("", randomTree(random, g.Store, "", &keys)...)
		slices.Sort(keys)
		for _, key := range keys {
			rest, isAsked := strings.CutPrefix(key, prefix)
			if at := strings.Index(rest, delimiter); at >= 0 && delimiter != "" {
				key = prefix + rest[:at] + delimiter
			}
			if isAsked && key > after {
				want = append(want, key)
			}
		}
		query := url.Values{"prefix": {prefix}, "delimiter": {delimiter}, "max-keys": {fmt.Sprint(1 + random.IntN(9))}}
		query.Set("list-type", fmt.Sprint(1+seed%2))
		query.Set([]string{"marker", "start-after"}[seed%2], after)
		for more := true; more && len(got) <= len(want); {
			keys, more = listPage(t, g, root.Key.String(), query)
			got = append(got, keys...)
		}
		if want = slices.Compact(want); !slices.Equal(got, want) {
			t.Errorf("got  %q\nwant %q", got, want)
		}
	})
}

func TestAPageReadsOnlyItsOwnFolders(t *testing.T) {
	g := filestest.Start(t, Register)
	var folders []manifest.Entry
	for i := range 1000 {
		folders = append(folders, g.Store.AddFolder(fmt.Sprintf("%03d", i), g.Store.AddSmallFile("a", fmt.Sprint(i))))
	}
	bucket := g.Store.AddFolder("", folders...).Key.String()
	for _, other := range slices.Concat(folders[:900], folders[903:]) {
		g.Store.Corrupt(other.Key, nil)
	}
	if keys, _ := listPage(t, g, bucket, url.Values{"marker": {"900"}, "max-keys": {"2"}}); fmt.Sprint(keys) != "[900/a 901/a]" {
		t.Error(keys)
	}
	if keys, _ := listPage(t, g, bucket, url.Values{"delimiter": {"/"}, "max-keys": {"2"}}); fmt.Sprint(keys) != "[000/ 001/]" {
		t.Error(keys)
	}
	if keys, more := listPage(t, g, bucket, url.Values{"prefix": {"902/"}}); len(keys) != 1 || more {
		t.Error(keys)
	}
}

func TestNeitherAListingNorARangeJoinsTwoEditions(t *testing.T) {
	g := filestest.Start(t, Register)
	first := g.Publish("tides", g.Store.AddSmallFile("a", "first"), g.Store.AddSmallFile("b", ""))
	query := url.Values{"list-type": {"2"}, "max-keys": {"1"}, "prefix": {"@editions/"}}
	listPage(t, g, "tides", query)
	tag := g.Do("HEAD", "/s3/tides/a", "").Header.Get("ETag")
	second := g.Publish("tides", g.Store.AddSmallFile("a", "other"), g.Store.AddSmallFile("c", ""))
	if keys, _ := listPage(t, g, "tides", query); fmt.Sprint(keys) != "[@editions/edition-1-"+first.Key[:12]+"/b]" {
		t.Error(keys)
	}
	for _, c := range []struct{ bucket, tag, want string }{
		{"tides", "", "<Code>PreconditionRequired"}, {"tides", tag, "<Code>PreconditionFailed"}, {first.Key, "", "rst"}, {second.Key, "", "her"},
	} {
		if got := g.Do("GET", "/s3/"+c.bucket+"/a", "", "Range", "bytes=2-", "If-Match", c.tag); !strings.Contains(got.Text, c.want) {
			t.Errorf("%+v: %s %s", c, got.Status, got.Text)
		}
	}
}

func TestRefusalsHaveS3sCodes(t *testing.T) {
	g := filestest.Start(t, Register)
	g.Publish("tides", g.Store.AddSmallFile("a", "x"), g.Store.AddFolder("d", g.Store.AddSmallFile("a", "x")))
	for call, code := range map[string]string{
		"GET waves/a": "NoSuchBucket", "GET tides/b": "NoSuchKey", "GET tides/d": "NoSuchKey", "GET tides/a/": "NoSuchKey", "GET ": "AccessDenied",
		"PUT tides/a": "AccessDenied", "DELETE tides": "AccessDenied", "GET tides/a?acl": "NotImplemented",
		"GET tides?max-keys=-1": "InvalidArgument", "GET tides?continuation-token=!": "InvalidArgument",
	} {
		method, path, _ := strings.Cut(call, " ")
		if got := g.Do(method, "/s3/"+path, ""); got.StatusCode < 400 || !strings.Contains(got.Text, "<Code>"+code+"<") {
			t.Errorf("%s: %s %s", call, got.Status, got.Text)
		}
	}
}

func BenchmarkTheLastTenKeys(b *testing.B) {
	for _, count := range []int{10, 100_000} {
		store, entries := coursetest.NewStore(), make([]manifest.Entry, count)
		for i := range entries {
			entries[i] = store.AddSmallFile(fmt.Sprintf("%06d", i), "")
		}
		g, bucket := gateway{&files.Courses{Library: course.NewLibrary(store)}}, files.Found{Entry: store.AddFolder("", entries...)}
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				p := &page{MaxKeys: maxKeys, last: fmt.Sprintf("%06d", count-11)}
				if err := g.fill(b.Context(), p, bucket, ""); err != nil || p.KeyCount != 10 {
					b.Fatal(err, p.KeyCount)
				}
			}
		})
	}
}

func TestAPageOfLongKeysEndsEarly(t *testing.T) {
	g := filestest.Start(t, Register)
	var entries []manifest.Entry
	for i := range maxKeys {
		entries = append(entries, g.Store.AddSmallFile(fmt.Sprintf("%04d", i), "x"))
	}
	for range 8 {
		entries = []manifest.Entry{g.Store.AddFolder(strings.Repeat("a", 250), entries...)}
	}
	g.Publish("c", entries...)
	listed, query := 0, url.Values{"list-type": {"2"}, "prefix": {"@editions/"}}
	for more := true; more; {
		var keys []string
		keys, more = listPage(t, g, "c", query)
		if listed += len(keys); len(strings.Join(keys, "")) > 1<<20 {
			t.Fatalf("a page holds %d such keys", len(keys))
		}
	}
	if listed != maxKeys {
		t.Errorf("%d keys were listed", listed)
	}
}

func TestAListingNeedsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := coursetest.NewStore()
		var entries []manifest.Entry
		for i := range maxKeys {
			entries = append(entries, store.AddSmallFile(fmt.Sprintf("%04d", i), "x"))
		}
		g, bucket := gateway{courses: &files.Courses{Library: course.NewLibrary(store)}}, files.Found{Entry: store.AddFolder("", entries...)}
		var node room.Room
		for range 100 {
			unread, _ := node.Enter(t.Context())
			if g.fill(unread, &page{MaxKeys: maxKeys}, bucket, "") != nil {
				return
			}
		}
		t.Error("a hundred full pages are held at once")
	})
}
