package restricted_test

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/course/restrict"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/enrol"
	"driftwood/internal/member/signin"
)

// openDoor gives each campus a provider of its own, and returns the key of north's ada.
func (w *world) openDoor() member.ReaderKey {
	for _, campus := range []string{"north", "south"} {
		settings := signin.Settings{Issuer: "https://" + campus + ".example.edu", NameClaim: "preferred_username"}
		w.must(w.root.SetLogins(authority.Logins{Campus: campus, Membership: time.Hour, Settings: settings}))
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	ctx, stop := context.WithCancel(w.Context())
	server := enrol.Server{Authority: w.root, Log: slog.New(slog.DiscardHandler), Now: time.Now}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(ctx, listener) })
	w.Cleanup(func() { stop(); serving.Wait() })
	w.door = listener.Addr().String()
	readers, err := w.root.Readers(w.lecturer.self.Certificate, []string{"north/ada"}, time.Now())
	w.must(err)
	return readers[0].Key
}

// expectAda checks the key that a machine would give ada in the next edition.
func (m *machine) expectAda(want member.ReaderKey) {
	m.w.Helper()
	prepared, err := m.PrepareRestriction(m.w.Context(), exam, client.Restriction{Door: m.w.door})
	m.w.must(err)
	var roster restrict.Roster
	if m.w.must(json.Unmarshal(prepared.Enclosure.Roster, &roster)); roster.Readers["ada"] != want {
		m.w.Errorf("ada is now somebody else: %+v", roster.Readers)
	}
}

func TestANameKeepsTheCampusOnWhichItWasListed(t *testing.T) {
	w := newWorld(t)
	ada := w.openDoor()
	w.lecturer.publish("draft", listing(w.emmy))
	w.share()
	w.assistant.publish("paper", listing(w.emmy))
	w.lecturer.publish("", client.Restriction{Readers: []string{"ada"}})
	w.assistant.expectAda(ada)
	if hers, his := w.lecturer.class().Readers, w.assistant.class().Readers; !slices.Equal(hers, []string{"ada"}) || !slices.Equal(his, []string{"north/ada"}) {
		t.Errorf("the lecturer is shown %v, and the assistant %v", hers, his)
	}
	w.must(w.root.RemoveLogins("north"))
	w.lecturer.expectAda(ada)
}

func TestANameOfFormat7StaysWithWhoeverHasItsKey(t *testing.T) {
	w := newWorld(t)
	ada := w.openDoor()
	w.former().publishFor("paper", true, map[string]member.ReaderKey{"ada": ada})
	w.lecturer.expectAda(ada)
	w.must(w.root.RemoveLogins("north"))
	w.lecturer.expectAda(ada)
}

func TestANameOfFormat7StaysHersThoughAnAssistantMadeTheLastEnvelope(t *testing.T) {
	w := newWorld(t)
	ada := w.openDoor()
	w.former().publishFor("draft", true, map[string]member.ReaderKey{"ada": ada})
	w.share()
	w.formerOf(w.assistant.self).publishFor("paper", true, map[string]member.ReaderKey{"ada": ada}) // while the door was down
	w.assistant.expectAda(ada)
	w.must(w.root.RemoveLogins("north"))
	w.assistant.expectAda(ada)
}
