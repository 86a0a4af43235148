package catalogue

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/names"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/member"
	"driftwood/internal/ring"
)

// world is a network in memory, on a clock that moves only when everything waits.
type world struct {
	*testing.T
	*coursetest.Store
	issuer member.Issuer
}

func inWorld(t *testing.T, test func(w world)) {
	synctest.Test(t, func(t *testing.T) { test(world{t, coursetest.NewStore(), member.NewIssuer()}) })
}

func (w world) config() names.Config {
	self := w.issuer.Issue(member.Terms{Campus: "north", MayPublish: true})
	return names.Config{Store: w.As(self.ID), Node: w.Store, Self: self, Disk: vfs.SmallFiles{FS: vfs.NewMem(1 << 30), Dir: "editions"}}
}

func (w world) start(ctx context.Context, config names.Config) *Catalogue {
	c := Start(ctx, names.New(config))
	w.Cleanup(c.Wait)
	synctest.Wait()
	return c
}

func (w world) member() *Catalogue { return w.start(w.Context(), w.config()) }

// as is a member that follows no rules.
func (w world) as(id ring.ID) network { return network{w.As(id), w.As(id), w.Store, id} }

// publish gives the course a title, and returns once the member has had its turn at folding.
func (w world) publish(by *Catalogue, name, title string) names.Resolved {
	w.Helper()
	return w.change(by)(by.names.Revise(w.Context(), names.Name{Title: name}, names.Revision{Key: new(randomKey()), Title: &title}))
}

func (w world) change(by *Catalogue) func(names.Resolved, error) names.Resolved {
	return func(edition names.Resolved, err error) names.Resolved {
		w.Helper()
		w.must(err)
		w.must(by.Announce(w.Context()))
		synctest.Wait()
		return edition
	}
}

func (w world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func randomKey() blob.Key { return blob.KeyOf(fmt.Append(nil, rand.Uint64())) }

func madeUp(author ring.ID, name string, about names.About) Card {
	edition := names.Edition{Name: names.Name{Title: name, Publisher: author, Qualified: true}, Number: 1, Key: randomKey(), Time: time.Now()}
	return Card{Edition: edition, About: about, Record: randomKey()}
}

// fill has new publishers fill some batches, each with one course called "filler".
func (w world) fill(first, count uint32) {
	for i := range count * batchAuthors {
		n := w.as(ring.ID(rand.Uint64()))
		text, _ := n.noteOf(w.Context(), newDrawer(n.self, []Card{madeUp(n.self, "filler", names.About{})}))
		w.must(n.store.PostNote(w.Context(), batchLabel(first+i/batchAuthors), 1, text))
	}
}

func (w world) search(at *Catalogue, text string) Results {
	w.Helper()
	time.Sleep(recheckAfter + time.Second)
	found, err := at.Search(w.Context(), Query{Text: text, Limit: 10})
	w.must(err)
	return found
}

func namesOf(found Results) (all []string) {
	for _, card := range found.Cards {
		all = append(all, card.Name.Title)
	}
	return all
}

func (w world) expect(at *Catalogue, text string, want ...string) {
	w.Helper()
	if found := w.search(at, text); !slices.Equal(namesOf(found), want) || found.Total != len(want) || found.Freshness != Complete {
		w.Errorf("%q finds %v of %d, with freshness %v; want %v", text, namesOf(found), found.Total, found.Freshness, want)
	}
}

func (w world) expectCount(at *Catalogue, want int) {
	w.Helper()
	if found := w.search(at, ""); found.Total != want || found.Freshness != Complete {
		w.Fatalf("the catalogue has %d courses, with freshness %v; want %d", found.Total, found.Freshness, want)
	}
}
