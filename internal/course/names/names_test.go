package names

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/member"
	"driftwood/internal/ring"
)

var algebra = Name{Title: "algebra"}

type world struct {
	*testing.T
	*coursetest.Store
	issuer member.Issuer
}

// inWorld runs a test on a clock that moves only when everything waits.
func inWorld(t *testing.T, test func(w world)) {
	synctest.Test(t, func(t *testing.T) { test(world{t, coursetest.NewStore(), member.NewIssuer()}) })
}

func (w world) member(mayPublish bool) *Registry {
	return w.machine(w.issuer.Issue(member.Terms{Campus: "north", MayPublish: mayPublish}))
}

// machine starts a node with an empty disk.
func (w world) machine(self member.Credential) *Registry {
	return New(Config{Store: w.As(self.ID), Node: w.Store, Self: self, Disk: vfs.SmallFiles{FS: vfs.NewMem(1 << 30), Dir: "editions"}})
}

// wrongClock is a node that has no others to correct it.
type wrongClock struct {
	Node
	ahead time.Duration
}

func (c wrongClock) NetworkTime() time.Time { return time.Now().Add(c.ahead) }

func (w world) publish(g *Registry, name Name, key byte) Resolved {
	w.Helper()
	time.Sleep(time.Minute)
	edition, err := g.Publish(w.Context(), name, blob.Key{key})
	if err != nil {
		w.Fatal(err)
	}
	return edition
}

func sign(self member.Credential, e Edition) record {
	e.Name = e.Name.by(self.ID)
	return newRecord(self, e, Terms{}, Access{}, blob.Key{})
}

// notesOf returns the keys that an event adds to the network.
func (w world) notesOf(event func()) []blob.Key {
	before := w.Keys()
	event()
	return slices.DeleteFunc(w.Keys(), func(key blob.Key) bool { return slices.Contains(before, key) })
}

// expect checks what a node that has never seen the name makes of it.
func (w world) expect(name Name, key byte) {
	w.Helper()
	w.expectAt(w.member(false), name, key, true)
}

