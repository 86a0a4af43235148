package names

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/member"
)

var algebra = Name{Title: "algebra"}

type world struct {
	*testing.T
	store  *coursetest.Store
	issuer member.Issuer
}

func newWorld(t *testing.T) world { return world{t, coursetest.NewStore(), member.NewIssuer()} }

func (w world) member(mayPublish bool) *Registry {
	return New(w.store, w.issuer.Issue(member.Terms{Campus: "north", MayPublish: mayPublish}))
}

func (w world) publish(g *Registry, name Name, key byte) Edition {
	w.Helper()
	edition, err := g.Publish(w.Context(), name, blob.Key{key})
	if err != nil {
		w.Fatal(err)
	}
	return edition
}

func (w world) expect(name Name, key byte) {
	w.Helper()
	if edition, err := w.member(false).Resolve(w.Context(), name); err != nil || edition.Key != (blob.Key{key}) {
		w.Fatalf("%s is %+v, %v; want key %d", name, edition, err, key)
	}
}

func (w world) expectError(name Name, want error) error {
	w.Helper()
	edition, err := w.member(false).Resolve(w.Context(), name)
	if !errors.Is(err, want) {
		w.Fatalf("%s is %+v, %v; want %v", name, edition, err, want)
	}
	return err
}

func TestTheNewestEditionWinsAcrossPages(t *testing.T) {
	w := newWorld(t)
	w.expectError(algebra, client.ErrNotFound)
	alice := w.member(true)
	for n := byte(1); n <= 5*editionsPerPage+1; n++ {
		edition := w.publish(alice, algebra, n)
		if edition.Number != uint32(n) {
			t.Fatalf("edition %d has the number %d", n, edition.Number)
		}
		w.expect(edition.Name, n)
	}
	if again := w.publish(alice, algebra, 81); again.Number != 81 {
		t.Errorf("the same key again made edition %d", again.Number)
	}
	w.publish(alice, algebra, 1) // its own publisher may go back, as a new edition
	w.expect(algebra, 1)
}

func TestASecondPublisherIsRefusedButHasItsOwnFullName(t *testing.T) {
	w := newWorld(t)
	alice, bob := w.member(true), w.member(true)
	hers := w.publish(alice, algebra, 1).Name
	for _, attempt := range []struct {
		by   *Registry
		name Name
		want error
	}{{bob, algebra, client.ErrConflict}, {bob, hers, client.ErrForbidden}, {w.member(false), Name{Title: "free"}, client.ErrForbidden}} {
		if _, err := attempt.by.Publish(t.Context(), attempt.name, blob.Key{2}); !errors.Is(err, attempt.want) {
			t.Errorf("%s: %v, want %v", attempt.name, err, attempt.want)
		}
	}
	w.expect(w.publish(bob, algebra.by(bob.self.ID), 2).Name, 2)
	w.expect(algebra, 1)
}

func TestAUsurperMakesATitleAmbiguousButNeverTheirs(t *testing.T) {
	w := newWorld(t)
	alice, mallory := w.member(true), w.member(true)
	hers := w.publish(alice, algebra, 1).Name
	w.publish(mallory, algebra.by(mallory.self.ID), 66)
	mallory.post(t.Context(), record{kind: kindClaim, title: "algebra", time: time.Unix(0, 0)}.signedBy(mallory.self))

	if err := w.expectError(algebra, client.ErrConflict); !strings.Contains(err.Error(), hers.String()) {
		t.Errorf("%q does not show the way to %s", err, hers)
	}
	w.publish(alice, algebra, 2)
	w.expect(hers, 2)
}

func TestForgeriesAndReplaysChangeNothing(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	alice, mallory := w.member(true), w.member(true)
	hers := w.publish(alice, algebra, 1).Name
	w.publish(alice, Name{Title: "other"}, 66)
	w.publish(mallory, Name{Title: "mine"}, 66)
	var notes [][]byte
	for _, label := range []string{pageLabel(hers, 0), pageLabel(Name{"other", hers.Publisher, true}, 0), titleLabel("mine")} {
		genuine, _ := w.store.Notes(ctx, label)
		notes = append(notes, genuine...)
	}
	w.publish(alice, algebra, 2)

	foreigner := newWorld(t).member(true).self
	impostor := mallory.self
	impostor.ID = alice.self.ID
	for _, signer := range []member.Credential{foreigner, impostor, w.member(false).self} {
		notes = append(notes, record{kind: kindClaim, title: "algebra"}.signedBy(signer).note)
	}
	for _, signer := range []member.Credential{foreigner, impostor, mallory.self} {
		notes = append(notes, record{kind: kindEdition, title: "algebra", number: 9, key: blob.Key{66}}.signedBy(signer).note)
	}
	for _, note := range notes {
		for _, label := range []string{titleLabel("algebra"), pageLabel(hers, 0), pageLabel(hers, 1), pageLabel(hers, 3)} {
			w.store.PostNote(ctx, label, note)
		}
	}
	w.expect(algebra, 2)
}

func TestAFailedListingIsNeverAnOlderEdition(t *testing.T) {
	w := newWorld(t)
	alice := w.member(true)
	for n := range byte(editionsPerPage + 1) {
		w.publish(alice, algebra, n)
	}
	w.store.Before(func(call coursetest.Call) error {
		if strings.HasSuffix(call.Label, "/1") {
			return client.ErrRetryLater
		}
		return nil
	})
	w.expectError(algebra, client.ErrRetryLater)
}

func TestATitleOutlivesItsCertificate(t *testing.T) {
	w := newWorld(t)
	w.publish(New(w.store, w.issuer.Issue(member.Terms{Campus: "north", MayPublish: true, Expires: 1})), algebra, 1)
	w.expect(algebra, 1)
}

func TestHonestRacersNeverBothWin(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			var mu sync.Mutex
			random, winners := rand.New(rand.NewPCG(seed, 0)), 0
			w.store.Before(func(coursetest.Call) error {
				mu.Lock()
				delay := time.Duration(random.Int64N(int64(time.Second)))
				mu.Unlock()
				time.Sleep(delay)
				return nil
			})
			var racers sync.WaitGroup
			for range 3 {
				racers.Go(func() {
					if _, err := w.member(true).Publish(t.Context(), algebra, blob.Key{1}); err == nil {
						mu.Lock()
						defer mu.Unlock()
						winners++
					}
				})
			}
			racers.Wait()
			if winners > 1 {
				t.Fatalf("seed %d: %d winners", seed, winners)
			}
			if winners == 0 { // all gave way, which must not block the title for good
				time.Sleep(intentLifetime)
				w.publish(w.member(true), algebra, 1)
			}
			w.expect(algebra, 1)
		})
	}
}

func FuzzParse(f *testing.F) {
	for _, text := range []string{"algebra-2027", "a@00000000000000ff", "A", "a@", "a/b", strings.Repeat("a", 64)} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		name, err := Parse(text)
		if _, notKey := blob.ParseKey(text); err == nil && (name.String() != text || notKey == nil || strings.Contains(text, "/")) {
			t.Fatalf("%q is the name %q", text, name)
		}
	})
}

func FuzzParseRecord(f *testing.F) {
	self := member.NewIssuer().Issue(member.Terms{Campus: "north", MayPublish: true})
	signed := record{kind: kindEdition, title: "algebra", number: 7, key: blob.Key{1}, time: time.Unix(5, 0)}.signedBy(self)
	f.Add(signed.note)
	f.Fuzz(func(t *testing.T, note []byte) {
		if r, ok := parseRecord(self.Network, note); ok && r.edition() != signed.edition() {
			t.Fatalf("nobody signed %+v", r)
		}
	})
}
