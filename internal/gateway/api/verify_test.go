package api_test

import (
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/gateway/api"
)

func TestVerify(t *testing.T) {
	keys := func(more int) string {
		return `{"keys":["` + storedKey + strings.Repeat(`","`+absentKey, more) + `"]}`
	}
	for request, e := range map[string]exchange{
		keys(1):                  {status: 200, text: keys(0)},
		`{}`:                     {status: 200, text: `{"keys":[]}`},
		`{"keys":["abc"]}`:       {status: 400, text: "64"},
		`[`:                      {status: 400, text: "send"},
		keys(client.MaxVerified): {status: 413, text: "256 keys at most"},
	} {
		e.name, e.call, e.body = e.text, "POST /v1/verify", strings.NewReader(request)
		e.check(t, api.New(new(fakeNode), token))
	}
}
