package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"unicode/utf8"

	"driftwood/internal/host/textfile"
)

// ReadJSON decodes a request's body, which the caller has bounded. It refuses whatever it would otherwise drop or
// alter: a field that into lacks, anything after the value, and text that is not Unicode.
func ReadJSON(body io.Reader, into any) error {
	text, err := io.ReadAll(body)
	if err == nil {
		text, err = textfile.Decode(text)
	}
	if err != nil {
		return err
	}
	if !utf8.Valid(text) {
		return errors.New("it is not UTF-8")
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return err
	}
	if _, err := decoder.Token(); err != io.EOF {
		return errors.New("there is more after the first value")
	}
	return nil
}