func (w world) expectAt(g *Registry, name Name, key byte, confirmed bool) {
	w.Helper()
	if edition, err := g.Resolve(w.Context(), name); err != nil || edition.Key != (blob.Key{key}) || edition.Confirmed != confirmed {
		w.Fatalf("%s is %+v, %v; want key %d, and confirmed %v", name, edition, err, key, confirmed)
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

func TestTheNewestOfManyEditionsWins(t *testing.T) {
	inWorld(t, func(w world) {
		w.expectError(algebra, client.ErrNotFound)
		alice := w.member(true)
		const last = blob.NotesPerPage + 2
		for n := byte(1); n <= last; n++ {
			edition := w.publish(alice, algebra, n)
			if edition.Number != uint32(n) {
				w.Fatalf("edition %d has the number %d", n, edition.Number)
			}
			w.expect(edition.Name, n)
		}
		if again := w.publish(alice, algebra, last); again.Number != last {
			w.Errorf("the same key again made edition %d", again.Number)
		}
		w.publish(alice, algebra, 1) // its own publisher may go back, as a new edition
		w.expect(algebra, 1)
	})
}

func TestASecondPublisherIsRefusedButHasItsOwnFullName(t *testing.T) {
	inWorld(t, func(w world) {
		alice, bob := w.member(true), w.member(true)
		hers := w.publish(alice, algebra, 1).Name
		for _, attempt := range []struct {
			by   *Registry
			name Name
			want error
		}{{bob, algebra, client.ErrConflict}, {bob, hers, client.ErrForbidden}, {w.member(false), Name{Title: "free"}, client.ErrForbidden}} {
			if _, err := attempt.by.Publish(w.Context(), attempt.name, blob.Key{2}); !errors.Is(err, attempt.want) {
				w.Errorf("%s: %v, want %v", attempt.name, err, attempt.want)
			}
		}
		w.expect(w.publish(bob, algebra.by(bob.Self.ID), 2).Name, 2)
		w.expect(algebra, 1)
	})
}

func TestARoguePublisherNeitherBlocksNorTakesAName(t *testing.T) {
	inWorld(t, func(w world) {
		alice := w.member(true)
		hers := w.publish(alice, algebra, 1).Name
		for _, rogue := range []ring.ID{alice.Self.ID - 1, alice.Self.ID + 1} { // listed before her, and after
			for _, label := range []string{editionsLabel("algebra"), claimsLabel("algebra"), bidsLabel("algebra")} {
				for i := range uint32(300) {
					w.As(rogue).PostNote(w.Context(), label, math.MaxUint32-i, []byte("junk"))
				}
			}
		}
		w.expect(algebra, 1)
		if edition := w.publish(alice, algebra, 2); edition.Number != 2 {
			w.Errorf("the next edition is %d", edition.Number)
		}
		w.expect(algebra, 2)
		w.expect(hers, 2)
	})
}

func TestAClaimMadeBehindACutIsAmbiguousUntilTheAuthoritySettlesIt(t *testing.T) {
	for _, byRevoking := range []bool{true, false} {
		inWorld(t, func(w world) {
			alice, mallory := w.member(true), w.member(true)
			hers := w.publish(alice, algebra, 1).Name
			w.Outage(w.Keys()...)
			w.expectAt(alice, algebra, 1, false)
			w.WriteOff() // without which it is refused
			w.publish(mallory, algebra, 66)
			w.expectAt(alice, algebra, 1, true) // a node that has served hers keeps to it
			w.Return()
			w.expectAt(alice, algebra, 1, true)
			if err := w.expectError(algebra, client.ErrConflict); !strings.Contains(err.Error(), hers.String()) {
				w.Errorf("%q does not show the way to %s", err, hers)
			}
			w.publish(alice, algebra, 2)
			w.expect(hers, 2)

			if byRevoking {
				w.Revoke(mallory.Self.ID)
			} else {
				claims, _ := w.Notes(w.Context(), claimsLabel("algebra"), 0)
				w.TakeDown(claims.By(mallory.Self.ID)...)
			}
			w.expect(algebra, 2)
			w.expectAt(mallory, algebra, 2, true)
		})
	}
}

// The notes are filed as the publisher's own, which takes a keeper's help.
func TestForgeriesAndReplaysChangeNothing(t *testing.T) {
	inWorld(t, func(w world) {
		alice, mallory := w.member(true), w.member(true)
		first := w.publish(alice, algebra, 1)
		w.publish(alice, algebra, 2)

		foreigner := member.NewIssuer().Issue(member.Terms{Campus: "north", MayPublish: true})
		impostor := mallory.Self
		impostor.ID = alice.Self.ID
		records := []record{sign(alice.Self, first.Edition), sign(alice.Self, Edition{Name{Title: "other"}, 9, blob.Key{66}, time.Now(), 0})}
		for _, signer := range []member.Credential{foreigner, impostor, mallory.Self} {
			records = append(records, sign(signer, Edition{algebra, 9, blob.Key{66}, time.Now(), 0}))
		}
		for _, r := range records {
			alice.Store.PostNote(w.Context(), editionsLabel("algebra"), 9, r.note)
		}
		w.expect(algebra, 2)

		reader := w.member(false)
		reader.Store.PostNote(w.Context(), editionsLabel("algebra"), 1, sign(reader.Self, Edition{algebra, 1, blob.Key{66}, time.Now(), 0}).note)
		w.expectError(algebra.by(reader.Self.ID), client.ErrNotFound)
	})
}

func TestAnEditionSignedAfterARevocationDoesNotCount(t *testing.T) {
	inWorld(t, func(w world) {
		alice := w.member(true)
		hers := w.publish(alice, algebra, 1).Name
		time.Sleep(time.Minute)
		w.Revoke(alice.Self.ID)
		alice.Store.PostNote(w.Context(), editionsLabel("algebra"), 2, sign(alice.Self, Edition{algebra, 2, blob.Key{66}, time.Now(), 0}).note)
		w.expect(algebra, 1)
		w.expect(hers, 1)
	})
}

func TestANameOpensUnconfirmedWithoutAQuorumAndNeverGoesBack(t *testing.T) {
	inWorld(t, func(w world) {
		alice, student := w.member(true), w.member(false)
		hers := w.publish(alice, algebra, 1).Name
		second := w.notesOf(func() { w.publish(alice, algebra, 2) })
		w.expectAt(student, algebra, 2, true)

		w.Outage()
		w.expectAt(w.member(false), algebra, 2, false)
		w.expectError(Name{Title: "absent"}, client.ErrRetryLater)
		w.Outage(second...)
		w.expectAt(w.member(false), algebra, 1, false)
		for _, name := range []Name{algebra, hers} {
			w.expectAt(New(student.Config), name, 2, false) // restarted
		}
		w.Before(func(coursetest.Call) error { return client.ErrRetryLater })
		w.expectAt(New(student.Config), algebra, 2, false)
		w.expectError(algebra, client.ErrRetryLater)
	})
}

func TestARecentLookupIsNeverOlderThanWhatWasServedSince(t *testing.T) {
	inWorld(t, func(w world) {
		alice, student := w.member(true), w.member(false)
		hers := w.publish(alice, algebra, 1).Name
		w.expectAt(student, algebra, 1, true)
		alice.Publish(w.Context(), algebra, blob.Key{2})
		w.expectAt(student, hers, 2, true)
		if edition, err := student.Recent(w.Context(), algebra); err != nil || edition.Number != 2 {
			w.Errorf("%+v, %v", edition, err)
		}
	})
}

// afterReboots turns an outage into a gap whose quorum answers.
type afterReboots struct{ course.Store }

func (s afterReboots) Notes(ctx context.Context, label string, from ring.ID) (course.Listing, error) {
	listing, err := s.Store.Notes(ctx, label, from)
	if err == nil && !listing.Final() {
		listing.Gap = client.ErrGapAfterReboots
	}
	return listing, err
}

func TestAnEditionPublishedWhileEarlierOnesAreAwayOutranksThem(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, c := range map[string]struct {
		gapBefore, writeOff, otherMachine, oldDisk bool
		before, after                              time.Duration // how far ahead the publisher's clock is
	}{
		"reboots":                               {},
		"a write-off":                           {writeOff: true},
		"a write-off, and another machine":      {writeOff: true, otherMachine: true},
		"a clock that was fast":                 {before: 20 * year},
		"another machine, whose clock is reset": {writeOff: true, otherMachine: true, after: -40 * year},
		"another machine, after a fast clock":   {writeOff: true, otherMachine: true, before: 200 * year},
		"an old disk, after a fast clock":       {writeOff: true, oldDisk: true, before: 20 * year},
		"a second write-off":                    {gapBefore: true, writeOff: true, otherMachine: true, before: 20 * year},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w world) {
				alice := w.member(true)
				alice.Node = wrongClock{w.Store, c.before}
				w.publish(alice, algebra, 1)
				restored := w.machine(alice.Self)
				w.expectAt(restored, algebra, 1, true) // so that its disk is as hers is now
				if c.gapBefore {
					w.LeaveGap()
				}
				inGapOfReboots := func(g *Registry) *Registry {
					config := g.Config
					config.Store = afterReboots{g.Store}
					return New(config)
				}
				w.Outage() // so that the numbers have jumped before
				w.publish(inGapOfReboots(alice), algebra, 2)
				w.Return()
				last := w.publish(alice, algebra, 3)

				w.Outage(w.Keys()...)
				asked := algebra
				if c.otherMachine { // it cannot tell that the title is its own
					alice, asked = w.machine(alice.Self), last.Name
				} else if c.oldDisk {
					alice = restored
				}
				alice.Node = wrongClock{w.Store, c.after}
				if _, err := alice.Publish(w.Context(), asked, blob.Key{66}); !errors.Is(err, client.ErrRetryLater) || len(w.Keys()) > 0 {
					w.Fatalf("without a quorum: %v, and %d notes were posted", err, len(w.Keys()))
				}
				if c.writeOff {
					w.LeaveGap()
				} else {
					alice = inGapOfReboots(alice)
				}
				corrected := w.publish(alice, asked, 4)
				w.expectAt(w.member(false), asked, 4, false)
				w.Return()
				w.expectAt(w.member(false), algebra, 4, !c.writeOff)
				if next := w.publish(alice, algebra, 5); corrected.Number <= last.Number || next.Number != corrected.Number+1 {
					w.Errorf("the numbers went %d, %d, %d", last.Number, corrected.Number, next.Number)
				}
			})
		})
	}
}

