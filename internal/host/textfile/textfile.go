// Package textfile reads the small files that people edit or pass around, however their editor or shell saved them.
package textfile

import (
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Read returns a file's text. See Decode.
func Read(path string) ([]byte, error) {
	saved, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Decode(saved)
}

// Decode turns text that starts with a byte order mark, as Notepad's and PowerShell's may, into plain UTF-8.
// Any other text stays as it is.
func Decode(saved []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), saved)
	return text, err
}
