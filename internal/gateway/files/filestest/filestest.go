// Package filestest runs the course gateways over a network in memory.
package filestest

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/names"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
	"driftwood/internal/member"
)

// Gateway is a running server.
type Gateway struct {
	Store  *coursetest.Store
	Client *client.Client
	t      *testing.T
}

// Start serves package files, and whatever else is registered, until the test ends.
func Start(t *testing.T, registers ...func(*api.Server, *files.Courses)) Gateway {
	self := member.NewIssuer().Issue(member.Terms{Campus: "north", MayPublish: true})
	store, server := coursetest.NewStore().As(self.ID), api.New(nil, "")
	courses := files.NewCourses(names.Config{Store: store, Node: store, Self: self, Disk: vfs.SmallFiles{FS: vfs.NewMem(1 << 30), Dir: "editions"}})
	for _, register := range append(registers, files.Register) {
		register(server, courses)
	}
	listener := httptest.NewServer(server)
	t.Cleanup(listener.Close)
	return Gateway{store, client.New(listener.URL), t}
}

// Answer is a response with its body read.
type Answer struct {
	*http.Response
	Text string
}

// Do sends a request. headers are names and values in turn.
func (g Gateway) Do(method, path, body string, headers ...string) Answer {
	g.t.Helper()
	request, err := http.NewRequestWithContext(g.t.Context(), method, g.Client.URL(path), strings.NewReader(body))
	if err != nil {
		g.t.Fatal(err)
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := g.Client.HTTP.Do(request)
	if err != nil {
		g.t.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		g.t.Fatal(err)
	}
	return Answer{response, string(text)}
}

// Publish makes a folder of these entries the newest edition of a course.
func (g Gateway) Publish(name string, entries ...manifest.Entry) client.Edition {
	g.t.Helper()
	edition, err := g.Client.SetCourse(g.t.Context(), name, g.Store.AddFolder("", entries...).Key.String())
	if err != nil {
		g.t.Error(err) // it may be called from a server's goroutine
	}
	return edition
}
