package s3

import (
	"cmp"
	"encoding/json"
	"encoding/xml"
	"io"
	"net/http"

	"driftwood/client"
)

type refusal struct {
	XMLName       xml.Name `xml:"Error"`
	Code, Message string
}

var codes = map[int]string{
	http.StatusBadRequest:                   "InvalidArgument",
	http.StatusUnauthorized:                 "AccessDenied",
	http.StatusForbidden:                    "AccessDenied",
	http.StatusGone:                         "Gone",
	http.StatusPreconditionFailed:           "PreconditionFailed",
	http.StatusPreconditionRequired:         "PreconditionRequired",
	http.StatusRequestedRangeNotSatisfiable: "InvalidRange",
}

// xmlErrors rewrites the API's refusals, each of which is one write of JSON, as S3's.
type xmlErrors struct {
	http.ResponseWriter
	missing string // the code of a 404
	refused int    // the status that is held back
}

func (w *xmlErrors) WriteHeader(status int) {
	if status >= http.StatusBadRequest {
		w.refused = status
		return
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *xmlErrors) Write(p []byte) (int, error) {
	if w.refused == 0 {
		return w.ResponseWriter.Write(p)
	}
	var cause client.Error
	err := json.Unmarshal(p, &cause)
	answer := refusal{Code: cmp.Or(codes[w.refused], "InvalidRequest"), Message: cause.Message}
	switch {
	case w.refused == http.StatusNotFound:
		answer.Code = w.missing
	case cause.Freed:
		answer = refusal{Code: "Freed", Message: client.ErrFreed.Error()}
	case w.refused == http.StatusServiceUnavailable: // its cause is not for the visitors of a public port
		answer = refusal{Code: "ServiceUnavailable", Message: "this cannot be reached just now: try again, or ask `driftwood ls` for the cause"}
	}
	writeXML(w.ResponseWriter, w.refused, answer)
	return len(p), err
}

func writeXML(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/xml")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	// These fail only if the client has left.
	_, _ = io.WriteString(w, xml.Header)
	_ = xml.NewEncoder(w).Encode(value)
}
