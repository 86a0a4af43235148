package restricted_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
)

var terms = flag.Int("terms", 24, "the number of seeds that TestAnyTermKeepsACourseToItsReaders plays")

const (
	secretText = "SECRET PAPER" // begins every paper but one from before the restriction
	// settling outlasts whatever a node finishes after it has answered, and whatever it remembers of a lookup.
	settling = 10 * time.Minute
)

var students = []person{"ada", "emmy", "carl"}

// After each random step exactly the listed readers can read, a sealed exam is shut, and the store has no plaintext.
func TestAnyTermKeepsACourseToItsReaders(t *testing.T) {
	playTerms(t, *terms, func(p *term) { p.playSteps(50) })
}

// playTerms plays a story with each of the first seeds, on a course that has just been restricted.
func playTerms(t *testing.T, seeds int, story func(*term)) {
	t.Parallel()
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(2 * time.Hour) // for the last jobs to end
				p := newTerm(t, seed)
				if p.oneIn(4) {
					p.do(command{by: p.lecturer, verb: uploadVerb, paper: "for everybody"})
				}
				p.do(p.publication(p.lecturer, true))
				story(p)
				// Whatever has happened, these two must work.
				p.do(p.publication(p.lecturer, true))
				p.do(command{by: p.lecturer, verb: openVerb})
			})
		})
	}
}

// A term is one random history of a course, on a stage and in the model.
type term struct {
	*stage
	model
	dice   *rand.Rand
	serial int      // of papers and of keys
	story  []string // for a failure

	mayKnow   map[knowledge]bool
	ousted    []person // whose keys have been revoked or replaced
	searched  map[blob.Key]bool
	isInDoubt bool // the newest record is gone, so that the name may lead to an earlier edition
}

type knowledge struct {
	person
	paper string
}

func newTerm(t *testing.T, seed uint64) *term {
	p := &term{stage: newStage(t), dice: rand.New(rand.NewPCG(seed, 0)), mayKnow: map[knowledge]bool{}, searched: map[blob.Key]bool{}}
	p.model = model{lecturer: "lecturer", assistant: "assistant", publishers: map[person]bool{}, erased: map[string]bool{}}
	p.admit(p.lecturer, true)
	p.admit(p.assistant, true)
	for _, student := range students {
		p.admit(student, false)
	}
	return p
}

func (p *term) playSteps(steps int) {
	for range steps {
		switch {
		case p.oneIn(7):
			p.mishap()
		case p.oneIn(4):
			p.doAmidAFault(p.command())
		case p.oneIn(15):
			p.doOvertaken(p.publication(p.publisher(), false))
		default:
			p.do(p.command())
		}
	}
}

func (p *term) oneIn(n int) bool { return p.dice.IntN(n) == 0 }

func oneOf[T any](p *term, all ...T) T { return all[p.dice.IntN(len(all))] }

func (p *term) tell(format string, args ...any) {
	p.story = append(p.story, fmt.Sprintf(format, args...))
}

func (p *term) fail(format string, args ...any) {
	p.Helper()
	p.Fatalf("%s, after:\n%s", fmt.Sprintf(format, args...), strings.Join(p.story, "\n"))
}

func (p *term) publisher() person {
	if p.isShared && p.oneIn(2) || p.oneIn(12) {
		return p.assistant
	}
	return p.lecturer
}

func (p *term) list() []person {
	order := p.dice.Perm(len(students))
	return []person{students[order[0]], students[order[1]]}[:1+p.dice.IntN(2)]
}

func (p *term) publication(by person, needsList bool) command {
	p.serial++
	c := command{by: by, verb: publishVerb, paper: fmt.Sprint(secretText, " ", p.serial), seals: p.oneIn(3)}
	if needsList || p.oneIn(4) || (p.isListGone || !p.publishers[by]) && !p.oneIn(4) {
		c.readers = p.list()
	}
	return c
}

