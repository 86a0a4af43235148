package restricted_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/names"
	"driftwood/internal/course/publish"
	"driftwood/internal/course/restrict"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
	"driftwood/internal/gateway/lecturer"
	"driftwood/internal/gateway/restricted"
	"driftwood/internal/member"
	"driftwood/internal/ring"
	"driftwood/internal/tag"
)

// A stage is a network in memory whose nodes have no sockets, so that it runs on the clock of package synctest.
type stage struct {
	*testing.T
	*coursetest.Store
	issuer member.Issuer
	people map[person]member.Credential
	nodes  map[person]*client.Client

	ended     sync.Map // signing keys
	isAtQuota atomic.Bool
	closings  atomic.Uint32 // the operator's orders about the course. After an odd number it is closed.
}

func newStage(t *testing.T) *stage {
	return &stage{T: t, Store: coursetest.NewStore(), issuer: member.NewIssuer(), people: map[person]member.Credential{}, nodes: map[person]*client.Client{}}
}

func (s *stage) Doors() member.Doors { return member.Doors{} }

func (s *stage) HasKey(_ ring.ID, key member.PublicKey) bool {
	_, isEnded := s.ended.Load(key)
	return !isEnded
}

func (s *stage) admit(who person, mayPublish bool) {
	s.people[who] = s.issuer.Issue(member.Terms{Campus: "north", MayPublish: mayPublish})
	s.newLaptop(who)
}

// replace gives a publisher's id a new key, and leaves the old one with a thief.
func (s *stage) replace(robbed, who person) {
	self := s.people[robbed]
	s.ended.Store(self.Key, true)
	self.PrivateKey = member.NewKey()
	self.Certificate = s.issuer.Certify(self.ID, member.PublicKeyOf(self.PrivateKey), self.Terms)
	s.people[who] = self
	s.newLaptop(who)
}

// newLaptop starts somebody's node on an empty disk.
func (s *stage) newLaptop(who person) {
	const token = "token"
	self, server := s.people[who], api.New(nil, token)
	courses := files.NewCourses(names.Config{
		Store: s.storeOf(who), Node: s.Store, Self: self, Disk: vfs.SmallFiles{FS: vfs.NewMem(1 << 30), Dir: "editions"},
		Closed: func(context.Context, tag.Course) (bool, uint32, error) {
			orders := s.closings.Load()
			return orders%2 == 1, orders, nil
		},
	})
	files.Register(server, courses)
	lecturer.Register(server, courses)
	lecturer.RegisterRetiring(server, courses, func(context.Context, tag.Course, tag.Stamp) (client.Released, error) { return client.Released{}, nil })
	restricted.New(s, courses, self).Register(server)
	node := client.New(client.DefaultAddr)
	node.Token, node.HTTP = token, &http.Client{Transport: inProcess{server}}
	s.nodes[who] = node
}

type inProcess struct{ http.Handler }

func (h inProcess) RoundTrip(sent *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	if sent.URL.Path != "/readyz" { // by which a client asks whether the node is still there
		r := httptest.NewRequestWithContext(sent.Context(), sent.Method, sent.URL.String(), sent.Body)
		r.Header, r.ContentLength, r.RemoteAddr = sent.Header.Clone(), sent.ContentLength, "127.0.0.1:1"
		h.ServeHTTP(answer, r)
	}
	return answer.Result(), nil
}

// A meteredStore has a quota that can be raised again.
type meteredStore struct {
	*coursetest.Store
	isAtQuota *atomic.Bool
}

func (s *stage) storeOf(who person) meteredStore {
	return meteredStore{s.As(s.people[who].ID), &s.isAtQuota}
}

func (m meteredStore) Put(ctx context.Context, key blob.Key, body []byte) error {
	if m.isAtQuota.Load() && !client.IsBeyondQuota(ctx) {
		return client.ErrForbidden
	}
	return m.Store.Put(ctx, key, body)
}

// retried has the patience of a command.
func retried[T any](s *stage, call func() (T, error)) (T, error) {
	return client.Retry(s.Context(), 20*time.Second, call)
}

