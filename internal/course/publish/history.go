package publish

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"driftwood/internal/blob"
)

// historyLength is more things than one person keeps editing.
const historyLength = 64

// History is the file in which a user's successful publications are noted, as a source of
// Options.Earlier. It holds roots alone. Their parts are looked up in the network each time, so a
// history from another network, or a lost one, costs only a full sending.
type History string

type published struct {
	Path string `json:"path"`
	Key  string `json:"key"`
}

// UserHistory is in the user's cache folder. If there is none, it is a History that remembers nothing.
func UserHistory() History {
	folder, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return History(filepath.Join(folder, "driftwood", "published.json"))
}

// Earlier returns what was last published from path, or else the last publication of all, since
// a new edition often has a new name.
func (h History) Earlier(path string) []blob.Key {
	newestFirst := h.read()
	if len(newestFirst) == 0 {
		return nil
	}
	i := max(0, slices.IndexFunc(newestFirst, func(p published) bool { return p.Path == path }))
	key, err := blob.ParseKey(newestFirst[i].Key)
	if err != nil {
		return nil
	}
	return []blob.Key{key}
}

// Record notes that publishing path succeeded with this key.
func (h History) Record(path string, key blob.Key) error {
	if h == "" {
		return nil
	}
	others := slices.DeleteFunc(h.read(), func(p published) bool { return p.Path == path })
	newestFirst := append([]published{{path, key.String()}}, others[:min(len(others), historyLength-1)]...)
	text, err := json.MarshalIndent(newestFirst, "", " ")
	if err = errors.Join(err, os.MkdirAll(filepath.Dir(string(h)), 0o700)); err != nil {
		return err
	}
	return os.WriteFile(string(h), text, 0o600)
}

// read takes a file that is missing or torn for an empty one.
func (h History) read() (newestFirst []published) {
	text, err := os.ReadFile(string(h))
	if err != nil || json.Unmarshal(text, &newestFirst) != nil {
		return nil
	}
	return newestFirst
}
