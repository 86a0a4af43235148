package freeing

import (
	"fmt"
	"math/bits"
	"testing"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/storage/wal"
	"driftwood/internal/tag"
	"driftwood/internal/wire"
)

type journal struct{ records [][]byte }

func (j *journal) Append(record []byte)        { j.records = append(j.records, record) }
func (j *journal) Rewrite(records [][]byte)    { j.records = records }
func (j *journal) Sync(func(peer.Time, error)) {}

func open(t *testing.T, j *journal) *book {
	b := newBook(wal.New(j))
	b.log.Attach(&b)
	for _, record := range j.records {
		b.log.Restore(record)
	}
	if b.wait.Length = time.Hour; b.log.Damaged {
		t.Fatal("the book cannot read its own records")
	}
	return &b
}

var (
	issuer   = member.NewIssuer()
	ann, ben = issuer.Issue(member.Terms{Campus: "north", MayPublish: true}), issuer.Issue(member.Terms{Campus: "north", MayPublish: true})
	algebra  = tag.Course{Owner: ann.ID, Title: "algebra"}
)

func stamped(stamp tag.Stamp) tag.Set {
	return tag.Of(ann.ID, tag.Claim{Course: algebra, Stamp: stamp})
}

func TestAReleaseEndsOnlyItsOwnCoursesLowerStamps(t *testing.T) {
	b := open(t, new(journal))
	b.add(ann.Release("algebra", 5, time.Now()))
	b.add(ben.Release("algebra", tag.ForEver, time.Now()))
	bens := func(stamp tag.Stamp) tag.Set {
		return tag.Of(ann.ID, tag.Claim{Course: tag.Course{Owner: ben.ID, Title: "algebra"}, Stamp: stamp})
	}
	for tags, isDead := range map[tag.Set]bool{
		stamped(4): true, stamped(4).Merge(bens(9)): true, tag.Of(ben.ID, tag.Claim{Course: algebra, Stamp: 1}): true,
		stamped(5): false, bens(tag.ForEver): false, stamped(4).Merge(tag.Of(ben.ID, tag.Claim{})): false,
		stamped(4).Merge(tag.Untagged): false, tag.Untagged: false, tag.Nothing: false,
	} {
		if b.judge(tags).isDead != isDead {
			t.Errorf("%v: want dead to be %v", tags, isDead)
		}
	}
}

func TestEachReleaseOfACourseHasItsOwnWaitAlsoAfterARestart(t *testing.T) {
	j := new(journal)
	b := open(t, j)
	for below := range tag.Stamp(2 * maxSteps) {
		b.add(ann.Release("algebra", below+2, time.Now()))
		b.advance(time.Hour)
	}
	restarted := open(t, j)
	b.log.Rewrite()
	for _, b := range []*book{b, restarted, open(t, j)} {
		for stamp := tag.Stamp(1); stamp <= 2*maxSteps; stamp++ {
			got, want := b.judge(stamped(stamp)).age, time.Duration(2*maxSteps+1-stamp)*time.Hour
			if got > want || got == 0 || stamp < maxSteps && got != want {
				t.Errorf("stamp %d has waited for %v, and is taken to have for %v", stamp, want, got)
			}
		}
	}
}

func TestANewKeysReleaseTakesNoAgeFromTheOldKeys(t *testing.T) {
	b, renewed := open(t, new(journal)), ann
	renewed.PrivateKey = member.NewKey()
	renewed.Certificate = issuer.Certify(ann.ID, member.PublicKeyOf(renewed.PrivateKey), ann.Terms)
	b.add(ann.Release("algebra", 5, time.Now()))
	b.advance(time.Hour)
	if b.add(renewed.Release("algebra", 6, time.Now())); b.judge(stamped(1)).age != 0 {
		t.Errorf("it has waited for %v", b.judge(stamped(1)).age)
	}
}

func TestAMembersClosureCountsOnceItIsRevokedAndSparesOthersCourses(t *testing.T) {
	b := open(t, new(journal))
	raw, assisted := tag.Of(ann.ID, tag.Claim{}), tag.Of(ann.ID, tag.Claim{Course: tag.Course{Owner: ben.ID, Title: "tides"}, Stamp: 1})
	b.close(tag.Closure{Course: tag.Course{Owner: ann.ID}, Number: 1}, 0, false)
	if b.advance(time.Hour); b.judge(raw).isDead || b.judge(stamped(1)).isDead {
		t.Error("it counts for a member that is not revoked")
	}
	b.noteRevoked(ann.ID)
	if f := b.judge(raw.Merge(stamped(tag.ForEver))); !f.isDead || f.age != 0 || b.judge(assisted).isDead {
		t.Errorf("its own are %+v, and another's course is %+v", f, b.judge(assisted))
	}
}

