// Package lecturer has the calls by which a node's own user looks after its courses, and uploads a folder.
package lecturer

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/catalogue"
	"driftwood/internal/course/names"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
	"driftwood/internal/gateway/search"
	"driftwood/internal/ring"
)

// Register adds those calls to server.
func Register(server *api.Server, courses *files.Courses) {
	g := gateway{courses, server}
	server.Call("GET /v1/courses", g.list)
	server.Call("GET /v1/courses/{name}/history", g.history)
	server.Call("GET /v1/courses/{name}/tag", g.nextTag)
	server.Call("DELETE /v1/courses/{name}", g.Change(g.withdraw))
	server.Call("DELETE /v1/courses/{name}/editions/{number}", g.Change(g.withdrawEdition))
	server.Call("PUT /v1/courses/{name}/shared/{id}", g.Change(g.share))
	server.Call("DELETE /v1/courses/{name}/shared", g.Change(g.unshare))
	server.Call("POST /v1/folders/plan", g.plan)
	server.Call("POST /v1/folders", g.upload)
	server.Call("POST /v1/folders/join", g.join)
}

type gateway struct {
	*files.Courses
	server *api.Server
}

var errReader = api.Errorf(client.ErrForbidden, "this node's credential may only read: ask the network's operator for a publisher's")

func (g gateway) admitPublisher(r *http.Request) error {
	if err := g.server.AdmitChange(r); err != nil || g.MayPublish {
		return err
	}
	return errReader
}

// history lists the withdrawn editions too, so that their files can be taken down. Their keys are no secret from
// a member who reads notes, but no student is handed them.
func (g gateway) history(w http.ResponseWriter, r *http.Request) error {
	if err := g.admitPublisher(r); err != nil {
		return err
	}
	name, err := names.Parse(r.PathValue("name"))
	if err != nil {
		return err
	}
	editions, newest, complete, err := g.Names().Ever(r.Context(), name)
	if err != nil {
		return err
	}
	return api.WriteJSON(w, http.StatusOK, client.Editions{Editions: describePast(editions), Complete: complete, Restricted: newest.Restricted})
}

func describePast(editions []names.Past) []client.Edition {
	all := []client.Edition{}
	for _, edition := range editions {
		described := files.DescribeCard(catalogue.Card{Edition: edition.Edition})
		described.Withdrawn, described.Retired = edition.Withdrawn, edition.Retired.UTC()
		if edition.Key == (blob.Key{}) { // its record is lost
			described.Key = ""
		}
		all = append(all, described)
	}
	return all
}

// nextTag tells an uploader what to tag its blobs with.
func (g gateway) nextTag(w http.ResponseWriter, r *http.Request) error {
	name, err := names.Parse(r.PathValue("name"))
	if err := cmp.Or(g.admitPublisher(r), err); err != nil {
		return err
	}
	return api.WriteJSON(w, http.StatusOK, client.NextTag{Tag: g.Names().NextClaim(r.Context(), name).String()})
}

// list names unlisted courses, so even reading it is for the node's own user.
func (g gateway) list(w http.ResponseWriter, r *http.Request) error {
	if err := g.admitPublisher(r); err != nil {
		return err
	}
	if r.Method == http.MethodHead { // by which the page asks whether to offer publishing
		return nil
	}
	cards, complete, err := g.Catalogue.Own(r.Context())
	if err != nil {
		return err
	}
	if complete {
		g.refresh(r.Context(), cards)
	}
	return api.WriteJSON(w, http.StatusOK, client.Courses{Courses: search.Describe(cards), Total: len(cards), Complete: complete})
}

// refresh takes up the editions that another member has made, and the descriptions that a drawer leaves out.
// A card stays as it is if its name cannot be looked up soon.
func (g gateway) refresh(ctx context.Context, cards []catalogue.Card) {
	const patience, atOnce = 2 * time.Second, 16
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var lookups errgroup.Group
	lookups.SetLimit(atOnce)
	for i, card := range cards {
		if card.SharedWith == 0 && !(card.Unlisted && card.HasStubs) {
			continue
		}
		lookups.Go(func() error {
			newest, err := g.Names().Resolve(ctx, card.Name)
			if err == nil && newest.Number >= card.Number {
				cards[i] = catalogue.CardOf(newest)
			}
			return nil
		})
	}
	_ = lookups.Wait()
}

func (g gateway) withdraw(r *http.Request, name names.Name) (names.Resolved, error) {
	return g.Names().Withdraw(r.Context(), name, files.ConditionOf(r))
}

func numberIn(r *http.Request) (uint32, error) {
	number, err := strconv.ParseUint(r.PathValue("number"), 10, 32)
	if err != nil {
		return 0, api.Errorf(client.ErrInvalid, "%.40q is no edition's number", r.PathValue("number"))
	}
	return uint32(number), nil
}

func (g gateway) withdrawEdition(r *http.Request, name names.Name) (names.Resolved, error) {
	number, err := numberIn(r)
	if err != nil {
		return names.Resolved{}, err
	}
	return g.Names().WithdrawEdition(r.Context(), name, number, files.ConditionOf(r))
}

func (g gateway) share(r *http.Request, name names.Name) (names.Resolved, error) {
	id, err := ring.ParseID(strings.ToLower(strings.TrimSpace(r.PathValue("id"))))
	if err != nil || id == 0 {
		return names.Resolved{}, api.Errorf(client.ErrInvalid, "%.40q is no member's id: want the 16 digits and letters that `driftwood status` shows on its machine", r.PathValue("id"))
	}
	return g.Names().Share(r.Context(), name, id, files.ConditionOf(r))
}

func (g gateway) unshare(r *http.Request, name names.Name) (names.Resolved, error) {
	return g.Names().Share(r.Context(), name, 0, files.ConditionOf(r))
}
