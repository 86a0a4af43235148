package api_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"driftwood/internal/gateway/api"
)

func TestSeveralRangesOfNoBytesAreNoPartialAnswer(t *testing.T) {
	for ranges, want := range map[string]int{"bytes=-0,-0": 416, "bytes=-0, -00 ,-0": 416, "bytes=-0,-02": 206} {
		got, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
		request.Header.Set("Range", ranges)
		if api.ServeContent(got, request, strings.NewReader("text")); got.Code != want {
			t.Errorf("%s: got %d, want %d", ranges, got.Code, want)
		}
	}
}

func TestARangeInAnUnknownUnitIsIgnored(t *testing.T) {
	got, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
	request.Header.Set("Range", "items=0-1")
	if api.ServeContent(got, request, strings.NewReader("text")); got.Code != http.StatusOK || got.Body.String() != "text" {
		t.Error(got.Code, got.Body)
	}
}
