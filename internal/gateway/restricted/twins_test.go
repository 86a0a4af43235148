package restricted

import (
	"testing"

	"driftwood/internal/course/manifest"
)

func TestAFileThatHasBecomeAProgramIsAnother(t *testing.T) {
	file, program := manifest.Entry{Name: "run.sh", Kind: manifest.KindFile}, manifest.Entry{Name: "run.sh", Kind: manifest.KindProgram}
	if isSame, _ := new(Gateway).isSameTree(t.Context(), file, program); isSame {
		t.Error("to withdraw the one would take the other")
	}
}