func TestAClosureThatIsGivenAgainWaitsAgainInWhateverSequenceTheOrdersCome(t *testing.T) {
	j := new(journal)
	b := open(t, j)
	orders := []tag.Closure{{Course: algebra, Number: 1}, {Course: algebra, Number: 2, Undone: true}, {Course: algebra, Number: 3}}
	for _, order := range orders {
		b.close(order, 0, false)
		if b.advance(time.Hour); b.judge(stamped(1)).isDead == order.Undone {
			t.Errorf("%+v is not obeyed", order)
		}
	}
	b = open(t, j)
	for _, i := range []int{0, 2, 1} {
		b.close(orders[i], 0, false)
	}
	if f := b.judge(stamped(1)); !f.isDead || f.age != time.Hour {
		t.Errorf("after a restart it is %+v", f)
	}
}

func TestOnePublishersReleasesCrowdOutOnlyItsOwn(t *testing.T) {
	b := open(t, new(journal))
	b.add(ann.Release("algebra", 5, time.Unix(0, 0)))
	for i := range 2 * maxOfOwner {
		b.add(ben.Release(fmt.Sprint("junk-", i), 5, time.Unix(int64(1+i), 0)))
	}
	if b.releases.Len() != 1+maxOfOwner || !b.judge(stamped(1)).isDead {
		t.Errorf("the book has %d, and Ann's is %+v", b.releases.Len(), b.judge(stamped(1)))
	}
}

func TestOnlyAPublishersOwnSignatureMakesARelease(t *testing.T) {
	sound := ann.Release("algebra", 5, time.Now())
	raised, renamed, posing := sound, sound, ben
	raised.Below++
	renamed.Title = "tides"
	posing.Certificate = ann.Certificate
	stranger := member.NewIssuer().Issue(ann.Terms)
	reader := issuer.Issue(member.Terms{Campus: "north"})
	for i, r := range []member.Release{raised, renamed, posing.Release("algebra", 5, time.Now()), stranger.Release("a", 5, time.Now()), reader.Release("a", 5, time.Now())} {
		if issuer.Network().Released(r) {
			t.Errorf("forgery %d is believed", i)
		}
	}
	var w wire.Writer
	if sound.Write(&w); !issuer.Network().Released(member.ReadRelease(wire.NewReader(w))) {
		t.Error("a true one is not")
	}
}

func TestWhoeverHasRetiredACopyThatStaysIsNotChargedForIt(t *testing.T) {
	b := open(t, new(journal))
	b.add(ann.Release("algebra", 5, time.Now()))
	tooMany := tag.Nothing
	for i := range tag.MaxTags + 1 {
		title := fmt.Sprint("junk-", i)
		b.add(ben.Release(title, 5, time.Now()))
		tooMany = tooMany.Merge(tag.Of(ben.ID, tag.Claim{Course: tag.Course{Owner: ben.ID, Title: title}, Stamp: 1}))
	}
	for tags, want := range map[tag.Set]int{
		stamped(4).Merge(tag.Untagged): 1, stamped(4).Merge(tag.Of(ben.ID, tag.Claim{})): 1,
		stamped(5).Merge(tag.Untagged): 0, stamped(4): 0, tag.Untagged: 0, tooMany: 0,
	} {
		if got := bits.OnesCount8(b.excused(tags)); got != want {
			t.Errorf("of %v, %d tags are excused, want %d", tags, got, want)
		}
	}
}

func TestALateTagOfFormat7DoesNotDamageTheLog(t *testing.T) {
	const aLateCopy = 3
	b := open(t, new(journal))
	open(t, &journal{records: [][]byte{append(b.entry(aLateCopy, 0), make([]byte, 32)...)}})
}

func TestAnAnswerCountsMoreRetirementsThanItNames(t *testing.T) {
	var w wire.Writer
	var got Pending
	Pending{Waiting: 50_000}.Write(&w)
	r := wire.NewReader(w)
	if got.Read(r); !r.OK() || got.Waiting != 50_000 {
		t.Errorf("got %+v", got)
	}
}

func FuzzMessagesAndRecords(f *testing.F) {
	var page wire.Writer
	releases{ann.Release("algebra", 5, time.Now())}.Write(&page)
	f.Add([]byte(page))
	f.Add(append([]byte{aRelease, 1, 0}, page[1:]...))
	f.Fuzz(func(_ *testing.T, text []byte) {
		for _, m := range []interface {
			Read(*wire.Reader)
			Write(*wire.Writer)
		}{new(releases), new(probe), new(difference), new(Question), new(Pending)} {
			m.Read(wire.NewReader(text))
			m.Write(new(wire.Writer))
		}
		b := newBook(wal.New(new(journal)))
		b.Restore(wal.Freeing, wire.NewReader(text))
		b.judge(stamped(1))
		b.Snapshot(func(wire.Writer) {})
	})
}