func TestPublishingTheEditionInSightAgainOutranksOneThatIsAway(t *testing.T) {
	inWorld(t, func(w world) {
		alice := w.member(true)
		w.publish(alice, algebra, 1)
		w.Outage(w.notesOf(func() { w.publish(alice, algebra, 2) })...)
		w.LeaveGap()
		w.publish(w.machine(alice.Self), algebra, 1)
		w.Return()
		w.expectAt(w.member(false), algebra, 1, false)
	})
}

func TestALostRecordIsReplacedByPublishingAgain(t *testing.T) {
	for _, otherMachine := range []bool{false, true} {
		for _, key := range []byte{2, 3} { // the same content, and a change
			inWorld(t, func(w world) {
				alice := w.member(true)
				w.publish(alice, algebra, 1)
				w.SetCopies(w.notesOf(func() { w.publish(alice, algebra, 2) })[0], 0)
				w.expectAt(w.member(false), algebra, 1, false)
				for _, lost := range w.Keys() {
					w.SetCopies(lost, 0)
				}
				w.expectError(algebra, client.ErrRetryLater)
				if _, err := w.member(true).Publish(w.Context(), algebra, blob.Key{66}); !errors.Is(err, client.ErrConflict) {
					w.Errorf("another's claim: %v", err)
				}
				if otherMachine {
					alice = w.machine(alice.Self)
				}
				w.publish(alice, algebra, key)
				w.expect(algebra, key)
			})
		}
	}
}

