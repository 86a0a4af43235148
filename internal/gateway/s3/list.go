package s3

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/names"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
	"driftwood/internal/room"
)

const (
	maxKeys = 1000
	// A page takes roomPerKey for each key that it may have, and ends early if its keys need more.
	// A key needs keyOverhead, and thrice its length once it is escaped.
	roomPerKey, keyOverhead = 1 << 10, 256
	// pageTime ends a page early, as S3 allows, where each key needs another folder from the network.
	pageTime = 2 * time.Second
	// Put after a key, these make the next one possible, and one beyond all that begin with it. No UTF-8 has the second.
	justAfter, beyond = "\x00", "\xff"
)

// A page answers both versions of ListObjects.
type page struct {
	XMLName               xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListBucketResult"`
	Name, Prefix          string
	Delimiter             string `xml:",omitempty"`
	EncodingType          string `xml:",omitempty"`
	Marker, NextMarker    string `xml:",omitempty"`
	StartAfter            string `xml:",omitempty"`
	ContinuationToken     string `xml:",omitempty"`
	NextContinuationToken string `xml:",omitempty"`
	MaxKeys, KeyCount     int
	IsTruncated           bool
	Contents              []content
	CommonPrefixes        []commonPrefix

	last         string // of its keys and prefixes, or the one that it starts after
	needsEscapes bool
}

type content struct {
	Key, LastModified, ETag string
	Size                    int64
	StorageClass            string
}

type commonPrefix struct{ Prefix string }

func (g gateway) list(w *xmlErrors, r *http.Request) error {
	query := r.URL.Query()
	limit, err := strconv.Atoi(cmp.Or(query.Get("max-keys"), strconv.Itoa(maxKeys)))
	if err != nil || limit < 0 {
		return api.Errorf(client.ErrInvalid, "max-keys must be a whole number, from 0 up")
	}
	p := &page{
		Name: r.PathValue("bucket"), Prefix: query.Get("prefix"), Delimiter: query.Get("delimiter"), MaxKeys: min(limit, maxKeys),
		Marker: query.Get("marker"), StartAfter: query.Get("start-after"), ContinuationToken: query.Get("continuation-token"),
	}
	p.last = cmp.Or(p.StartAfter, p.Marker)
	if p.ContinuationToken != "" {
		last, err := base64.RawURLEncoding.DecodeString(p.ContinuationToken)
		if p.last = string(last); err != nil {
			return api.Errorf(client.ErrInvalid, "that is no continuation token: start the listing again")
		}
	}
	bucket, top, err := g.topOf(w, r, p)
	if err == nil {
		err = g.fill(r.Context(), p, bucket, top)
	}
	if err == nil && p.KeyCount == 0 {
		err = g.checkEmpty(r.Context(), p, bucket, top)
	}
	if err != nil {
		return err
	}
	p.pointToNext(query.Get("list-type"))
	if query.Get("encoding-type") == "url" {
		p.escape()
	} else if p.needsEscapes {
		return api.Errorf(client.ErrInvalid, "a name here has a character that XML cannot hold: ask for encoding-type=url, which is rclone's --s3-list-url-encode=true")
	}
	bucket.MarkConfirmed(w)
	writeXML(w, http.StatusOK, p)
	return nil
}

// checkEmpty fails unless an empty page is the truth about its prefix. A client that syncs erases its copies on one.
func (g gateway) checkEmpty(ctx context.Context, p *page, bucket files.Found, top string) error {
	key, isFolder := strings.CutSuffix(strings.TrimPrefix(p.Prefix, top), "/")
	object, absent := g.courses.Library.Descend(ctx, bucket.Entry, key)
	switch {
	case errors.Is(absent, course.ErrNoSuchPath):
	case absent != nil:
		return absent
	case object.IsFolder() && !isASCII(key) && p.last == "" && p.MaxKeys > 0: // a read has found it, and a prefix goes by bytes
		return api.Errorf(client.ErrInvalid, "the accents of %q are encoded otherwise in this course, as a Mac does: copy its name from a listing of the folder above", key)
	case isFolder: // rclone asks this of an object whose HEAD was refused
		return g.courses.Library.CheckTakedown(ctx, object)
	}
	return nil
}

func isASCII(text string) bool { return utf8.RuneCountInString(text) == len(text) }

// pointToNext says where a listing that was cut short goes on, as the request's version of the call expects.
func (p *page) pointToNext(listType string) {
	if p.IsTruncated && listType == "2" {
		p.NextContinuationToken = base64.RawURLEncoding.EncodeToString([]byte(p.last))
	} else if p.IsTruncated {
		p.NextMarker = p.last
	}
}

