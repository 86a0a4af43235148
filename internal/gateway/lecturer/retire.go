package lecturer

import (
	"cmp"
	"errors"
	"net/http"

	"driftwood/client"
	"driftwood/internal/course/names"
	"driftwood/internal/course/retire"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
)

// RegisterRetiring adds the calls by which a course's owner gives up the space of its editions.
func RegisterRetiring(server *api.Server, courses *files.Courses, release retire.Releaser) {
	g := retiring{gateway{courses, server}, retire.New(courses.Names(), courses.Library, release)}
	server.Call("POST /v1/courses/{name}/retirements/plan", g.plan)
	server.Call("POST /v1/courses/{name}/retirements", g.Change(g.retire))
	server.Call("POST /v1/courses/{name}/retirements/{number}/release", g.release)
}

type retiring struct {
	gateway
	retirer *retire.Retirer
}

// readWhich also returns the editions that the caller was shown, or nil.
func readWhich(r *http.Request) (_ names.Which, listed []uint32, _ error) {
	const maxRequest = 1 << 20
	var asked client.ListedRetiring
	err := api.ReadJSON(http.MaxBytesReader(nil, r.Body, maxRequest), &asked)
	which := names.Which(asked.Retiring)
	isOne := which == names.Which{All: true} || !which.All && (which.Before == 0) != (which.Edition == 0)
	if err == nil && !isOne {
		err = errors.New("give exactly one")
	}
	if err != nil {
		return which, nil, api.Errorf(client.ErrInvalid, `want {"before": N}, {"edition": N} or {"all": true}: %w`, err)
	}
	return which, asked.Going, nil
}

func (g retiring) plan(w http.ResponseWriter, r *http.Request) error {
	name, badName := names.Parse(r.PathValue("name"))
	which, _, badBody := readWhich(r)
	if err := cmp.Or(g.admitPublisher(r), badName, badBody); err != nil {
		return err
	}
	plan, err := g.Names().Plan(r.Context(), name, which)
	if err != nil {
		return err
	}
	return api.WriteJSON(w, http.StatusOK, client.RetirementPlan{Course: plan.Name.String(), Going: describePast(plan.Going), Staying: describePast(plan.Staying)})
}

func (g retiring) retire(r *http.Request, name names.Name) (names.Resolved, error) {
	which, listed, err := readWhich(r)
	switch {
	case err != nil:
		return names.Resolved{}, err
	case listed != nil:
		return g.Names().RetireListed(r.Context(), name, which, listed, files.ConditionOf(r))
	}
	return g.Names().Retire(r.Context(), name, which, files.ConditionOf(r))
}

func (g retiring) release(w http.ResponseWriter, r *http.Request) error {
	name, badName := names.Parse(r.PathValue("name"))
	number, badNumber := numberIn(r)
	if err := cmp.Or(g.admitPublisher(r), badName, badNumber); err != nil {
		return err
	}
	isReleased, err := g.retirer.Finish(r.Context(), g.Names().OwnUnlessFull(name), number)
	if err != nil {
		return err
	}
	return api.WriteJSON(w, http.StatusOK, client.RetirementProgress{Released: isReleased})
}
