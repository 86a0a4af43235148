package authority

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/member/keyfile"
	"driftwood/internal/ring"
)

// To revoke a person takes both keys. The door, which alone knows their machines, bars them from signing in, and the root revokes those machines.
// The root keeps the bar too, and gives it to every later door.

const (
	barredDir = "barred"
	// lastDoorFile, in the root's folder, names the folder that the last door key was put in.
	lastDoorFile = "last-door"
	// maxBarredMachines is more than one person can come to have, even across a restore.
	maxBarredMachines = 4 * maxCertified
)

var personID = regexp.MustCompile(`^[0-9a-f]{32}$`)

// A Bar is a door's word that a person can sign in no more.
type Bar struct {
	Person   string    `json:"person"`
	Name     string    `json:"name"`
	Machines []ring.ID `json:"machines"` // those that are still members
}

// IsCalled takes a login name in any case, a subject, a person's id, or the id of one of their machines.
func (p Person) IsCalled(name string) bool {
	isNamed := func(m Machine) bool { return m.ID.String() == name }
	return name != "" && (strings.EqualFold(p.Name, name) || p.Subject == name || p.ID == name || slices.ContainsFunc(p.Machines, isNamed))
}

// Bar refuses a person's logins and renewals from now on. It can be repeated.
func (a *Authority) Bar(name string, now time.Time) (Bar, error) {
	p, err := a.onlyOneCalled(name)
	if err != nil {
		return Bar{}, err
	}
	if _, err := createOrRead(a.barPath(p.ID), []byte(p.Name+"\n")); err != nil {
		return Bar{}, err
	}
	if err := errors.Join(a.changeKeysOf(p.ID), readJSON(a.personPath(p.ID), &p)); err != nil {
		return Bar{}, err
	}
	bar := Bar{Person: p.ID, Name: p.Name}
	for _, m := range p.Machines {
		if m.Ends().After(now) || !m.Expires.Passed(now) {
			bar.Machines = append(bar.Machines, m.ID)
		}
	}
	return bar, a.NoteRevoked(bar.Machines) // so that none gets its id again if the bar is lifted
}

func (a *Authority) onlyOneCalled(name string) (Person, error) {
	people, err := a.People()
	if err != nil {
		return Person{}, err
	}
	if at := slices.IndexFunc(people, func(p Person) bool { return p.ID == name }); at >= 0 { // even if another has taken that for a name
		return people[at], nil
	}
	switch people = slices.DeleteFunc(people, func(p Person) bool { return !p.IsCalled(name) }); len(people) {
	case 0:
		return Person{}, Refusal(fmt.Sprintf("nobody called %.100q has signed in at this door: `driftwood authority people DOOR`, on the server, lists those who have", name))
	case 1:
		return people[0], nil
	}
	return Person{}, Refusal(fmt.Sprintf("%d people are called %.100q, such as %s of %s and %s of %s: give the id in place of the name",
		len(people), name, people[0].ID, people[0].Campus, people[1].ID, people[1].Campus))
}

// KeepBar records a door's bar in the root's folder. It refuses one by which a door's thief would have the root expel a keeper, a lecturer or a crowd.
func (a *Authority) KeepBar(bar Bar) error {
	standings, err := a.Standings(bar.Machines, time.Now())
	if err != nil {
		return err
	}
	isOther := func(id ring.ID) bool {
		return !member.IsDoorID(id) || standings[id].MayStore || standings[id].MayPublish
	} // an id from before doors may end in their bits
	if !personID.MatchString(bar.Person) || len(bar.Machines) > maxBarredMachines || slices.ContainsFunc(bar.Machines, isOther) {
		return errors.New("the door names machines that cannot be one person's: see whether its server was broken into")
	}
	_, err = createOrRead(a.barPath(bar.Person), []byte(bar.Name+"\n"))
	return err
}

func (a *Authority) barPath(id string) string { return filepath.Join(a.dir, barredDir, id) }

// IsBarred reports whether the person with an id was revoked.
func (a *Authority) IsBarred(id string) (bool, error) {
	_, err := os.Stat(a.barPath(id))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (a *Authority) checkUnbarred(id string) error {
	isBarred, err := a.IsBarred(id)
	if isBarred {
		return Refusal("the network's operator has revoked this person's membership: ask the operator why")
	}
	return err
}

func (a *Authority) noteLastDoor(dir string) error {
	return keyfile.Replace(filepath.Join(a.dir, lastDoorFile), []byte(dir))
}

// LastDoor is the folder that the last door key was put in, if a door is still there.
func (a *Authority) LastDoor() string {
	if dir, err := os.ReadFile(filepath.Join(a.dir, lastDoorFile)); err == nil && isDoor(string(dir)) {
		return string(dir)
	}
	return ""
}
