package api

import (
	"bytes"
	"net/http"
	"net/url"
	"strings"
)

// wget, rclone by HTTP and most WebDAV clients show a refusal's status line and drop its body. net/http cannot be given
// a reason phrase, so the connection puts it in.

// SetReason words the status line of the 428 with which r is about to be refused.
func SetReason(r *http.Request, phrase string) {
	if conn, _ := r.Context().Value(connectionKey{}).(*connection); conn != nil {
		phrase = strings.NewReplacer("%20", " ", "%2F", "/").Replace(url.PathEscape(phrase)) // it must be one line of ASCII
		conn.Conn.(*impatientConn).reason.Store(&phrase)
	}
}

// Write sends an answer's status line with the phrase of SetReason, if one waits.
func (c *impatientConn) Write(p []byte) (int, error) {
	phrase := c.reason.Swap(nil)
	if phrase == nil {
		return c.write(p)
	}
	const status = " 428 "
	worded := bytes.Replace(p, []byte(status+http.StatusText(http.StatusPreconditionRequired)), []byte(status+*phrase), 1)
	if _, err := c.write(worded); err != nil {
		return 0, err
	}
	return len(p), nil
}
