package restricted

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/names"
	"driftwood/internal/course/restrict"
	"driftwood/internal/gateway/api"
	"driftwood/internal/member"
	"driftwood/internal/ring"
)

// A restricted edition takes three calls: one that settles its roster before a byte is sent, one that stores its
// envelope, and the one that names any edition. The node keeps nothing between them.

// maxRequest has room for restrict.MaxReaders names of the greatest length, with their keys.
const maxRequest = 8 << 20

// A standing is what the next edition of a course begins from.
type standing struct {
	names.Target
	// latest is the envelope that was made last. After a revert that is not the newest edition's, whose readers may have been removed since.
	latest restrict.Envelope
	unread error // why its readers may not be the present ones
	// isResealed says that latest is not sealed, but that the course has gone back from it to an edition which is.
	isResealed bool
}

func (g *Gateway) standingOf(r *http.Request) (s standing, _ error) {
	asked, err := names.Parse(r.PathValue("name"))
	if err != nil {
		return s, err
	}
	if s.Target, err = g.courses.Names().Target(r.Context(), asked); err != nil || !s.Restricted {
		return s, err
	}
	editions, _, isComplete, err := g.courses.Names().Ever(r.Context(), s.Name)
	if err != nil {
		return s, err
	}
	madeLast := names.MadeLast(editions)
	if s.latest, s.unread = g.envelope(r.Context(), madeLast); s.unread != nil && !s.IsWithdrawal() {
		s.latest, _ = g.envelope(r.Context(), s.Key) // which still shows whether the course is sealed
	} else if s.unread == nil && (s.IsBehind || !isComplete) {
		s.unread = fmt.Errorf("%w: a later edition may be out of reach, and have other readers", client.ErrRetryLater)
	}
	if madeLast != s.Key && !s.IsWithdrawal() && !s.latest.IsSealed() {
		s.isResealed, err = g.isSealed(r.Context(), s.Key)
	}
	return s, err
}

// isSealed fails if an edition may only be late. One that is lost, or is not encrypted, is not sealed.
func (g *Gateway) isSealed(ctx context.Context, key blob.Key) (bool, error) {
	envelope, err := g.envelope(ctx, key)
	if client.MayPass(err) {
		return false, fmt.Errorf("cannot tell whether the course is sealed: %w", err)
	}
	return err == nil && envelope.IsSealed(), nil
}

var errOpenEdition = api.Errorf(client.ErrInvalid, "that edition is not encrypted: publish its files again, with --readers")

func (g *Gateway) envelope(ctx context.Context, key blob.Key) (restrict.Envelope, error) {
	library := g.courses.Library
	root, err := library.Root(ctx, key)
	if err != nil {
		return restrict.Envelope{}, err
	}
	if isRestricted, err := library.IsRestricted(ctx, root); err != nil || !isRestricted {
		return restrict.Envelope{}, cmp.Or(err, errOpenEdition)
	}
	return restrict.Read(ctx, library, root)
}

func read(r *http.Request, into any) error {
	if err := api.ReadJSON(http.MaxBytesReader(nil, r.Body, maxRequest), into); err != nil {
		return api.Errorf(client.ErrInvalid, "cannot read the request: %v", err)
	}
	return nil
}

func (g *Gateway) prepare(r *http.Request) (any, error) {
	var asked client.Restriction
	if err := read(r, &asked); err != nil {
		return nil, err
	}
	if early := time.Unix(asked.NotBefore, 0).Sub(g.node.NetworkTime()); early > 0 {
		return nil, api.Errorf(client.ErrRetryLater, "by the other machines' clocks that is %v too early", early.Round(time.Second))
	}
	s, err := g.standingOf(r)
	switch {
	case err != nil:
		return nil, err
	case !s.Restricted && asked.Readers == nil && asked.Sealed == nil && asked.FilesOf == "":
		return client.Prepared{Target: describeTarget(s.Target)}, nil
	case !s.Restricted && (asked.Readers == nil || asked.FilesOf != ""):
		return nil, api.Errorf(client.ErrInvalid, "%s is not restricted: publish its files with --readers", s.Name)
	case !s.Restricted && s.Name.Publisher != g.reader.Load().ID:
		return nil, api.Errorf(client.ErrForbidden, "only its owner can restrict %s", s.Name)
	}
	return g.prepareFrom(r.Context(), s, asked)
}

func describeTarget(t names.Target) client.Target {
	target := client.Target{Course: t.Name.String(), Tag: t.Claim.String(), IsNew: t.IsNew, IsOpen: !t.Restricted}
	if t.Number > 0 && !t.IsWithdrawal() {
		target.Newest = t.Key.String()
	}
	return target
}

func (g *Gateway) prepareFrom(ctx context.Context, s standing, asked client.Restriction) (answer client.Prepared, _ error) {
	self := g.reader.Load().Credential
	answer.Target = describeTarget(s.Target)
	roster, err := s.nextRoster(ctx, self, asked)
	if err != nil {
		return answer, err
	}
	if asked.FilesOf == "" {
		answer.Secret = roster.Secret(self)
	} else if answer.Enclosure, err = g.filesOf(ctx, asked, &roster); err != nil {
		return answer, err
	}
	if answer.Strangers, answer.Unasked, err = g.findKeys(ctx, &roster, asked); err != nil {
		return answer, err
	}
	if !s.IsBehind {
		answer.Follows = &s.Number
	}
	answer.Restricted, answer.Readers, answer.Sealed = true, len(roster.Readers), roster.Sealed
	answer.Enclosure.Roster, err = json.Marshal(roster)
	return answer, err
}

