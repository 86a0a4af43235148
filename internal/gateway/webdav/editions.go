package webdav

import (
	"context"
	"errors"
	"net/http"
	"path"
	"slices"
	"strings"

	"driftwood/client"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/names"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
)

// Unless rclone is told that a server is ownCloud, it takes two files of one path and size for the same, and resumes
// and seeks at that path whatever redirects it meets. Only another path can tell it of another file. So to it, a folder
// that follows a name holds nothing but the folder of the newest edition, beneath which no byte ever changes.
const editionPrefix = "edition-"

func goesBySizeAlone(r *http.Request, q query) bool {
	for _, asked := range q.Prop.Named {
		if asked.XMLName.Space == "http://owncloud.org/ns" {
			return false
		}
	}
	return api.IsRclone(r)
}

// editionFolder is a folder as its own only entry.
func editionFolder(folder files.Found) manifest.Folder {
	folder.Name = editionPrefix + folder.Edition.ID()
	return manifest.Folder{folder.Entry}
}

// find takes one step of a path for an edition's folder, unless the course has a real folder there.
func (g gateway) find(r *http.Request) (files.Found, error) {
	if r.URL.Query().Has("edition") {
		return files.Found{}, files.ErrNoPin
	}
	ref, steps := r.PathValue("ref"), strings.Split(r.PathValue("path"), "/")
	found, err := g.courses.Find(r.Context(), ref, r.PathValue("path"))
	for i, step := range steps {
		id, isEdition := strings.CutPrefix(step, editionPrefix)
		if err == nil || !isEdition || found.Edition == nil {
			continue
		}
		held, err := g.courses.InEdition(r.Context(), found, id, path.Join(slices.Concat(steps[:i], steps[i+1:])...))
		if !errors.Is(err, names.ErrNoSuchEdition) {
			return held, err
		}
	}
	return found, err
}

// checkSizeTells refuses to describe a file that could be taken for another edition's.
func (g gateway) checkSizeTells(ctx context.Context, file files.Found) error {
	const advice = "copy its folder, or add --webdav-vendor owncloud"
	others, err := g.courses.OtherFiles(ctx, file)
	if err != nil {
		return files.Unproved(err, advice)
	}
	if slices.ContainsFunc(others, func(other manifest.Entry) bool { return other.Size == file.Size }) {
		return api.Errorf(client.ErrNeedsCondition, "another edition had other bytes of the same size here, which rclone cannot tell apart: %s", advice)
	}
	return nil
}
