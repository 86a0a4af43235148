package restricted

import (
	"cmp"
	"context"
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
)

// A restricted edition takes three calls: one that settles its roster before a byte is sent, one that stores its
// envelope, and the one that names any edition. The node keeps nothing between them.

// maxRequest has room for restrict.MaxReaders names of the greatest length, with their keys.
const maxRequest = 8 << 20

func read(r *http.Request, into any) error {
	if err := api.ReadJSON(http.MaxBytesReader(nil, r.Body, maxRequest), into); err != nil {
		return api.Errorf(client.ErrInvalid, "cannot read the request: %v", err)
	}
	return nil
}

func (g *Gateway) standingAsked(r *http.Request) (standing, error) {
	asked, err := names.Parse(r.PathValue("name"))
	if err != nil {
		return standing{}, err
	}
	target, err := g.courses.Names().Target(r.Context(), asked)
	if err != nil {
		return standing{}, err
	}
	return g.standingOf(r.Context(), target)
}

func (g *Gateway) prepare(r *http.Request) (any, error) {
	var asked client.Restriction
	if err := read(r, &asked); err != nil {
		return nil, err
	}
	if early := time.Unix(asked.NotBefore, 0).Sub(g.node.NetworkTime()); early > 0 {
		return nil, api.Errorf(client.ErrRetryLater, "by the other machines' clocks that is %v too early", early.Round(time.Second))
	}
	s, err := g.standingAsked(r)
	if err == nil && asked.SameFiles {
		asked.FilesOf, err = s.Key.String(), s.checkHasFiles()
	}
	switch {
	case err != nil:
		return nil, err
	case !s.Restricted && asked.Readers == nil && asked.Sealed == nil && asked.FilesOf == "":
		return client.Prepared{Target: s.describe()}, nil
	case !s.Restricted && (asked.Readers == nil || asked.FilesOf != ""):
		return nil, api.Errorf(client.ErrInvalid, "%s is not restricted: publish its files with --readers", s.Name)
	case !s.Restricted && s.Name.Publisher != g.reader.Load().ID:
		return nil, api.Errorf(client.ErrForbidden, "only its owner can restrict %s", s.Name)
	}
	return g.prepareFrom(r.Context(), s, asked)
}

func (g *Gateway) prepareFrom(ctx context.Context, s standing, asked client.Restriction) (client.Prepared, error) {
	next, err := g.plan(ctx, s, asked)
	if err != nil {
		return client.Prepared{}, err
	}
	answer := next.Prepared
	answer.Target, answer.Restricted, answer.Follows = s.describe(), true, &s.Number
	answer.Readers, answer.Sealed = len(next.roster.Readers), next.roster.Sealed
	if asked.FilesOf == "" {
		answer.Secret = next.roster.Secret(g.reader.Load().Credential)
	} else {
		answer.Enclosure.Top, answer.Enclosure.Index = restrict.EncodeEntry(next.top), restrict.EncodeEntry(next.index)
	}
	if s.isRecorded {
		answer.Enclosure.Newest = answer.Newest
	}
	answer.Enclosure.Roster, err = json.Marshal(next.roster)
	return answer, err
}

func (s standing) describe() client.Target {
	target := client.Target{Course: s.Name.String(), Tag: s.Claim.String(), IsNew: s.IsNew, IsOpen: !s.Restricted}
	if s.Number > 0 && !s.IsWithdrawal() {
		target.Newest = s.Key.String()
	}
	return target
}

// checkHasFiles fails unless the newest edition's files are known.
func (s standing) checkHasFiles() error {
	switch {
	case s.IsBehind:
		return api.Errorf(client.ErrConflict, "the newest record of %s is gone: publish its files again, with --readers", s.Name)
	case s.IsNew:
		return api.Errorf(client.ErrNotFound, "no course is named %s", s.Name)
	case s.Number == 0:
		return fmt.Errorf("no edition of %s is known: %w", s.Name, client.ErrGap)
	case s.IsWithdrawal():
		return fmt.Errorf("%s %w", s.Name, names.ErrWithdrawn)
	}
	return nil
}

// A planned edition has a tree only if it takes the files of an earlier one.
type planned struct {
	client.Prepared // with only the warnings
	roster          restrict.Roster
	top, index      manifest.Entry
}

