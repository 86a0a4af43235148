package restricted

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	"driftwood/client"
	"driftwood/internal/course/restrict"
	"driftwood/internal/gateway/api"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/enrol"
)

// doorPatience leaves the rest of the API's ten seconds for the course's records.
const doorPatience = 6 * time.Second

var errNoDoor = api.Errorf(client.ErrInvalid, "this node does not know the server at which people sign in: add --door, with its HOST:PORT or your campus's public token")

// findKeys gives a roster the readers that were asked for, or else those that it has, with their present keys.
// Those change when a person is revoked, so the door is always asked. Only new names cannot do without it.
func (g *Gateway) findKeys(ctx context.Context, roster *restrict.Roster, asked client.Restriction) (strangers []string, unasked string, _ error) {
	before, listed := *roster, asked.Readers
	earlier := before.Readers
	if listed == nil {
		listed = slices.Collect(maps.Keys(earlier))
	}
	var logins []string
	var err error
	if roster.Readers, logins, err = sortOut(listed); err != nil || len(logins) == 0 {
		return nil, "", err
	}
	if token, err := enrol.ParseToken(asked.Door); err == nil {
		asked.Door = token.Server
	}
	roster.Door = cmp.Or(asked.Door, roster.Door, g.reader.Load().Authority)
	if own := g.reader.Load().Campus; asked.Readers != nil && roster.ListedAt != own && slices.ContainsFunc(logins, isBare) {
		roster.ListedAt, roster.Campus, roster.MayBeOf = own, "", nil
		if before.ListedAt != "" { // the same names may now be other people
			earlier = nil
		}
	}
	readers, err := g.askOnCampus(ctx, roster, logins, earlier)
	if err != nil && !errors.Is(err, client.ErrInvalid) && !slices.ContainsFunc(logins, func(name string) bool { return earlier[name] == member.ReaderKey{} }) {
		for _, name := range logins {
			roster.Readers[name] = earlier[name]
		}
		return nil, err.Error(), nil
	}
	for i, reader := range readers {
		if roster.Readers[logins[i]] = reader.Key; !reader.HasSignedIn {
			strangers = append(strangers, logins[i])
		}
	}
	return strangers, "", err
}

// askOnCampus returns the keys of some names. It settles the campus of those that give none, unless the roster has.
func (g *Gateway) askOnCampus(ctx context.Context, roster *restrict.Roster, logins []string, earlier map[string]member.ReaderKey) ([]authority.Reader, error) {
	ctx, cancel := context.WithTimeout(ctx, doorPatience)
	defer cancel()
	first := slices.IndexFunc(logins, isBare)
	if first < 0 || roster.Campus != "" {
		return g.askDoor(ctx, roster.Door, onCampus(roster.Campus, logins))
	}
	// Data format 7 kept no campus, and nor does a door of that version tell it. Names that had keys then stay with whoever has those.
	hadKeys := slices.ContainsFunc(logins, func(name string) bool { return isBare(name) && earlier[name] != member.ReaderKey{} })
	for _, campus := range append([]string{""}, roster.MayBeOf...) {
		readers, err := g.askDoor(ctx, roster.Door, onCampus(campus, logins))
		if !hadKeys || err == nil && hasAnyKey(earlier, logins, readers) {
			if err == nil {
				roster.Campus, roster.MayBeOf = readers[first].Campus, nil
				roster.ListedAt = cmp.Or(roster.ListedAt, campus, g.reader.Load().Campus)
			}
			return readers, err
		}
		if errors.Is(err, client.ErrRetryLater) || errors.Is(err, client.ErrInvalid) {
			return nil, err
		}
	}
	if roster.ListedAt == "" {
		return nil, api.Errorf(client.ErrConflict, "nobody can say which campus the names are of: give the readers again")
	}
	readers, err := g.askDoor(ctx, roster.Door, onCampus(roster.ListedAt, logins))
	if err == nil {
		roster.Campus = readers[first].Campus
	}
	return readers, err
}

// hasAnyKey reports whether the door has given some name with no campus the key that it had.
func hasAnyKey(earlier map[string]member.ReaderKey, logins []string, readers []authority.Reader) bool {
	for i, name := range logins {
		if isBare(name) && readers[i].Key == earlier[name] {
			return true
		}
	}
	return false
}

// isBare reports whether a reader is a login name with no campus.
func isBare(reader string) bool { return !strings.Contains(reader, "/") && !isMachine(reader) }

func isMachine(reader string) bool {
	return strings.HasPrefix(reader, member.ReaderKeyPrefix) && len(reader) >= len(member.ReaderKey{})
}

// onCampus puts a campus, if one is given, before the login names that have none.
func onCampus(campus string, readers []string) []string {
	readers = slices.Clone(readers)
	for i, reader := range readers {
		if campus != "" && isBare(reader) {
			readers[i] = campus + "/" + reader
		}
	}
	return readers
}

// sortOut parts machines' keys from login names.
func sortOut(listed []string) (machines map[string]member.ReaderKey, logins []string, _ error) {
	if len(listed) == 0 || len(listed) > restrict.MaxReaders {
		return nil, nil, api.Errorf(client.ErrInvalid, "a course may have from 1 to %d readers, and this would have %d", restrict.MaxReaders, len(listed))
	}
	machines = map[string]member.ReaderKey{}
	for _, text := range listed {
		var key member.ReaderKey
		switch text = member.FoldName(text); {
		case text == "" || len(text) > enrol.MaxReaderName:
			return nil, nil, api.Errorf(client.ErrInvalid, "%.200q is no login name, which has from 1 to %d bytes", text, enrol.MaxReaderName)
		case !isMachine(text):
			logins = append(logins, text)
		default:
			if err := key.UnmarshalText([]byte(text)); err != nil {
				return nil, nil, api.Errorf(client.ErrInvalid, "%s: %w", text, err)
			}
			machines[text] = key
		}
	}
	return machines, slices.Compact(slices.Sorted(slices.Values(logins))), nil
}

func (g *Gateway) askDoor(ctx context.Context, door string, logins []string) ([]authority.Reader, error) {
	if door == "" {
		return nil, errNoDoor
	}
	if !isHostAndPort(door) {
		return nil, api.Errorf(client.ErrInvalid, "%.100q is neither HOST:PORT nor a whole public token", door)
	}
	readers, err := enrol.Readers(ctx, g.reader.Load().Credential, g.node.Doors(), door, logins)
	switch {
	case errors.As(err, new(authority.Refusal)):
		return nil, api.Errorf(client.ErrForbidden, "%w", err)
	case err != nil:
		return nil, api.Errorf(client.ErrRetryLater, "%w", err)
	}
	return readers, nil
}

func isHostAndPort(text string) bool {
	address, err := url.Parse("//" + text)
	return err == nil && address.Host == text && address.Port() != ""
}
