package catalogue

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"driftwood/internal/course"
	"driftwood/internal/course/names"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/ring"
)

const manyCourses = 100_000

// sentences are the lines of the file that CATALOGUE_TEXTS names, or else made-up words of uneven frequency.
func sentences(b *testing.B) func() string {
	if path := os.Getenv("CATALOGUE_TEXTS"); path != "" {
		text, err := os.ReadFile(path)
		if err != nil {
			b.Fatal(err)
		}
		lines := strings.Split(strings.TrimSpace(string(text)), "\n")
		return func() string { return lines[rand.N(len(lines))] }
	}
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 3, 100_000)
	return func() string {
		var text []byte
		for range 4 + rand.N(10) {
			for n := zipf.Uint64(); n > 0; n /= 60 {
				text = append(text, "bcdgklmnprst"[n%12], "aeiou"[n%5])
			}
			text = append(text, "n "...)
		}
		return string(text)
	}
}

// consortium has so many courses of about 16,000 publishers, a few of which have hundreds.
func consortium(b *testing.B) (all volume, cards []Card) {
	sentence := sentences(b)
	words := func(count int) string {
		some := strings.Fields(sentence())
		return strings.Join(some[:min(len(some), count)], " ")
	}
	for all = (volume{}); len(cards) < manyCourses; {
		author, first := ring.ID(rand.Uint64()), len(cards)
		for range min(int(1/rand.Float64()), 300) {
			about, err := names.About{Title: words(5), Lecturer: words(2), Description: sentence() + " " + sentence() + " " + sentence()}.Tidy()
			if err == nil {
				cards = append(cards, madeUp(author, fmt.Sprint("course-", rand.N(1_000_000)), about))
				cards[len(cards)-1].Time = time.Now().Add(-rand.N(30_000 * time.Hour))
			}
		}
		all[author] = newDrawer(author, cards[first:])
	}
	return all, cards
}

// mistyped is a card's title, with two letters of its longest word swapped.
func mistyped(c Card) string {
	terms := termsOf(c.Title)
	slices.SortFunc(terms, func(a, b term) int { return b.typos - a.typos })
	var words []string
	for i, t := range terms {
		word := []rune(string(t.word))
		if i == 0 && t.typos > 0 {
			word[1], word[2] = word[2], word[1]
		}
		words = append(words, string(word))
	}
	return strings.Join(words, " ")
}

func heapInUse() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func BenchmarkInMemory(b *testing.B) {
	all, cards := consortium(b)
	var held *collection
	index := func() {
		held = new(collection)
		for _, v := range all.split() {
			v, _ = decodeVolume(v.encode())
			held.add(randomKey(), rank{}, newPiece(v))
		}
	}
	before := heapInUse()
	index()
	size := heapInUse() - before
	b.Run("index", func(b *testing.B) {
		for b.Loop() {
			index()
		}
		b.ReportMetric(size/1e6, "MB")
	})
	for name, query := range map[string]func() string{
		"browse": func() string { return "" }, "one letter": func() string { return "c" }, "mistyped title": func() string { return mistyped(cards[rand.N(len(cards))]) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				match(held.drawers(), query(), time.Now())
			}
		})
	}
}

// stock gives real nodes the catalogue of a consortium after a year: a checkpoint with all its tiers, and a batch and a half.
func stock(b *testing.B, nodes []*localnet.Node, all volume) {
	var members []network
	for _, node := range nodes {
		id, _ := ring.ParseID(node.ID)
		members = append(members, network{patient: course.Patient(course.Remote(node.Client), localtest.Patience), self: id})
	}
	check := func(err error) {
		if err != nil {
			b.Error(err)
		}
	}
	f := folding{network: members[0], checkpoint: checkpoint{end: 0x9f88}, changed: [tiers]volume{{}, {}, all}}
	for tier, updates := range []int{8 * batchAuthors, 8 * 16 * batchAuthors} {
		for _, author := range all.authors()[:updates] {
			f.changed[tier][author] = all[author].with(author, madeUp(author, "another", names.About{}))
		}
	}
	check(f.write(b.Context()))
	var posts sync.WaitGroup
	for i, m := range members {
		posts.Go(func() {
			if i < signposters {
				check(m.newDescent().post(b.Context(), f.checkpoint))
			}
			for earlier := range 2 { // the signposts to earlier bases, which fill more than a page
				at := placeOf(f.end, baseTier)
				check(m.patient.PostNote(b.Context(), at.label(), at.serial-1-uint32(2*i+earlier)%15, nil))
			}
			text, _ := m.noteOf(b.Context(), newDrawer(m.self, []Card{madeUp(m.self, "recent", names.About{})}))
			for number := range uint32(1 + i%2) {
				check(m.patient.PostNote(b.Context(), batchLabel(f.end+number), 1, text))
			}
		})
	}
	posts.Wait()
}

// BenchmarkOnRealNodes times searches at laptops that have just joined. Run it on a loopback that is as slow as a real network.
func BenchmarkOnRealNodes(b *testing.B) {
	ownAddress := func() []string {
		return []string{"--listen", fmt.Sprintf("127.%d.0.%d:0", 1+rand.N(40), 1+rand.N(250))}
	}
	network := localtest.Start(b, 1)
	for i := range 23 {
		if _, err := network.Add(b.Context(), localnet.Spec{Name: fmt.Sprint("lab-", i), Campus: fmt.Sprint("lab-", i), AlwaysOn: true, Flags: ownAddress()}); err != nil {
			b.Fatal(err)
		}
	}
	localtest.Eventually(b, func() error { return network.AwaitRing(b.Context()) })
	all, cards := consortium(b)
	stock(b, network.Nodes(), all)
	waits := map[string][]time.Duration{}
	for b.Loop() {
		laptop, err := network.Add(b.Context(), localnet.Spec{Name: fmt.Sprint("laptop-", rand.Uint32()), Campus: fmt.Sprint("far-", rand.Uint32()), NoStore: true, Flags: ownAddress()})
		if err != nil {
			b.Fatal(err)
		}
		localtest.Eventually(b, func() error { return laptop.Client.Ready(b.Context()) })
		search := func(kind string) {
			card, began := cards[rand.N(len(cards))], time.Now()
			found, err := laptop.Client.Search(b.Context(), card.Name.Title[len("course-"):]+" "+mistyped(card), 20)
			waits[kind] = append(waits[kind], time.Since(began))
			if err != nil || !found.Complete || !strings.Contains(fmt.Sprint(found.Courses), card.Name.Publisher.String()) {
				b.Errorf("%s search for %+v: %+v, %v", kind, card, found, err)
			}
		}
		search("first")
		for range 20 {
			time.Sleep(200 * time.Millisecond)
			search("later")
		}
		network.Kill(laptop)
	}
	for kind, all := range waits {
		slices.Sort(all)
		b.ReportMetric(all[len(all)/2].Seconds()*1000, "ms/median-"+kind)
		b.ReportMetric(slices.Max(all).Seconds()*1000, "ms/worst-"+kind)
	}
}