// nextRoster has the readers of the latest edition. A course stays sealed until it is opened in so many words.
func (s standing) nextRoster(ctx context.Context, self member.Credential, asked client.Restriction) (restrict.Roster, error) {
	roster, unread := s.latestRoster(ctx, self)
	// New readers make up for a roster that is gone, but not for one that may only be late: the edition could be sealed.
	if unread != nil && (asked.Readers == nil || client.MayPass(unread) && asked.Sealed == nil && !s.latest.Index().IsFolder()) {
		return roster, fmt.Errorf("cannot tell who reads %s, so try again, or give its readers again: %w", s.Name, unread)
	}
	roster.Course = s.Name.String()
	maps.DeleteFunc(roster.Publishers, func(id ring.ID, _ member.ReaderKey) bool { return id != s.Name.Publisher && id != s.Grant.To })
	if roster.Publishers == nil {
		roster.Publishers = map[ring.ID]member.ReaderKey{}
	}
	roster.Publishers[self.ID] = member.ReaderKeyOf(self.MachineKey())
	isSealed := *cmp.Or(asked.Sealed, new(roster.Sealed || s.isResealed))
	if isSealed && !roster.Sealed {
		roster.Salt = []byte(rand.Text())
	}
	roster.Sealed = isSealed
	return roster, nil
}

// latestRoster returns as much of it as this machine can read.
func (s standing) latestRoster(ctx context.Context, self member.Credential) (restrict.Roster, error) {
	if !s.latest.Index().IsFolder() {
		return restrict.Roster{}, s.unread
	}
	roster, err := s.latest.Roster(ctx, self, s.Name.String())
	if err != nil {
		about, _ := s.latest.About(ctx) // without it, the other publisher must publish again to read
		roster = restrict.Roster{About: about}
	}
	roster.Sealed = s.latest.IsSealed()
	return roster, cmp.Or(s.unread, err)
}

// filesOf takes the tree of an earlier edition. One that was sealed stays so, unless it is being opened.
func (g *Gateway) filesOf(ctx context.Context, asked client.Restriction, roster *restrict.Roster) (client.Enclosure, error) {
	key, err := blob.ParseKey(asked.FilesOf)
	if err != nil {
		return client.Enclosure{}, api.Errorf(client.ErrInvalid, "%w", err)
	}
	source, err := g.envelope(ctx, key)
	if err != nil {
		return client.Enclosure{}, err
	}
	top, err := source.AsPublisher(ctx, g.reader.Load().Credential, roster.Course)
	switch {
	case err != nil:
		return client.Enclosure{}, fmt.Errorf("cannot open that edition, so publish its files again: %w", err)
	case asked.Sealed == nil:
		roster.Sealed = roster.Sealed || source.IsSealed()
	case *asked.Sealed && !source.IsSealed():
		return client.Enclosure{}, api.Errorf(client.ErrInvalid, "its readers have those files already, so they cannot be sealed")
	}
	return client.Enclosure{Top: restrict.EncodeEntry(top), Index: restrict.EncodeEntry(source.Index())}, nil
}

func (g *Gateway) enclose(r *http.Request) (any, error) {
	var asked client.Enclosure
	if err := read(r, &asked); err != nil {
		return nil, err
	}
	var roster restrict.Roster
	top, topErr := restrict.ParseEntry(asked.Top)
	index, indexErr := restrict.ParseEntry(asked.Index)
	if errors.Join(topErr, indexErr, json.Unmarshal(asked.Roster, &roster)) != nil || top.Secret == "" || !index.IsFolder() || len(roster.Readers) > restrict.MaxReaders {
		return nil, api.Errorf(client.ErrInvalid, "want the roster that /restriction gave, and the entries of an encrypted tree and of its index")
	}
	s, err := g.standingOf(r)
	if err != nil {
		return nil, err
	}
	contents, isRepeat := s.latest.Again(r.Context(), g.reader.Load().Credential, top, roster)
	if !isRepeat {
		if contents, err = restrict.Enclose(top, roster); err != nil {
			return nil, api.Errorf(client.ErrInvalid, "%w", err)
		}
	}
	var root manifest.Entry
	root, err = contents.Put(client.WithTag(r.Context(), r.Header.Get(client.TagHeader)), g.courses.Store, top, index)
	return client.Enclosed{Key: root.Key.String(), Code: restrict.CodeOf(top).String()}, err
}

func (g *Gateway) class(r *http.Request) (any, error) {
	s, err := g.standingOf(r)
	if err == nil && (!s.Restricted || s.IsWithdrawal()) {
		err = api.Errorf(client.ErrInvalid, "%s has no restricted edition: publish its files with --readers", s.Name)
	}
	if err != nil {
		return nil, err
	}
	newest, err := g.envelope(r.Context(), s.Key)
	if err != nil {
		return nil, err
	}
	self := g.reader.Load().Credential
	top, topErr := newest.AsPublisher(r.Context(), self, s.Name.String())
	roster, err := newest.Roster(r.Context(), self, s.Name.String())
	if err := cmp.Or(topErr, err); err != nil {
		return nil, fmt.Errorf("cannot open the newest edition: %w", err)
	}
	return client.Class{Readers: slices.Sorted(maps.Keys(roster.Readers)), Sealed: newest.IsSealed(), Code: restrict.CodeOf(top).String()}, nil
}
