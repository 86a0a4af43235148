package dev

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"driftwood/client"
	"driftwood/internal/localnet"
)

func TestTheTourWaitsForVotesAndCopies(t *testing.T) {
	story := []client.Status{{}, {Voting: true, Troubles: []string{"at-risk"}}, {Voting: true, Troubles: []string{"doubt"}}, {Voting: true}}
	var asked atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(story[asked.Add(1)-1]) }))
	defer node.Close()
	if err := awaitStrength(t.Context(), []*localnet.Node{{Client: client.New(node.URL)}}); err != nil || int(asked.Load()) != len(story) {
		t.Errorf("it went on after %d answers: %v", asked.Load(), err)
	}
}

func TestTheTourWaitsForANewcomersVotesOnlyIfTheyAreNeeded(t *testing.T) {
	if !isStrong(client.Status{Start: "first", Margin: 3}) {
		t.Error("it waits for a newcomer that no list needs")
	}
	if isStrong(client.Status{Start: "first", Margin: 2}) || isStrong(client.Status{Start: "reboot", Margin: 3}) {
		t.Error("it goes on without votes that are needed")
	}
}

func TestNewcomersGoToTheEmptiestCampus(t *testing.T) {
	for _, campus := range campuses {
		taken := []localnet.Spec{{Name: "a", Campus: campus, AlwaysOn: true}, {Name: "b", Campus: campus}}
		if spec := new(playground).newSpec(taken); spec.Campus == campus {
			t.Errorf("a third of three goes to %s", campus)
		}
	}
}