// plan settles the roster of a course's next edition.
func (g *Gateway) plan(ctx context.Context, s standing, asked client.Restriction) (next planned, err error) {
	if asked.FilesOf == "" {
		s = s.forNewFiles()
	}
	if asked.Readers == nil {
		if err := s.checkReaders(); err != nil {
			return next, err
		}
	}
	what := publishing
	if asked.FilesOf != "" {
		what, err = g.takeFiles(ctx, s, asked.FilesOf, &next)
	}
	switch {
	case err != nil:
		return next, err
	case asked.Sealed == nil:
	case !*asked.Sealed:
		what = opening
	case what == publishing:
		what = sealing
	case what == goingBack || what == relisting && !s.Access.Seal.IsShut():
		return next, api.Errorf(client.ErrInvalid, "its readers have those files already, so they cannot be sealed")
	}
	roster, leftOut := g.nextRoster(s, what)
	if next.roster = roster; leftOut != 0 {
		next.LeftOut = leftOut.String()
	}
	next.Strangers, next.Unasked, err = g.findKeys(ctx, &next.roster, asked)
	return next, err
}

// takeFiles gives a planned edition the tree of an earlier one, and says what kind of act that is.
func (g *Gateway) takeFiles(ctx context.Context, s standing, edition string, next *planned) (act, error) {
	key, err := blob.ParseKey(edition)
	if err != nil {
		return 0, api.Errorf(client.ErrInvalid, "%w", err)
	}
	source, err := g.envelope(ctx, key)
	if err == errOpenEdition {
		return 0, err
	} else if err == nil {
		next.index = source.Index()
		next.top, err = source.AsPublisher(ctx, g.reader.Load().Credential, s.Name.String())
	}
	switch {
	case err != nil:
		return 0, fmt.Errorf("cannot open that edition, so publish its files again: %w", err)
	case key == s.Key:
		return relisting, nil
	case source.IsSealed():
		return goingBackSealed, nil
	}
	return goingBack, nil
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
	if !g.courses.MayPublish {
		return nil, api.Errorf(client.ErrForbidden, "this node's credential has no right to publish")
	}
	newest, err := blob.ParseKey(asked.Newest)
	if err != nil {
		newest = names.NoFiles
	}
	key, err := g.put(client.WithTag(r.Context(), r.Header.Get(client.TagHeader)), top, index, roster, newest)
	return client.Enclosed{Key: key.String(), Code: restrict.CodeOf(top).String()}, err
}

// put stores an envelope. That is the same as an earlier edition's, if it would say the same.
// No quota refuses it, since an opening, an undo and the removal of a reader all take one.
func (g *Gateway) put(ctx context.Context, top, index manifest.Entry, roster restrict.Roster, earlier blob.Key) (blob.Key, error) {
	like, _ := g.envelope(ctx, earlier) // or else a new one will do
	contents, isRepeat := like.Again(ctx, g.reader.Load().Credential, top, roster)
	if !isRepeat {
		var err error
		if contents, err = restrict.Enclose(top, roster); err != nil {
			return blob.Key{}, api.Errorf(client.ErrInvalid, "%w", err)
		}
	}
	root, err := contents.Put(client.BeyondQuota(ctx), g.courses.Store, top, index)
	return root.Key, err
}

// class has the readers that the next edition would have.
func (g *Gateway) class(r *http.Request) (any, error) {
	s, err := g.standingAsked(r)
	if err == nil && (!s.Restricted || s.IsWithdrawal()) {
		err = api.Errorf(client.ErrInvalid, "%s has no restricted edition: publish its files with --readers", s.Name)
	}
	if err != nil {
		return nil, err
	}
	var newest planned
	_, err = g.takeFiles(r.Context(), s, s.Key.String(), &newest)
	if err := cmp.Or(s.checkReaders(), err); err != nil {
		return nil, err
	}
	readers := slices.Sorted(maps.Keys(s.roster.Readers))
	if s.roster.ListedAt != g.reader.Load().Campus { // so that the list means the same people if it is given again here
		readers = onCampus(cmp.Or(s.roster.Campus, s.roster.ListedAt), readers)
	}
	return client.Class{Readers: readers, Sealed: s.Access.Seal.IsShut(), Code: restrict.CodeOf(newest.top).String()}, nil
}
