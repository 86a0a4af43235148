package s3

import (
	"net/http"
	"strings"

	"driftwood/internal/course/names"
)

// atSign stands for an "@", which most clients refuse in a bucket. Names have no capitals, so it is in none.
const atSign = "-AT-"

// bucketOf returns the name or key that a request's bucket stands for, and the path under it that is the bucket's top.
// NAME-AT-editions is NAME/@editions/, for clients such as s3fs that list a bucket's top before they read beneath it.
func bucketOf(r *http.Request) (ref, base string) {
	ref, isEditions := strings.CutSuffix(r.PathValue("bucket"), atSign+"editions")
	if isEditions {
		base = names.EditionsFolder + "/"
	}
	if name, err := names.Parse(strings.Replace(ref, atSign, "@", 1)); err == nil && name.Qualified {
		ref = name.String()
	}
	return ref, base
}

// isSigned reports whether a request is one of S3's, wherever it is sent. Some clients accept no endpoint that has a path.
func isSigned(r *http.Request) bool {
	scheme, _, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	return scheme == "AWS4-HMAC-SHA256" || scheme == "AWS" || strings.Contains(r.URL.RawQuery, "X-Amz-Signature=") || strings.Contains(r.URL.RawQuery, "AWSAccessKeyId=")
}