// run makes the calls that a command makes. One that sends files calls meanwhile before it does.
func (s *stage) run(c command, assistant person, meanwhile func()) (client.Edition, error) {
	ctx, node := s.Context(), s.nodes[c.by]
	var to client.Restriction
	for _, reader := range c.readers {
		to.Readers = append(to.Readers, keyOf(s.people[reader]))
	}
	which := client.Retiring{All: true}
	switch c.verb {
	case publishVerb:
		if c.seals {
			to.Sealed = new(true)
		}
		return s.issue(c, to, meanwhile)
	case openVerb:
		return s.issue(c, client.Restriction{SameFiles: true, Sealed: new(false)}, nil)
	case readersVerb:
		return s.issue(c, client.Restriction{SameFiles: true, Readers: to.Readers}, nil)
	case revertVerb:
		return s.issue(c, client.Restriction{FilesOf: c.edition.key}, nil)
	case retireVerb:
		which = client.Retiring{Edition: c.edition.number}
	case trimVerb:
		which = client.Retiring{Before: c.edition.number}
	}
	return retried(s, func() (client.Edition, error) {
		switch c.verb {
		case uploadVerb:
			return s.upload(c)
		case describeVerb:
			return node.ReviseCourse(ctx, exam, client.Revision{Title: new(fmt.Sprint("Exam ", c.edition.number))})
		case shareVerb:
			return node.ShareCourse(ctx, exam, s.people[assistant].ID.String())
		case unshareVerb:
			return node.UnshareCourse(ctx, exam)
		case withdrawVerb:
			return node.WithdrawEdition(ctx, exam, c.edition.number)
		case endVerb:
			return node.WithdrawCourse(ctx, exam)
		}
		plan, err := node.PlanRetirement(ctx, exam, which)
		if err != nil {
			return client.Edition{}, err
		}
		return node.RetireAsPlanned(ctx, plan, which)
	})
}

// issue sends the files in the clear if the node says so, as publish does.
func (s *stage) issue(c command, to client.Restriction, meanwhile func()) (client.Edition, error) {
	ctx, node := s.Context(), s.nodes[c.by]
	prepared, err := retried(s, func() (client.Prepared, error) { return node.PrepareRestriction(ctx, exam, to) })
	if err != nil {
		return client.Edition{}, err
	}
	var key string
	if c.paper != "" {
		meanwhile()
		tree, err := publish.Stream(ctx, s.storeOf(c.by), "paper", strings.NewReader(c.paper), publish.Options{Secret: prepared.Secret})
		if err != nil {
			return client.Edition{}, err
		}
		key, prepared.Enclosure.Top, prepared.Enclosure.Index = tree.Root.Key.String(), restrict.EncodeEntry(tree.Root), restrict.EncodeEntry(tree.Index)
	}
	if prepared.Restricted {
		enclosed, err := retried(s, func() (client.Enclosed, error) { return node.Enclose(ctx, prepared.Course, prepared.Enclosure) })
		if err != nil {
			return client.Edition{}, err
		}
		key = enclosed.Key
	}
	return retried(s, func() (client.Edition, error) {
		return node.ReviseCourse(ctx, exam, client.Revision{Key: &key, Course: prepared.Course, Follows: prepared.Follows})
	})
}

// upload does what the page does, which encrypts nothing.
func (s *stage) upload(c command) (client.Edition, error) {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	form.WriteField("paper", c.paper)
	form.Close()
	node := s.nodes[c.by]
	r, _ := http.NewRequestWithContext(s.Context(), http.MethodPost, node.URL("/v1/folders?course="+exam), &body)
	r.Header = http.Header{"Content-Type": {form.FormDataContentType()}, "Authorization": {"Bearer " + node.Token}}
	answer, err := node.HTTP.Do(r)
	if err != nil {
		return client.Edition{}, err
	}
	var folder client.Item
	if json.NewDecoder(answer.Body).Decode(&folder); answer.StatusCode != http.StatusCreated {
		return client.Edition{}, fmt.Errorf("the upload gets %s", answer.Status)
	}
	return node.SetCourse(s.Context(), exam, folder.Key)
}

// read gets the paper of the course's name, or of an edition's key.
func (s *stage) read(who person, ref string) (string, error) {
	answer, err := s.nodes[who].Do(s.Context(), http.MethodGet, "/files/"+ref+"/paper", nil)
	if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	paper, err := io.ReadAll(answer.Body)
	return string(paper), err
}
