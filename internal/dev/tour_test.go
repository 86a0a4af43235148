package dev

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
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
	beside := func(voters int, start string) []client.Status {
		return append(slices.Repeat([]client.Status{{Voting: true}}, voters), client.Status{Start: start})
	}
	if err := checkStrength(beside(24, "first")); err != nil {
		t.Errorf("it waits for a newcomer that no list needs: %v", err)
	}
	if checkStrength(beside(4, "first")) == nil || checkStrength(beside(24, "reboot")) == nil {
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
