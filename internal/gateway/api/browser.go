package api

import (
	"encoding/json"
	"html/template"
	"net/http"
	"slices"
	"strings"

	"driftwood/client"
)

// IsShown reports whether a browser will show the answer to a person, in a window or a frame.
// Unlike IsLink it does not go by Accept, in which some programs ask for a page too.
func IsShown(r *http.Request) bool {
	if dest := r.Header.Get("Sec-Fetch-Dest"); dest != "" {
		return slices.Contains([]string{"document", "iframe", "frame", "embed", "object"}, dest)
	}
	return r.Header.Get("Upgrade-Insecure-Requests") != ""
}

// ForPeople returns a writer that turns a refusal in JSON into a page, if a person is going to see it.
// Whoever opens a call of the API in a browser has asked for JSON.
func ForPeople(w http.ResponseWriter, r *http.Request) http.ResponseWriter {
	isCall := strings.HasPrefix(r.URL.Path, "/v1/") || r.URL.Path == "/readyz"
	if isCall || !IsShown(r) {
		return w
	}
	return &pageErrors{ResponseWriter: w}
}

type pageErrors struct {
	http.ResponseWriter
	refusal int // the status, if the next Write is its JSON
}

func (w *pageErrors) WriteHeader(status int) {
	if header := w.Header(); status >= http.StatusBadRequest && header.Get("Content-Type") == "application/json" {
		w.refusal = status
		header.Set("Content-Type", "text/html; charset=utf-8")
		header.Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'")
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *pageErrors) Write(p []byte) (int, error) {
	if w.refusal == 0 {
		return w.ResponseWriter.Write(p)
	}
	var refusal client.Error
	_ = json.Unmarshal(p, &refusal) // the page can do without its details
	return len(p), refusalPage.Execute(w.ResponseWriter, plainly(w.refusal, refusal))
}

// Unwrap is for http.ResponseController.
func (w *pageErrors) Unwrap() http.ResponseWriter { return w.ResponseWriter }

type plainRefusal struct {
	Heading, Advice, Details string
	Retries                  bool
}

// plainly has details only where the request is at fault. The node's words on a doubt are for operators.
func plainly(status int, refusal client.Error) plainRefusal {
	switch {
	case status == http.StatusNotFound:
		return plainRefusal{Heading: "Nothing is published there", Advice: "Check the address. A newer edition of the course may have moved the file."}
	case status == http.StatusGone:
		return plainRefusal{Heading: "This is no longer available", Advice: "Its lecturer has withdrawn or retired it, or the network's operator has removed it."}
	case status == http.StatusUnprocessableEntity:
		return plainRefusal{Heading: "This was not published properly", Advice: "Ask its lecturer to publish it again."}
	case refusal.Freed:
		return plainRefusal{Heading: "This has been retired", Advice: "It was deleted to make room. The course may have a newer edition."}
	case refusal.Lost:
		return plainRefusal{Heading: "This has been lost", Advice: "Ask its lecturer to publish the course again, which brings it back."}
	case refusal.Gap != "":
		return plainRefusal{Heading: "This cannot be found", Advice: "Check the address. If it is right, tell the course's lecturer."}
	case status == http.StatusServiceUnavailable, status == http.StatusTooManyRequests:
		return plainRefusal{Heading: "Not just now", Advice: "This cannot be reached at the moment. The page will try again by itself.", Retries: true}
	}
	return plainRefusal{Heading: "This cannot be opened here", Advice: "Open it from the course's page instead.", Details: refusal.Message}
}

var refusalPage = template.Must(template.New("").Parse(`<!doctype html>
<html lang="en"><meta name="viewport" content="width=device-width"><meta name="color-scheme" content="light dark">
{{if .Retries}}<meta http-equiv="refresh" content="5">{{end}}
<title>{{.Heading}} · Driftwood</title>
<style>main{font:1rem/1.6 system-ui;max-width:34rem;margin:15vh auto;padding:0 1rem;overflow-wrap:anywhere}h1{line-height:1.2}</style>
<main><h1>{{.Heading}}</h1><p>{{.Advice}}</p>
{{if .Retries}}<p><a href="">Try again now</a></p>{{end}}
{{with .Details}}<details><summary>Details</summary>{{.}}</details>{{end}}</main>
`))
