package webdav

import (
	"bufio"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"driftwood/client"
	"driftwood/internal/course/manifest"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
)

// query is the body of a PROPFIND. One that names no property asks for all.
type query struct {
	XMLName   xml.Name  `xml:"DAV: propfind"`
	NamesOnly *struct{} `xml:"DAV: propname"`
	Prop      struct {
		Named []struct{ XMLName xml.Name } `xml:",any"`
	} `xml:"DAV: prop"`
}

func readQuery(body io.Reader) (q query, _ error) {
	decoder := xml.NewDecoder(transform.NewReader(body, unicode.BOMOverride(transform.Nop)))
	decoder.CharsetReader = func(_ string, decoded io.Reader) (io.Reader, error) { return decoded, nil }
	if err := decoder.Decode(&q); err != nil && !errors.Is(err, io.EOF) {
		return q, api.Errorf(client.ErrInvalid, "that is no PROPFIND of RFC 4918: %w", err)
	}
	return q, nil
}

// A property has a name in the namespace "DAV:", and XML for its value.
type property struct{ name, value string }

func propertiesOf(name string, item files.Found) []property {
	common := []property{{"displayname", escape(name)}, {"getlastmodified", item.Date().UTC().Format(http.TimeFormat)}}
	if item.IsFolder() {
		return append(common, property{"resourcetype", "<D:collection/>"})
	}
	// The type goes by the name alone, or listing a folder would fetch a part of every file.
	contentType := cmp.Or(files.TypeByName(item.Name), "application/octet-stream")
	return append(common, property{"resourcetype", ""}, property{"getcontentlength", strconv.FormatInt(item.Size, 10)},
		property{"getcontenttype", contentType}, property{"getetag", `"` + item.Key.String() + `"`})
}

// answer describes the item at an address, and some entries of it.
func (q query) answer(w http.ResponseWriter, address string, item files.Found, entries manifest.Folder) {
	beginXML(w, http.StatusMultiStatus)
	out := bufio.NewWriter(w)
	out.WriteString(`<D:multistatus xmlns:D="DAV:">`)
	err := q.describe(out, path.Clean(address), item)
	for i := 0; i < len(entries) && err == nil; i++ {
		err = q.describe(out, path.Join(address, entries[i].Name), item.Child(entries[i]))
	}
	out.WriteString("</D:multistatus>\n")
	_ = out.Flush() // a client that has left needs no answer
}

func (q query) describe(out *bufio.Writer, address string, item files.Found) error {
	if item.IsFolder() {
		address += "/"
	}
	known, unknown := q.choose(propertiesOf(path.Base(address), item))
	fmt.Fprintf(out, "<D:response><D:href>%s</D:href><D:propstat><D:prop>", escape((&url.URL{Path: address}).EscapedPath()))
	for _, p := range known {
		if q.NamesOnly != nil {
			p.value = ""
		}
		fmt.Fprintf(out, "<D:%s>%s</D:%[1]s>", p.name, p.value)
	}
	out.WriteString("</D:prop><D:status>HTTP/1.1 200 OK</D:status></D:propstat>")
	if len(unknown) > 0 {
		out.WriteString("<D:propstat><D:prop>")
		for _, name := range unknown {
			fmt.Fprintf(out, `<%s xmlns="%s"/>`, name.Local, escape(name.Space))
		}
		out.WriteString("</D:prop><D:status>HTTP/1.1 404 Not Found</D:status></D:propstat>")
	}
	_, err := out.WriteString("</D:response>")
	return err
}

// choose returns the properties that q asks for, and the names of those that there are not.
func (q query) choose(all []property) (known []property, unknown []xml.Name) {
	if len(q.Prop.Named) == 0 {
		return all, nil
	}
	for _, asked := range q.Prop.Named {
		i := slices.IndexFunc(all, func(p property) bool { return asked.XMLName == xml.Name{Space: "DAV:", Local: p.name} })
		if i < 0 {
			unknown = append(unknown, asked.XMLName)
		} else {
			known = append(known, all[i])
		}
	}
	return known, unknown
}

func beginXML(w http.ResponseWriter, status int) {
	w.Header().Set("Content-Type", "text/xml; charset=utf-8")
	w.WriteHeader(status)
	_, _ = io.WriteString(w, xml.Header) // a client that has left needs no answer
}

// escape also replaces the bytes of a name that are not UTF-8, which would spoil the whole answer.
func escape(text string) string {
	var escaped strings.Builder
	_ = xml.EscapeText(&escaped, []byte(text)) // a Builder takes every write
	return escaped.String()
}
