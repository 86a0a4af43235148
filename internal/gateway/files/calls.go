package files

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"

	"driftwood/client"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/publish"
	"driftwood/internal/gateway/api"
)

// Register adds /files/, /v1/files and /v1/courses/ to server.
func Register(server *api.Server, courses *Courses) {
	pages := passes{rand.Text(), consents{newOrigins(server), courses.Private}, courses.serve}
	server.Call("GET /v1/consent/{ref}", pages.serveStamp)
	server.MountSubdomains(http.HandlerFunc(pages.serveOrigin))
	server.MountPages("/files/{ref}", pages)
	server.MountPages("/files/{ref}/{path...}", pages)
	server.Call("GET /v1/files/{ref}", courses.describe)
	server.Call("GET /v1/files/{ref}/{path...}", courses.describe)
	server.Call("POST /v1/files", courses.publish)
	server.Call("GET /v1/courses/{name}", courses.getCourse)
	server.Call("PUT /v1/courses/{name}", courses.Change(courses.putCourse))
}

// Describe returns an entry as the API shows it.
func Describe(entry manifest.Entry) client.Item {
	item := client.Item{Name: entry.Name, Type: "folder", Key: entry.Key.String(), Size: entry.Size, Count: entry.Count, Encrypted: entry.Secret != ""}
	if !entry.IsFolder() {
		item.Type, item.SHA256, item.ContentType = "file", entry.Sum.String(), TypeByName(entry.Name)
	}
	return item
}

func (c *Courses) describe(w http.ResponseWriter, r *http.Request) error {
	found, err := c.findAsked(r, c.Find)
	if err == nil {
		err = c.Library.CheckTakedown(r.Context(), found.Entry)
	}
	if err != nil {
		return err
	}
	return c.writeItem(w, r, http.StatusOK, found)
}

func (c *Courses) writeItem(w http.ResponseWriter, r *http.Request, status int, found Found) error {
	entries, err := c.List(r.Context(), found)
	if err != nil {
		return err
	}
	found.MarkConfirmed(w)
	item := Describe(found.Entry)
	if found.Edition != nil {
		item.Edition = describeEdition(*found.Edition)
	}
	if found.IsFolder() {
		return writeFolder(w, status, item, entries)
	}
	if item.ContentType == "" {
		reader := c.Library.NewReader(r.Context(), found.Entry)
		defer reader.Close()
		if item.ContentType, err = sniff(reader); err != nil {
			return err
		}
	}
	return api.WriteJSON(w, status, item)
}

// writeFolder encodes one entry at a time, since JSON can make a name six times as long.
func writeFolder(w http.ResponseWriter, status int, folder client.Item, entries manifest.Folder) error {
	head, err := json.Marshal(folder)
	if err != nil {
		return err
	}
	api.BeginJSON(w, status)
	out := bufio.NewWriter(w)
	fmt.Fprintf(out, `%s,"entries":[`, bytes.TrimSuffix(head, []byte("}")))
	for i, entry := range entries {
		text, _ := json.Marshal(Describe(entry)) // strings and numbers always encode
		if i > 0 {
			out.WriteByte(',')
		}
		if _, err := out.Write(text); err != nil {
			break
		}
	}
	out.WriteString("]}\n")
	_ = out.Flush() // a client that has left needs no answer
	return nil
}

func (c *Courses) publish(w http.ResponseWriter, r *http.Request) error {
	name := r.URL.Query().Get("filename")
	if err := manifest.CheckName(name); err != nil && name != "" {
		return api.Errorf(client.ErrInvalid, "%.300q cannot be a file's name: %w", name, err)
	}
	ctx, done, err := c.BeginUpload(r.Context(), r.ContentLength)
	if err != nil {
		return err
	}
	defer done()
	result, err := c.PublishFor(ctx, r.URL.Query().Get("course"), true, func(ctx context.Context) (publish.Result, error) {
		return publish.Stream(ctx, c.Store, name, Upload(w, r), publish.Options{})
	})
	if err != nil {
		return err
	}
	return c.writeItem(w, r, http.StatusCreated, Found{Entry: result.Root})
}
