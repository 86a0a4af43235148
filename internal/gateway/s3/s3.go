// Package s3 serves courses as read-only S3 buckets, in path style, for data tools. It checks no signature:
// who may read is decided by the port, as for every other gateway.
package s3

import (
	"cmp"
	"encoding/xml"
	"errors"
	"net/http"
	"slices"
	"strings"

	"driftwood/client"
	"driftwood/internal/course"
	"driftwood/internal/course/names"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
)

// Register adds /s3/ to server.
func Register(server *api.Server, courses *files.Courses) {
	server.WordRefusals("/s3/", func(w http.ResponseWriter, err error) { api.WriteError(&xmlErrors{ResponseWriter: w}, err) })
	server.Claim("/s3/", isSigned)
	for _, pattern := range []string{"/s3", "/s3/{$}", "/s3/{bucket}", "/s3/{bucket}/{key...}"} {
		server.Query(pattern, api.AsFunc(gateway{courses}))
	}
}

type gateway struct{ courses *files.Courses }

// otherCalls are the words of a query that make a GET another call than a listing or a download.
var otherCalls = strings.Fields(`accelerate acl analytics attributes cors encryption intelligent-tiering inventory legal-hold lifecycle logging
	metrics notification object-lock ownershipControls policy policyStatus publicAccessBlock replication requestPayment retention
	tagging torrent uploadId uploads versionId versioning versions website`)

func (g gateway) ServeHTTP(plain http.ResponseWriter, r *http.Request) {
	w := &xmlErrors{ResponseWriter: plain, missing: "NoSuchBucket"}
	var err error
	switch {
	case r.Method != http.MethodGet && r.Method != http.MethodHead:
		err = api.Errorf(client.ErrForbidden, "a course is read-only: publish a new edition instead")
	case r.PathValue("bucket") == "": // an empty list would have a client that syncs erase its copies
		err = api.Errorf(client.ErrForbidden, "the courses cannot be listed: give a course's name or key as the bucket")
	case r.URL.Query().Has("edition"):
		err = files.ErrNoPin
	case slices.ContainsFunc(otherCalls, r.URL.Query().Has), cmp.Or(r.URL.Query().Get("partNumber"), "1") != "1":
		writeXML(plain, http.StatusNotImplemented, refusal{Code: "NotImplemented", Message: "objects can only be listed, described and read"})
	default:
		err = g.read(w, r)
	}
	if err != nil {
		api.WriteError(w, err)
	}
}

func (g gateway) read(w *xmlErrors, r *http.Request) error {
	switch {
	case r.PathValue("key") != "":
		return g.get(w, r)
	case r.Method == http.MethodGet && !r.URL.Query().Has("location"):
		return g.list(w, r)
	}
	_, err := g.findFolder(w, r, "")
	if err == nil && r.Method == http.MethodGet {
		writeXML(w, http.StatusOK, location{})
	}
	return err
}

// find looks under the bucket's name or key. From the moment that the bucket is known to exist, a 404 is for a key.
func (g gateway) find(w *xmlErrors, r *http.Request, at string) (files.Found, error) {
	ref, _ := bucketOf(r)
	found, err := g.courses.FindAddress(r.Context(), ref, at)
	if err == nil || errors.Is(err, course.ErrNoSuchPath) || errors.Is(err, names.ErrNoSuchEdition) {
		w.missing = "NoSuchKey"
	}
	return found, err
}

// findFolder is find for the top of a bucket or of an edition.
func (g gateway) findFolder(w *xmlErrors, r *http.Request, at string) (files.Found, error) {
	found, err := g.find(w, r, at)
	if err == nil && !found.Newest().IsFolder() {
		err = api.Errorf(client.ErrInvalid, "that is one file, and a bucket is a folder: read it at /files/")
	}
	return found, err
}

type location struct {
	XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ LocationConstraint"`
}

// get serves the objects that a listing has: the files, and each empty folder as an empty object whose key ends in a slash.
func (g gateway) get(w *xmlErrors, r *http.Request) error {
	_, base := bucketOf(r)
	key := base + r.PathValue("key")
	found, err := g.find(w, r, key)
	if err != nil {
		return err
	}
	if found.IsFolder() != strings.HasSuffix(key, "/") || found.Count > 0 {
		if found.FollowsName() && !found.IsEditions() && !found.Edition.Confirmed {
			return api.Errorf(client.ErrRetryLater, "this edition has no such object, but a newer one may be out of reach")
		}
		return course.ErrNoSuchPath
	}
	w.Header().Set("Last-Modified", found.Date().UTC().Format(http.TimeFormat))
	if found.IsFolder() {
		w.Header().Set("ETag", tagOf(found))
		w.Header().Set("Content-Type", "application/x-directory") // or s3fs shows it as a file
		w.Header().Set("Content-Length", "0")
		return nil
	}
	if r.Method == http.MethodHead { // it must not need the bytes: rclone takes an object whose HEAD fails for an empty folder
		found.DefaultType = "application/octet-stream"
	}
	found.TagSuffix = onePart
	g.courses.ServeUnjoined(w, r, found)
	return nil
}

// onePart ends the ETag of an object that was uploaded in parts. Clients take any other for its MD5.
const onePart = "-1"

func tagOf(object files.Found) string { return `"` + object.Key.String() + onePart + `"` }
