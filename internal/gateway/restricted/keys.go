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
	earlier, listed := roster.Readers, asked.Readers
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
	readers, err := g.askDoor(ctx, roster.Door, logins)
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
		case !strings.HasPrefix(text, member.ReaderKeyPrefix) || len(text) < len(key):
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
	ctx, cancel := context.WithTimeout(ctx, doorPatience)
	defer cancel()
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
