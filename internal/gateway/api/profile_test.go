package api_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"driftwood/internal/gateway/api"
)

func TestAProfileIsOnlyForTheNodesOwnUser(t *testing.T) {
	const token = "K5XQ2ZJ7M4TB6WNC3HRD7YFLAV"
	server := api.New(newFakeNode(), token)
	ask := func(kind, token string) *httptest.ResponseRecorder {
		request := httptest.NewRequest("GET", "http://localhost/v1/profile/"+kind+"?debug=1", nil)
		request.RemoteAddr = "127.0.0.1:1"
		request.Header.Set("Authorization", "Bearer "+token)
		answer := httptest.NewRecorder()
		server.ServeHTTP(answer, request)
		return answer
	}
	if answer := ask("goroutine", token); !strings.Contains(answer.Body.String(), t.Name()) {
		t.Errorf("the profile lacks this test: %d %s", answer.Code, answer.Body)
	}
	if code := ask("goroutine", "").Code; code != http.StatusUnauthorized {
		t.Errorf("an unknown local user got %d", code)
	}
	if code := ask("cmdline", token).Code; code != http.StatusBadRequest {
		t.Errorf("an unknown kind got %d", code)
	}
}
