package api

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"unicode"
	"unicode/utf8"

	"driftwood/internal/disk/vfs"
	"driftwood/internal/host/textfile"
)

// TokenFile is the name of the file, in a node's data folder, that has the API's token.
const TokenFile = "api-token"

// MonitorTokenFile has a token that can only read metrics and health. It changes with the API's.
const MonitorTokenFile = "monitor-token"

func monitorToken(token string) string {
	mac := hmac.New(sha256.New, []byte(token))
	mac.Write([]byte(MonitorTokenFile))
	return hex.EncodeToString(mac.Sum(nil))
}

// LoadToken returns the token that is kept in dir, and makes one if there is none or it is damaged. It lays the monitor's beside it.
func LoadToken(dir string) (string, error) {
	path := filepath.Join(dir, TokenFile)
	text, err := textfile.Read(path)
	if vfs.UnlessAbsent(err) != nil && !vfs.IsDamage(err) {
		return "", fmt.Errorf("cannot read the API's token: %w", err)
	}
	token := strings.TrimSpace(string(text))
	if token == "" || !utf8.ValidString(token) || strings.ContainsFunc(token, unicode.IsControl) { // as a power cut may leave it
		token = rand.Text()
		if err := os.WriteFile(path, []byte(token+"\n"), 0o600); err != nil && !vfs.Is(err, syscall.EROFS) && !vfs.IsDamage(err) {
			return "", fmt.Errorf("cannot keep the API's token: %w", err)
		}
	}
	_ = os.WriteFile(filepath.Join(dir, MonitorTokenFile), []byte(monitorToken(token)+"\n"), 0o600) // a full disk must not stop the node
	return token, nil
}
