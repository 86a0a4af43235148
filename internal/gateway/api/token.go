package api

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"driftwood/internal/host/textfile"
)

// TokenFile is the name of the file, in a node's data folder, that has the API's token.
const TokenFile = "api-token"

// LoadToken returns the token that is kept in dir, and makes one if there is none.
func LoadToken(dir string) (string, error) {
	path := filepath.Join(dir, TokenFile)
	text, err := textfile.Read(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("cannot read the API's token: %w", err)
	}
	token := strings.TrimSpace(string(text))
	if token == "" {
		token = rand.Text()
		if err := os.WriteFile(path, []byte(token+"\n"), 0o600); err != nil {
			return "", fmt.Errorf("cannot keep the API's token: %w", err)
		}
	}
	return token, nil
}
