package power

import (
	"strings"
	"testing"
	"testing/fstest"
)

func TestOnlyTheMachinesOwnBatteryCounts(t *testing.T) {
	for files, want := range map[string]bool{
		"": false,
		"BAT0/type=Battery BAT0/status=Discharging AC/type=Mains AC/online=0": true,
		"BAT0/type=Battery BAT0/status=Discharging AC/type=Mains AC/online=1": false,
		"BAT0/type=Battery BAT0/status=Full":                                  false,
		"mouse/type=Battery mouse/status=Discharging mouse/scope=Device":      false,
	} {
		supplies := fstest.MapFS{}
		for file := range strings.FieldsSeq(files) {
			name, text, _ := strings.Cut(file, "=")
			supplies[name] = &fstest.MapFile{Data: []byte(text + "\n")}
		}
		if discharging(supplies) != want {
			t.Errorf("%q: want %v", files, want)
		}
	}
}
