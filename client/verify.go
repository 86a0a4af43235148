package client

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
)

// MaxVerified is how many keys one call of Verify may name.
const MaxVerified = 256

// Keys is the request and the answer of POST /v1/verify.
type Keys struct {
	Keys []string `json:"keys"`
}

// Verify returns those of the keys whose blobs are as safe as if they had just been put: three holders have
// hashed their copies anew. It moves no blob. The others may be sound too; to be sure, put them.
func (c *Client) Verify(ctx context.Context, keys []string) (safe []string, _ error) {
	request, _ := json.Marshal(Keys{keys}) // strings always encode
	answer, err := call[Keys](ctx, c, http.MethodPost, "/v1/verify", bytes.NewReader(request))
	return answer.Keys, err
}
