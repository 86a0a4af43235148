package files

import (
	"cmp"
	"io"
	"mime"
	"net/http"
	"path"
	"strings"

	"driftwood/client"
	"driftwood/internal/course/manifest"
)

const plainText = "text/plain"

// lectureTypes are those that Go's own table lacks on a machine with no mime.types, or gets wrong for
// a browser that should show the file rather than save it.
var lectureTypes = map[string]string{
	".mp4": "video/mp4", ".m4v": "video/mp4", ".webm": "video/webm", ".mkv": "video/x-matroska",
	".mov": "video/quicktime", ".ogv": "video/ogg",
	".mp3": "audio/mpeg", ".m4a": "audio/mp4", ".ogg": "audio/ogg", ".opus": "audio/ogg",
	".flac": "audio/flac", ".wav": "audio/wav",
	".vtt": "text/vtt", ".csv": "text/csv", ".ipynb": "application/json",
	".txt": plainText, ".md": plainText, ".markdown": plainText, ".srt": plainText, ".tex": plainText, ".py": plainText,
}

// TypeByName returns the content type that a file's name suggests, if any. A name says nothing of the charset.
func TypeByName(name string) string {
	extension := strings.ToLower(path.Ext(name))
	if contentType, ok := lectureTypes[extension]; ok {
		return contentType
	}
	return withoutParameters(mime.TypeByExtension(extension))
}

func withoutParameters(contentType string) string {
	bare, _, _ := strings.Cut(contentType, ";")
	return bare
}

// typeOf returns the content type with which to answer r, and leaves content at its start.
// Text is given a charset only in an answer that carries the start of the file, so that no part is fetched for that alone.
func (c *Courses) typeOf(r *http.Request, file Found, content io.ReadSeeker) (contentType string, err error) {
	contentType = cmp.Or(TypeByName(file.Name), file.DefaultType)
	if contentType == "" {
		contentType, err = c.sniffOnce(r, file, content)
	}
	if err != nil || !strings.HasPrefix(contentType, "text/") || !wantsStart(r, file.Entry) {
		return contentType, err
	}
	if charset := charsetOf(contentType, content); charset != "" {
		contentType += "; charset=" + charset
	}
	_, err = content.Seek(0, io.SeekStart)
	return contentType, err
}

func wantsStart(r *http.Request, file manifest.Entry) bool {
	if r.Method != http.MethodGet || r.Header.Get("If-None-Match") == `"`+file.Key.String()+`"` {
		return false
	}
	part := r.Header.Get("Range")
	return part == "" || strings.HasPrefix(part, "bytes=0-")
}

// sniffOnce spares each range of a file the fetch of its start.
func (c *Courses) sniffOnce(r *http.Request, file Found, content io.ReadSeeker) (string, error) {
	if contentType, ok := c.sniffed.Get(file.Entry); ok {
		return contentType, nil
	}
	if !wantsStart(r, file.Entry) {
		head := c.newReading(r, file.Entry)
		defer head.Close()
		head.Until, head.Steady, head.Local, content = sniffed, false, file.Local, head
	}
	contentType, err := sniff(content)
	if err == nil {
		c.sniffed.Put(file.Entry, contentType, 1)
	} else if client.MayPass(err) && isSeek(r) && !wantsStart(r, file.Entry) { // the player knows the type, and would take a refusal for the end
		return "application/octet-stream", nil
	}
	return contentType, err
}

// sniffed is all that http.DetectContentType looks at.
const sniffed = 512

// sniff tells a content type from the start of a file, and seeks back there.
func sniff(file io.ReadSeeker) (string, error) {
	head, err := io.ReadAll(io.LimitReader(file, sniffed))
	if err == nil {
		_, err = file.Seek(0, io.SeekStart)
	}
	return withoutParameters(http.DetectContentType(head)), err
}

// isPassive reports whether a browser shows this type without running it as a page. These types need
// no sandbox, and browsers' own players and PDF viewers do not work inside one.
func isPassive(contentType string) bool {
	switch family, subtype, _ := strings.Cut(contentType, "/"); family {
	case "video", "audio":
		return !strings.Contains(subtype, "xml")
	case "application":
		return subtype == "pdf"
	}
	return false
}
