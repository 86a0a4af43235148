package ui_test

import (
	"path/filepath"
	"testing"

	"driftwood/internal/localnet/localtest"
)

func TestThePreviewReadsTextAsItWasSaved(t *testing.T) {
	t.Parallel()
	network, dir := localtest.Start(t, 3), t.TempDir()
	texts := map[string]string{"plain.txt": "Größe", "western.csv": "Gr\xf6\xdfe", "wide.txt": "\xff\xfeG\x00r\x00\xf6\x00\xdf\x00e\x00"}
	for name, text := range texts {
		write(t, filepath.Join(dir, name), text)
	}
	publish(t, network, dir, "texts")
	for name := range texts {
		t.Run(name, func(t *testing.T) {
			openPage(t, network.Nodes()[0].Client.URL("/#/course/texts/"+name)).awaitText("Größe")
		})
	}
}