// command is any that can be typed. It prefers the editions that were made last.
func (p *term) command() command {
	c := command{by: p.publisher(), verb: oneOf(p,
		publishVerb, publishVerb, publishVerb, publishVerb, publishVerb, openVerb, openVerb, openVerb, openVerb, readersVerb, readersVerb, revertVerb, revertVerb,
		withdrawVerb, withdrawVerb, withdrawVerb, retireVerb, trimVerb, describeVerb, shareVerb, shareVerb, unshareVerb, uploadVerb, oneOf(p, endVerb, retireAll))}
	isForBoth := slices.Contains([]verb{publishVerb, uploadVerb, openVerb, readersVerb, revertVerb}, c.verb)
	if !isForBoth && !p.oneIn(6) {
		c.by = p.lecturer
	}
	listed := slices.DeleteFunc(slices.Clone(p.editions), func(e modelEdition) bool { return e.isGone && !(c.verb == revertVerb && e.isRetired) })
	switch c.verb {
	case publishVerb:
		return p.publication(c.by, false)
	case uploadVerb:
		c.paper = p.publication(c.by, false).paper
	case readersVerb:
		c.readers = p.list()
	case revertVerb, withdrawVerb, retireVerb, trimVerb, describeVerb:
		if len(listed) == 0 {
			return p.publication(p.lecturer, false)
		}
		c.edition = oneOf(p, listed[max(0, len(listed)-oneOf(p, 1, 4, len(listed))):]...)
	}
	return c
}

// do runs a command while nothing is slow or out of reach.
func (p *term) do(c command) { p.doWith(c, p.verdictOn(c), func() {}) }

func (p *term) doWith(c command, want verdict, meanwhile func()) {
	edition, err := p.try(c, want, meanwhile)
	if err != nil && want == mustWork {
		p.fail("a command is refused: %v", err)
	}
	p.settle(c, edition, err)
}

// try lets people know what a command is meant to show them, since one that fails may yet have stored its edition.
func (p *term) try(c command, want verdict, meanwhile func()) (client.Edition, error) {
	if want != mustFail {
		p.disclose(p.after(c))
	}
	edition, err := p.run(c, p.assistant, meanwhile)
	p.tell("%s: %s %q readers %v sealed %v edition %d (%s) gives edition %d, %v", c.by, c.verb, c.paper, c.readers, c.seals, c.edition.number, want, edition.Number, err)
	if err == nil && want == mustFail {
		p.fail("a command is not refused")
	}
	return edition, err
}

func (p *term) disclose(m model) {
	for _, who := range p.outsiders() {
		if m.opensFor(who) || who == m.assistant && m.isShared {
			p.mayKnow[knowledge{who, m.newest.paper}] = true
		}
	}
}

// settle moves the model on if a command has succeeded, and checks the course either way.
func (p *term) settle(c command, edition client.Edition, err error) {
	if err == nil {
		c.seals = c.seals || c.verb == publishVerb && p.isNewToGap && edition.Sealed
		p.model = p.after(c)
		if p.newest.key != edition.Key && !p.newest.isPublic {
			p.newest.publishers = maps.Clone(p.publishers)
		}
		if p.newest.number, p.newest.key = edition.Number, edition.Key; p.newest.paper != "" {
			p.editions = append(p.editions, p.newest)
		}
		p.disclose(p.model)
	}
	p.check()
}

// doOvertaken has another command come between a publication's first call and its last.
func (p *term) doOvertaken(c command) {
	if p.verdictOn(c) != mustWork {
		return
	}
	p.doWith(c, mayWork, func() { p.do(p.command()) })
}

// doAmidAFault repeats a command that has failed once the fault is over, which is always safe.
func (p *term) doAmidAFault(c command) {
	want := p.verdictOn(c)
	if want == mayWork { // so a repeat would not tell what the first try has done
		p.do(c)
		return
	}
	end, mayRefuse := p.beginFault(c)
	edition, err := p.try(c, want, func() {})
	if err != nil && want == mustWork && !mayRefuse {
		p.fail("a command is refused: %v", err)
	}
	p.checkNobodyPries(exam)
	end()
	p.tell("the fault ends")
	if err != nil && want == mustWork {
		p.checkSecrecy()
		p.do(c)
	} else {
		p.settle(c, edition, err)
	}
}

