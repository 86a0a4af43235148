package restrict

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"strings"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/names"
	"driftwood/internal/member"
)

// An opener is what each of those files says. It names its course, so that nobody who may publish one course
// can plant another's openers in it, and have a publisher encrypt that tree to a new class.
type opener struct {
	Course string `json:"course"` // the full name
	Top    string `json:"top"`
}

// Opened is the tree within an envelope.
type Opened struct {
	Course string
	Top    manifest.Entry
}

func (e Envelope) open(ctx context.Context, name string, key ed25519.PrivateKey) (Opened, error) {
	var says opener
	if err := e.decrypt(ctx, name, key, &says); err != nil {
		return Opened{}, err
	}
	top, err := ParseEntry(says.Top)
	if err == nil && (top.Key != e.Top().Key || top.Secret == "") {
		err = manifest.Malformed("the opener %q is of another tree", name)
	}
	if asked := CourseAsked(ctx); asked != "" && !strings.EqualFold(says.Course, asked) {
		return Opened{}, errOtherCourse
	}
	return Opened{says.Course, top}, err
}

type courseKey struct{}

// UnderName has only that course's own editions open. Anybody who may publish can name any envelope, and a page may read
// every edition under its own name. So without this, its scripts could read another course with their reader's keys.
func UnderName(ctx context.Context, course names.Name) context.Context {
	return context.WithValue(ctx, courseKey{}, course.String())
}

// CourseAsked returns the full name that UnderName was given, or "".
func CourseAsked(ctx context.Context) string {
	asked, _ := ctx.Value(courseKey{}).(string)
	return asked
}

// A Refusal is client.ErrForbidden, in words for one who is not let in.
type Refusal string

func (r Refusal) Error() string { return string(r) }
func (r Refusal) Unwrap() error { return client.ErrForbidden }

const (
	errSealed      Refusal = "this is sealed until its lecturer opens it: try again then, or use the code that an invigilator gives you"
	errOtherCourse Refusal = "this is a restricted edition of another course, and opens only under that one's name"
)

// Unlock is the course.Unlock of a member. A key that may be in an opener which cannot be had is not refused.
func Unlock(self member.Credential) course.Unlock {
	machine := self.MachineKey()
	return func(ctx context.Context, library *course.Library, root manifest.Entry) (manifest.Entry, error) {
		e, err := Read(ctx, library, root)
		if err != nil {
			return manifest.Entry{}, err
		}
		var unread error
		for _, a := range e.attempts(self, machine) {
			opened, err := e.open(ctx, a.opener, a.key)
			if err == nil {
				return opened.Top, nil
			}
			if !errors.Is(err, errOtherKey) {
				unread = cmp.Or(unread, err)
			}
		}
		return manifest.Entry{}, cmp.Or[error](unread, e.refusalOf(self))
	}
}

type attempt struct {
	opener string
	key    ed25519.PrivateKey
}

// attempts has the likeliest first, since each may cost a get.
func (e Envelope) attempts(self member.Credential, machine ed25519.PrivateKey) (all []attempt) {
	if !e.IsSealed() {
		for _, key := range append(self.LoginKeys[:len(self.LoginKeys):len(self.LoginKeys)], machine) {
			all = append(all, attempt{openerFor(member.ReaderKeyOf(key), e.openers), key})
		}
	}
	if self.MayPublish {
		all = append(all, attempt{publishersFile, machine})
	}
	return all
}

func (e Envelope) refusalOf(self member.Credential) Refusal {
	const restricted = "this course is restricted to its class, and "
	switch login := self.Login(); {
	case e.IsSealed():
		return errSealed
	case len(self.LoginKeys) > 0:
		return Refusal(restricted + login.Name + " is not on this edition's list: ask its lecturer")
	case login.Exists():
		return Refusal(restricted + "the login of " + login.Name + " has brought no key to it: run `driftwood login`, and if that does not help, tell the network's operator")
	}
	return Refusal(restricted + "this machine is not on its list: give its lecturer this machine's reader key, " + member.ReaderKeyOf(self.MachineKey()).String())
}

// UnlockByCode opens an edition, sealed or not, for whoever has its code.
func UnlockByCode(code names.Code) course.Unlock {
	return func(ctx context.Context, library *course.Library, root manifest.Entry) (manifest.Entry, error) {
		e, err := Read(ctx, library, root)
		if err != nil {
			return manifest.Entry{}, err
		}
		opened, err := e.open(ctx, codeFile, keyOfCode(code, e.Top().Key))
		if errors.Is(err, errOtherKey) {
			err = Refusal("that is not the code of this edition: check each letter, and that the files have not changed since it was given out")
		}
		return opened.Top, err
	}
}

// CodeOf is 100 bits that follow from a tree's secret. So they change with its files, and not with its readers.
func CodeOf(top manifest.Entry) names.Code {
	bits, _ := hkdf.Key(sha256.New, []byte(top.Secret), nil, "driftwood code 1", sha256.Size) // the length is valid
	return names.Code(base32.NewEncoding(names.CodeLetters).EncodeToString(bits)[:names.CodeLength])
}

// keyOfCode is salted, so that each guess is a guess at one edition.
func keyOfCode(code names.Code, top blob.Key) ed25519.PrivateKey {
	return member.DeriveKey([]byte(code), top[:], "driftwood code key 1")
}

// ErrNotPublisher says that an edition was made without this machine's key.
var ErrNotPublisher = fmt.Errorf("%w: it was made by another machine, or before this one's key was replaced", client.ErrForbidden)

// AsPublisher opens an edition of a course, which is given by its full name.
func (e Envelope) AsPublisher(ctx context.Context, self member.Credential, fullName string) (manifest.Entry, error) {
	opened, err := e.open(ctx, publishersFile, self.MachineKey())
	return opened.Top, checkCourse(err, opened.Course, fullName)
}

func checkCourse(err error, says, fullName string) error {
	switch {
	case errors.Is(err, errOtherKey):
		return ErrNotPublisher
	case err == nil && !strings.EqualFold(says, fullName):
		return fmt.Errorf("%w: it was made for another course", client.ErrForbidden)
	}
	return err
}
