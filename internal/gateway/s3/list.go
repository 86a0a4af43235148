package s3

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/xml"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"driftwood/client"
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
	// editionMark is in no key. In a marker it comes before the edition that the next page must be of.
	editionMark = "//edition-"
)

// `aws s3 sync` replaces a file of the same size only if the listing's date is earlier than the copy's. So for it, editions
// go back in time from this point, as far as they lie after it.
var turningPoint = time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC)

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
	isBackdated  bool
}

type content struct {
	Key, LastModified, ETag string
	Size                    int64
	StorageClass            string
}

type commonPrefix struct{ Prefix string }

func (g gateway) list(w http.ResponseWriter, r *http.Request, bucket files.Found) error {
	query := r.URL.Query()
	limit, err := strconv.Atoi(cmp.Or(query.Get("max-keys"), strconv.Itoa(maxKeys)))
	if err != nil || limit < 0 {
		return api.Errorf(client.ErrInvalid, "max-keys must be a whole number, from 0 up")
	}
	p := &page{
		Name: r.PathValue("bucket"), Prefix: query.Get("prefix"), Delimiter: query.Get("delimiter"), MaxKeys: min(limit, maxKeys),
		Marker: query.Get("marker"), StartAfter: query.Get("start-after"), ContinuationToken: query.Get("continuation-token"),
	}
	p.last, p.isBackdated = cmp.Or(p.StartAfter, p.Marker), api.IsAWSCommand(r) && bucket.Edition != nil
	switch at := strings.LastIndex(p.Marker, editionMark); {
	case p.ContinuationToken != "":
		bucket, p.last, err = g.resume(r.Context(), bucket, p.ContinuationToken)
	case at >= 0 && bucket.Edition != nil:
		p.last = p.Marker[:at]
		bucket, err = g.courses.InEdition(r.Context(), bucket, p.Marker[at+len(editionMark):], "")
	default:
		err = g.courses.CheckListable(r, bucket)
	}
	if err == nil {
		err = g.fill(r.Context(), p, bucket)
	}
	if key, isFolder := strings.CutSuffix(p.Prefix, "/"); err == nil && isFolder && p.KeyCount == 0 {
		// rclone asks this of an object whose HEAD was refused, and takes an empty answer for a finished copy.
		if object, absent := g.courses.Library.Descend(r.Context(), bucket.Entry, key); absent == nil {
			err = g.courses.Library.CheckTakedown(r.Context(), object)
		}
	}
	if err != nil {
		return err
	}
	if p.IsTruncated && query.Get("list-type") == "2" {
		p.NextContinuationToken = tokenFor(bucket, p.last)
	} else if p.IsTruncated {
		if p.NextMarker = p.last; bucket.Edition != nil {
			p.NextMarker += editionMark + bucket.Edition.ID()
		}
	}
	if query.Get("encoding-type") == "url" {
		p.escape()
	} else if p.needsEscapes {
		return api.Errorf(client.ErrInvalid, "a name here has a character that XML cannot hold: ask for encoding-type=url, which is rclone's --s3-list-url-encode=true")
	}
	bucket.MarkConfirmed(w)
	writeXML(w, http.StatusOK, p)
	return nil
}

// tokenFor names the edition too, so that all the pages of a listing are of one.
func tokenFor(bucket files.Found, last string) string {
	edition := ""
	if bucket.Edition != nil {
		edition = bucket.Edition.ID()
	}
	return base64.RawURLEncoding.EncodeToString([]byte(edition + "/" + last))
}

func (g gateway) resume(ctx context.Context, bucket files.Found, token string) (_ files.Found, last string, _ error) {
	text, err := base64.RawURLEncoding.DecodeString(token)
	edition, last, isToken := strings.Cut(string(text), "/")
	if err != nil || !isToken {
		return bucket, "", api.Errorf(client.ErrInvalid, "that is no continuation token: start the listing again")
	}
	if bucket.Edition != nil {
		bucket, err = g.courses.InEdition(ctx, bucket, edition, "")
	}
	return bucket, last, err
}

func (g gateway) fill(ctx context.Context, p *page, bucket files.Found) error {
	free := min(int64(p.MaxKeys), bucket.Count) * roomPerKey
	if err := room.Take(ctx, free); err != nil {
		return err
	}
	keys := seeker{g.courses.Library, p.needsNothingIn}
	for began := time.Now(); p.MaxKeys > 0; {
		next, err := keys.first(ctx, object{entry: bucket.Entry}, p.from())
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
	if p.isBackdated {
		date = turningPoint.Add(-date.Sub(turningPoint))
	}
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
