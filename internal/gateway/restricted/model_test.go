package restricted_test

import (
	"maps"
	"slices"
)

// This is what docs/guide/restricted.md and docs/guide/lecturers.md say of a restricted course. It knows nothing of records or envelopes.

type verb string

const (
	publishVerb  verb = "publish"
	uploadVerb   verb = "upload on the page"
	openVerb     verb = "course open"
	readersVerb  verb = "course readers"
	revertVerb   verb = "course revert"
	describeVerb verb = "course describe"
	shareVerb    verb = "course share"
	unshareVerb  verb = "course unshare"
	withdrawVerb verb = "course withdraw --edition"
	endVerb      verb = "course withdraw --all"
	retireVerb   verb = "course retire --edition"
	trimVerb     verb = "course retire --before"
	retireAll    verb = "course retire --all"
)

// A person is whoever has one key.
type person string

// A command has the fields that its verb takes.
type command struct {
	by      person
	verb    verb
	paper   string
	readers []person
	seals   bool
	edition modelEdition
}

type modelEdition struct {
	number     uint32
	key, paper string
	isShut     bool
	isPublic   bool // it is from before the restriction
	publishers map[person]bool
	isGone     bool // withdrawn
	isRetired  bool
}

// A model is a value: after returns another.
type model struct {
	lecturer, assistant person
	isShared            bool
	publishers          map[person]bool // those who have given the list, and still publish the course

	editions []modelEdition // oldest first
	newest   modelEdition   // with no paper while the course is withdrawn
	readers  []person
	isSealed bool

	erased      map[string]bool // the keys of editions
	isListGone  bool
	hasOldDoubt bool // some record can never be read, or ruled out
	// isNewToGap lasts from a write-off until the next publication, which may need the list, and be sealed unasked.
	isNewToGap bool
}

// after is the course once a command has succeeded, but for the newest edition's number and key.
func (m model) after(c command) model {
	m.editions, m.publishers = slices.Clone(m.editions), maps.Clone(m.publishers)
	goBackTo := func(e modelEdition) { m.newest, m.isSealed = e, m.isSealed || e.isShut }
	switch c.verb {
	case publishVerb, uploadVerb:
		m.newest, m.isSealed = modelEdition{paper: c.paper, isPublic: m.readers == nil && c.readers == nil}, m.isSealed || c.seals
		m.isNewToGap = false
	case openVerb:
		m.isSealed = false
	case revertVerb:
		goBackTo(c.edition)
	case shareVerb:
		m.isShared = true
	case unshareVerb:
		m.isShared, m.publishers[m.assistant] = false, false
	case withdrawVerb, retireVerb, trimVerb, endVerb, retireAll:
		m.newest = modelEdition{}
		for i, e := range m.editions {
			e.isGone = e.isGone || c.takes(e)
			e.isRetired = e.isRetired || e.isGone && c.retires()
			if m.editions[i] = e; !e.isGone {
				m.newest = e
			}
		}
		goBackTo(m.newest)
	}
	if c.readers != nil {
		m.readers, m.publishers[c.by], m.isListGone = c.readers, true, false
	}
	m.newest.isShut, m.newest.isGone, m.newest.isRetired = m.isSealed && !m.newest.isPublic, false, false
	return m
}

func (c command) retires() bool {
	return c.verb == retireVerb || c.verb == trimVerb || c.verb == retireAll
}

// takes reports whether a withdrawal takes an edition. To withdraw an opening leaves the sealed editions.
func (c command) takes(e modelEdition) bool {
	switch c.verb {
	case withdrawVerb, retireVerb:
		return e.paper == c.edition.paper && (c.edition.isShut || !e.isShut)
	case trimVerb:
		return e.number < c.edition.number
	}
	return true
}

// opensFor reports whether a student can read the newest edition.
func (m model) opensFor(student person) bool {
	return m.newest.isPublic || m.newest.paper != "" && !m.isSealed && slices.Contains(m.readers, student)
}

// A verdict says what is to come of a command while nothing is slow or out of reach.
type verdict string

const (
	mustWork verdict = "must work"
	mayWork  verdict = "may work"
	mustFail verdict = "must fail"
)

func (m model) verdictOn(c command) verdict {
	next, isEnded := m.after(c), m.newest.paper == ""
	takesOne, takesNewest := c.verb == withdrawVerb || c.verb == retireVerb, c.verb == openVerb || c.verb == readersVerb
	takesFiles := takesNewest || c.verb == revertVerb || takesOne && c.takes(m.newest)
	isAssistants := takesNewest || c.verb == publishVerb || c.verb == revertVerb
	switch {
	case c.by != m.lecturer && !(m.isShared && isAssistants), c.verb == uploadVerb && m.readers != nil:
		return mustFail
	case takesNewest && isEnded, takesOne && next.newest.paper == "":
		return mustFail
	case c.by != m.lecturer && (isEnded || c.edition.isGone), m.hasOldDoubt && (takesOne || c.retires()):
		return mayWork
	case c.verb == publishVerb && c.readers == nil && m.isNewToGap:
		return mayWork
	case takesFiles && (m.erased[next.newest.key] || !next.newest.publishers[c.by] && !(takesOne && next.newest.isPublic)):
		return mayWork
	case (takesFiles || c.verb == publishVerb) && c.readers == nil && m.readers != nil && (m.isListGone || !m.publishers[c.by]):
		return mayWork
	}
	return mustWork
}
