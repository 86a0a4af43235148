// Package search has the calls by which anybody finds courses, and lists their editions.
package search

import (
	"cmp"
	"context"
	"net/http"
	"path"
	"strconv"
	"strings"

	"driftwood/client"
	"driftwood/internal/course/catalogue"
	"driftwood/internal/course/names"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
)

const defaultLimit = "100"

// Register adds /v1/catalogue and /v1/courses/{name}/editions to server.
func Register(server *api.Server, courses *files.Courses) {
	server.Call("GET /v1/catalogue", gateway{courses}.search)
	server.Call("GET /v1/courses/{name}/editions", gateway{courses}.editions)
}

type gateway struct{ *files.Courses }

// Describe returns cards as the API shows them.
func Describe(cards []catalogue.Card) []client.Edition {
	editions := []client.Edition{}
	for _, card := range cards {
		editions = append(editions, files.DescribeCard(card))
	}
	return editions
}

func (g gateway) search(w http.ResponseWriter, r *http.Request) error {
	asked := r.URL.Query()
	limit, _ := strconv.Atoi(cmp.Or(asked.Get("limit"), defaultLimit)) // Search refuses a zero
	skip, _ := strconv.Atoi(asked.Get("skip"))
	found, err := g.Catalogue.Search(r.Context(), catalogue.Query{Text: asked.Get("q"), Limit: limit, Skip: skip, Hurry: asked.Has("hurry")})
	if err != nil {
		return err
	}
	opens, err := g.addressIn(r.Context(), asked.Get("q"))
	if err != nil {
		return err
	}
	return api.WriteJSON(w, http.StatusOK, client.Courses{
		Courses: Describe(found.Cards), Total: found.Total, Complete: found.Freshness == catalogue.Complete, Updating: found.Freshness == catalogue.Updating,
		Opens: opens,
	})
}

// addressIn returns the KEY-OR-NAME[/PATH] that a text stands for, or "" if it may be mere words.
func (g gateway) addressIn(ctx context.Context, text string) (string, error) {
	ref, err := names.ParseRef(strings.TrimSpace(text))
	switch {
	case err != nil, ref.HasName() && !ref.IsLink:
		return "", nil
	case ref.Edition == "":
		return path.Join(ref.Top, ref.Path), nil
	}
	newest, err := g.Names().Resolve(ctx, ref.Name)
	if err != nil {
		return "", err
	}
	pinned, err := g.Names().Edition(ctx, newest, ref.Edition)
	return path.Join(pinned.Key.String(), ref.Path), err
}

func (g gateway) editions(w http.ResponseWriter, r *http.Request) error {
	name, err := names.Parse(r.PathValue("name"))
	if err != nil {
		return err
	}
	newest, err := g.Names().Resolve(r.Context(), name)
	if err != nil {
		return err
	}
	editions, complete := g.Names().Listed(r.Context(), newest)
	cards := []catalogue.Card{catalogue.CardOf(newest)}
	for _, earlier := range editions[1:] {
		cards = append(cards, catalogue.Card{Edition: earlier})
	}
	answer := client.Editions{Editions: Describe(cards), Complete: complete}
	answer.Editions[0].Confirmed = newest.Confirmed
	return api.WriteJSON(w, http.StatusOK, answer)
}