func (p *term) beginFault(c command) (end func(), mayRefuse bool) {
	switch p.dice.IntN(8) {
	case 0:
		p.tell("no quorum answers")
		p.Outage()
		return p.Return, true
	case 1:
		p.tell("the quota is reached")
		p.isAtQuota.Store(true)
		return func() { p.isAtQuota.Store(false) }, c.verb == publishVerb
	case 2:
		p.tell("authority retire")
		p.closings.Add(1)
		return func() { p.closings.Add(1) }, true
	}
	// It strikes the calls that begin so: all, those of one method, those of one label, or the reads of the newest record.
	newest := fmt.Sprintf("ReadNote %d.", p.newest.number)
	calls := oneOf(p, "", "", newest, newest, newest, newest, "ReadNote", "Get", "Put", "Notes", "Notes "+blob.ExclusivePrefix, "Notes course/", "Notes number/", "PostNote course/", "PostNote number/")
	delay, err := oneOf(p, 0, 700*time.Millisecond, 1900*time.Millisecond, 4100*time.Millisecond, 9*time.Second), error(nil)
	if delay == 0 || p.oneIn(4) {
		err = client.ErrRetryLater
	}
	if p.oneIn(2) {
		p.newLaptop(c.by)
		p.tell("%s has a new laptop", c.by)
	}
	p.tell("calls %q take %v, and give %v", calls, delay, err)
	p.Before(func(call coursetest.Call) error {
		if !strings.HasPrefix(fmt.Sprintf("%s %s%d.", call.Method, call.Label, call.Key.Serial()), calls) {
			return nil
		}
		time.Sleep(delay)
		return err
	})
	return func() { p.Before(nil) }, true
}

// mishap is what the operator does for good, or what befalls the course.
func (p *term) mishap() {
	switch p.dice.IntN(10) {
	case 0, 1:
		who := oneOf(p, p.lecturer, p.lecturer, p.assistant, students[0])
		p.tell("%s has a new laptop", who)
		p.newLaptop(who)
	case 2, 3, 4:
		p.eraseEdition(oneOf(p, p.editions[max(0, len(p.editions)-3):]...))
	case 5, 6:
		p.eraseRecord(p.destroy)
	case 7:
		p.tell("a write-off leaves a gap")
		p.LeaveGap()
		p.hasOldDoubt, p.isNewToGap = true, true
	case 8:
		p.tell("authority replace")
		p.replace(p.oust(&p.lecturer))
	case 9:
		p.tell("authority revoke")
		revoked, successor := p.oust(&p.assistant)
		p.ended.Store(p.people[revoked].Key, true)
		p.Revoke(p.people[revoked].ID)
		p.admit(successor, true)
		p.isShared = false
	}
	p.check()
}

// oust gives a role to somebody new. The one who had it may know every paper so far, and no later one.
func (p *term) oust(role *person) (former, successor person) {
	p.serial++
	former, successor = *role, person(fmt.Sprint(strings.Fields(string(*role))[0], " ", p.serial))
	for n := range p.serial {
		p.mayKnow[knowledge{former, fmt.Sprint(secretText, " ", n)}] = true
	}
	*role, p.publishers[former], p.ousted = successor, false, append(p.ousted, former)
	return former, successor
}

// destroy has blobs taken down, or lost, and reports which.
func (p *term) destroy(keys []blob.Key) (isLost bool) {
	if p.oneIn(2) {
		p.tell("they are taken down")
		p.TakeDown(keys...)
		return false
	}
	p.tell("they are lost")
	for _, key := range keys {
		p.SetCopies(key, 0)
	}
	return true
}