// topOf returns the folder that holds all of a page's objects, and its key. Under a name that is an edition's folder.
// Every key there names its edition, so the last key of one page holds the next to the same.
func (g gateway) topOf(w *xmlErrors, r *http.Request, p *page) (folder files.Found, top string, err error) {
	ref, base := bucketOf(r)
	at, prefix := base, base+p.Prefix
	if _, notKey := blob.ParseKey(ref); notKey != nil && strings.HasPrefix(prefix+"/", names.EditionsFolder+"/") {
		at = cmp.Or(editionOf(prefix), editionOf(base+p.last), names.EditionsFolder)
	}
	if folder, err = g.findFolder(w, r, at); err == nil {
		err = g.courses.CheckListable(r, folder)
	}
	if err != nil || folder.Edition == nil {
		return folder, "", err
	}
	top = strings.TrimPrefix(folder.LastingPath(), base) + "/"
	if !strings.HasPrefix(top, p.Prefix) && !strings.HasPrefix(p.Prefix, top) { // an empty list would have a client that syncs erase its copies
		err = api.Errorf(client.ErrNotFound, "%s/ holds only editions: use %s/%s", names.EditionsFolder, p.Name, top)
	}
	return folder.Newest(), top, err
}

// editionOf returns the key of the edition's folder in which a key lies, or "".
func editionOf(key string) string {
	if _, rest, isInEdition := names.EditionIn(key); isInEdition {
		return strings.TrimSuffix(key, rest)
	}
	return ""
}

func (g gateway) fill(ctx context.Context, p *page, bucket files.Found, top string) error {
	free := min(int64(p.MaxKeys), bucket.Count) * roomPerKey
	if err := room.Take(ctx, free); err != nil {
		return err
	}
	keys := seeker{g.courses.Library, top, p.needsNothingIn}
	for began := time.Now(); p.MaxKeys > 0 && p.from() < top+beyond; {
		next, err := keys.first(ctx, object{top, bucket.Entry}, p.from())
		if err != nil || next.key == "" || !strings.HasPrefix(next.key, p.Prefix) {
			return err
		}
		endsEarly := p.KeyCount > 0 && (free <= 0 || time.Since(began) > pageTime)
		p.IsTruncated = p.KeyCount == p.MaxKeys || endsEarly
		if p.IsTruncated {
			break
		}
		p.add(next.key, bucket.Child(next.entry))
		free -= keyOverhead + 3*int64(len(next.key))
	}
	return nil
}

// from is the least key that may come next.
func (p *page) from() string {
	if group := p.groupOf(p.last); group != "" {
		return group + beyond
	}
	return max(p.Prefix, p.last+justAfter)
}

// groupOf returns the common prefix that stands for a key, or "" if it is listed itself.
func (p *page) groupOf(key string) string {
	rest, isAsked := strings.CutPrefix(key, p.Prefix)
	head, _, isDeeper := strings.Cut(rest, p.Delimiter)
	if !isAsked || !isDeeper || p.Delimiter == "" {
		return ""
	}
	return p.Prefix + head + p.Delimiter
}

func (p *page) add(key string, found files.Found) {
	group := p.groupOf(key)
	p.KeyCount, p.last = p.KeyCount+1, cmp.Or(group, key)
	p.needsEscapes = p.needsEscapes || strings.ContainsAny(p.last, "\uFFFE\uFFFF")
	if group != "" {
		p.CommonPrefixes = append(p.CommonPrefixes, commonPrefix{group})
		return
	}
	date := found.Date().UTC().Truncate(time.Second) // as its Last-Modified has it
	item := content{Key: key, LastModified: date.Format("2006-01-02T15:04:05.000Z"), ETag: tagOf(found), StorageClass: "STANDARD"}
	if !found.IsFolder() {
		item.Size = found.Size
	}
	p.Contents = append(p.Contents, item)
}

// plainer undoes what only some clients would decode.
var plainer = strings.NewReplacer("+", "%20", "%2F", "/")

// escape spells the keys as encoding-type=url asks.
func (p *page) escape() {
	p.EncodingType = "url"
	texts := []*string{&p.Prefix, &p.Delimiter, &p.Marker, &p.NextMarker, &p.StartAfter}
	for i := range p.Contents {
		texts = append(texts, &p.Contents[i].Key)
	}
	for i := range p.CommonPrefixes {
		texts = append(texts, &p.CommonPrefixes[i].Prefix)
	}
	for _, text := range texts {
		*text = plainer.Replace(url.QueryEscape(*text))
	}
}

// needsNothingIn reports whether a folder is one common prefix, or lies past all that is asked for.
func (p *page) needsNothingIn(folder string) bool {
	return p.groupOf(folder) != "" || folder > p.Prefix+beyond
}