func TestARefusedEditionCannotOutrankItsSuccessor(t *testing.T) {
	inWorld(t, func(w world) {
		alice := w.member(true)
		w.publish(alice, algebra, 1)
		w.Before(func(call coursetest.Call) error {
			if call.Method == "PostNote" && call.Label == editionsLabel("algebra") {
				return client.ErrRetryLater
			}
			return nil
		})
		if _, err := alice.Publish(w.Context(), algebra, blob.Key{2}); err == nil {
			w.Fatal("it was not refused")
		}
		w.Before(nil)
		w.expectAt(alice, algebra, 1, true)
		if next := w.publish(alice, algebra, 3); next.Number != 3 {
			w.Errorf("number %d was signed twice", next.Number)
		}
	})
}

func TestATitleOutlivesItsCertificate(t *testing.T) {
	inWorld(t, func(w world) {
		w.publish(w.machine(w.issuer.Issue(member.Terms{Campus: "north", MayPublish: true, Expires: 1})), algebra, 1)
		w.expect(algebra, 1)
	})
}

// Each racer's claim would be the first that some keepers see, so what counts is how many are posted.
func TestHonestRacersNeverBothClaim(t *testing.T) {
	for seed := range uint64(20) {
		inWorld(t, func(w world) {
			var mu sync.Mutex
			random, claims := rand.New(rand.NewPCG(seed, 0)), 0
			w.Before(func(call coursetest.Call) error {
				mu.Lock()
				delay := time.Duration(random.Int64N(int64(time.Second)))
				if call.Method == "PostNote" && call.Label == claimsLabel("algebra") {
					claims++
				}
				mu.Unlock()
				time.Sleep(delay)
				return nil
			})
			var racers sync.WaitGroup
			members := []*Registry{w.member(true), w.member(true), w.member(true)}
			for _, racer := range members {
				racers.Go(func() { racer.Publish(w.Context(), algebra, blob.Key{1}) })
			}
			racers.Wait()
			time.Sleep(time.Minute) // for the calls that outlast their callers
			synctest.Wait()
			if claims > 1 {
				w.Fatalf("seed %d: %d claims", seed, claims)
			}
			w.Before(nil)
			for _, racer := range members { // on so slow a network the leader may need a second call
				racer.Publish(w.Context(), algebra, blob.Key{1})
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
		if _, notKey := blob.ParseKey(text); err == nil && (name.String() != strings.ToLower(text) || notKey == nil || strings.Contains(text, "/")) {
			t.Fatalf("%q is the name %q", text, name)
		}
	})
}

func FuzzParseRecord(f *testing.F) {
	self := member.NewIssuer().Issue(member.Terms{Campus: "north", MayPublish: true})
	signed := sign(self, Edition{algebra, 7, blob.Key{1}, time.Unix(5, 0), 0})
	f.Add(signed.note)
	f.Fuzz(func(t *testing.T, note []byte) {
		if r := parseRecord(self.Network, note); r.exists() && r.Edition != signed.Edition {
			t.Fatalf("nobody signed %+v", r)
		}
	})
}

func TestAReaderLeavesASquatterWhoseOddClaimIsTakenDown(t *testing.T) {
	inWorld(t, func(w world) {
		squatter, lecturer, reader := w.member(true), w.member(true), w.member(false)
		claim := w.notesOf(func() { squatter.Store.PostNote(w.Context(), claimsLabel(algebra.Title), 1, nil) })
		w.publish(squatter, algebra.by(squatter.Self.ID), 1)
		w.expectAt(reader, algebra, 1, true)
		w.expectAt(lecturer, algebra, 1, true)
		w.TakeDown(claim...)
		w.publish(lecturer, algebra, 2)
		w.expectAt(reader, algebra, 2, true)
	})
}

func TestEditionsLeavesOutNoneThatANameHasLedTo(t *testing.T) {
	inWorld(t, func(w world) {
		first, second := w.member(true), w.member(true)
		editions := func(asked Name, by *Registry) ([]Edition, error) {
			return Editions(w.Context(), w.Store, by.Self.Network, asked, by.Self.ID)
		}
		notes := w.notesOf(func() { w.publish(first, algebra, 1) })
		w.publish(first, algebra, 2)
		if got, err := editions(algebra, first); len(got) != 2 {
			t.Fatal(got, err)
		}
		w.TakeDown(notes...)
		w.publish(second, algebra, 3)
		if got, err := editions(algebra.by(first.Self.ID), first); err == nil {
			t.Error("without the one whose record is down:", got)
		}
		if got, err := editions(algebra, second); err == nil {
			t.Error("without the first publisher's:", got)
		}
	})
}

func TestAReaderThatGoesOfflineDoesNotGoBackToASquatter(t *testing.T) {
	inWorld(t, func(w world) {
		squatter, reader := w.member(true), w.member(false)
		claim := w.notesOf(func() { squatter.Store.PostNote(w.Context(), claimsLabel(algebra.Title), 1, nil) })
		w.publish(squatter, algebra.by(squatter.Self.ID), 1)
		w.expectAt(reader, algebra, 1, true)
		w.TakeDown(claim...)
		reader.Resolve(w.Context(), algebra)
		w.Outage(w.Keys()...)
		if got, err := reader.Resolve(w.Context(), algebra); err == nil {
			w.Errorf("it serves %+v", got)
		}
	})
}