// eraseEdition destroys an edition's root, and perhaps its list too.
func (p *term) eraseEdition(e modelEdition) {
	root, _ := blob.ParseKey(e.key)
	keys, takesList := []blob.Key{root}, p.oneIn(2)
	body, _ := p.Get(p.Context(), root, blob.MaxSize) // it may be gone already
	if folder, err := manifest.ParseFolder(body); err == nil && takesList {
		roster, _ := folder.Find("roster")
		keys = append(keys, roster.Key)
	}
	p.tell("the blobs of edition %d go (its list too: %v)", e.number, takesList)
	p.destroy(keys)
	p.erased[e.key] = true
	p.isListGone = p.isListGone || takesList && (e.key == p.newest.key || p.newest.paper == "" || p.newest.isPublic)
}

// eraseRecord publishes, and has the notes of that vanish. The next paper may then be sealed unasked, but must keep any seal, and its readers.
func (p *term) eraseRecord(vanish func([]blob.Key) (leavesDoubt bool)) {
	if p.newest.paper == "" { // the course would be withdrawn again
		return
	}
	by, before := p.lecturer, p.Keys()
	if p.isShared && p.oneIn(2) {
		by = p.assistant
	}
	p.do(p.publication(by, true))
	p.tell("the notes of that edition go")
	leavesDoubt := vanish(slices.DeleteFunc(p.Keys(), func(key blob.Key) bool { return !key.IsNote() || slices.Contains(before, key) }))
	p.hasOldDoubt, p.isInDoubt, p.isListGone = p.hasOldDoubt || leavesDoubt, true, true
	p.editions = p.editions[:len(p.editions)-1]
	if by == p.assistant { // which may have brought its key
		p.publishers[by] = false
	}
	if p.oneIn(2) {
		p.newLaptop(p.lecturer)
		p.tell("%s has a new laptop", p.lecturer)
	}
	p.check()
	next := p.publication(p.publisher(), false)
	next.readers = nil
	for _, c := range []command{next, p.publication(p.lecturer, true)} {
		want := p.verdictOn(c)
		edition, err := p.try(c, want, func() {})
		if err == nil {
			p.isInDoubt, p.isSealed = false, p.isSealed || p.isInDoubt && edition.Sealed
		} else if want == mustWork {
			p.fail("a command is refused: %v", err)
		}
		p.settle(c, edition, err)
	}
}

func (p *term) outsiders() []person { return slices.Concat(students, []person{p.assistant}, p.ousted) }

// check fails unless each student gets what the model says, by the course's name.
func (p *term) check() {
	p.checkSecrecy()
	for _, student := range students {
		paper, err := p.read(student, exam)
		switch isUnsure := p.erased[p.newest.key]; {
		case err == nil && !p.mayKnow[knowledge{student, paper}]:
			p.fail("%s reads %q, and was never meant to", student, paper)
		case p.isInDoubt, isUnsure && err != nil:
		case p.opensFor(student) && paper != p.newest.paper:
			p.fail("%s gets %q and %v, want %q", student, paper, err, p.newest.paper)
		case p.newest.paper == "" && !errors.Is(err, client.ErrGone) && !errors.Is(err, client.ErrGap):
			p.fail("%s gets %q and %v from a withdrawn course", student, paper, err)
		case p.newest.paper != "" && !p.opensFor(student) && !errors.Is(err, client.ErrForbidden):
			p.fail("%s gets %q and %v, want a refusal", student, paper, err)
		}
	}
}

// checkSecrecy searches every new blob for plaintext. It has everybody try every new envelope by its key, though no name may lead there.
func (p *term) checkSecrecy() {
	time.Sleep(settling)
	for _, key := range p.Keys() {
		if p.searched[key] {
			continue
		}
		p.searched[key] = true
		body, _ := p.ReadNote(p.Context(), key) // which gives any blob that is left
		if bytes.Contains(body, []byte(secretText)) {
			p.fail("the store has %q in the clear", body)
		}
		if bytes.Contains(body, []byte(manifest.RestrictedFolder)) {
			p.checkNobodyPries(key.String())
		}
	}
}

func (p *term) checkNobodyPries(ref string) {
	for _, who := range p.outsiders() {
		if paper, err := p.read(who, ref); err == nil && strings.HasPrefix(paper, secretText) && !p.mayKnow[knowledge{who, paper}] {
			p.fail("%s reads %q, and was never meant to", who, paper)
		}
	}
}
