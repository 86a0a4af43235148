package authority

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"driftwood/internal/member/keyfile"
	"driftwood/internal/member/signin"
)

const (
	loginsDir = "logins"
	// publicMark begins what a public token has in place of a secret. A random one does so once in 2^64.
	publicMark = "sign-in:"
)

// Logins say how the people of one campus sign in.
type Logins struct {
	Campus string `json:"campus"`
	Server string `json:"server,omitempty"` // HOST:PORT, for the public token
	signin.Settings
	// Membership is how long a login lasts.
	Membership time.Duration `json:"membership_ns"`
}

// PublicSecret stands for a campus in its public token. It follows from the name alone, so that the token outlasts any change of provider or of door.
func PublicSecret(campus string) (secret Secret) {
	sum := sha256.Sum256([]byte(campus))
	copy(secret[copy(secret[:], publicMark):], sum[:])
	return secret
}

// IsPublic reports whether it takes a login to redeem.
func (s Secret) IsPublic() bool { return strings.HasPrefix(string(s[:]), publicMark) }

func (a *Authority) loginsPath(public Secret) string {
	return filepath.Join(a.dir, loginsDir, hex.EncodeToString(public[len(publicMark):]))
}

// SetLogins replaces those of a campus. A server takes them up at the next login.
func (a *Authority) SetLogins(logins Logins) error {
	if logins.Membership < time.Second {
		return errors.New("a login must last a second at least")
	}
	if err := a.registerCampus(logins.Campus); err != nil {
		return err
	}
	return replaceJSON(a.loginsPath(PublicSecret(logins.Campus)), logins)
}

// RemoveLogins lets no more people of a campus sign in. Those who have done so stay until their logins end.
func (a *Authority) RemoveLogins(campus string) error {
	path := a.loginsPath(PublicSecret(campus))
	if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("campus %q has no logins here: `driftwood authority logins %s` lists those that do", campus, a.dir)
	} else if err != nil {
		return err
	}
	return keyfile.SyncFolder(filepath.Dir(path))
}

// LoginsFor returns those that a public token stands for.
func (a *Authority) LoginsFor(public Secret) (logins Logins, err error) {
	if err = readJSON(a.loginsPath(public), &logins); errors.Is(err, fs.ErrNotExist) {
		return logins, Refusal("this server takes no logins for that campus: ask the network's operator")
	}
	return logins, err
}

// AllLogins are in the order of their campuses.
func (a *Authority) AllLogins() ([]Logins, error) {
	all, err := readAll[Logins](filepath.Join(a.dir, loginsDir))
	slices.SortFunc(all, func(a, b Logins) int { return strings.Compare(a.Campus, b.Campus) })
	return all, err
}

func readJSON(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, into); err != nil {
		return fmt.Errorf("%s is damaged, so restore or delete it: %w", path, err)
	}
	return nil
}

func replaceJSON(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return keyfile.Replace(path, append(text, '\n'))
}

// readAll reads every record in a folder, or fails. A folder that is not there has none.
func readAll[Record any](dir string) (records []Record, _ error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ".") { // it is still being written
			continue
		}
		var record Record
		if err := readJSON(filepath.Join(dir, entry.Name()), &record); err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, err
}
