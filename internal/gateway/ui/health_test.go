package ui_test

import (
	"testing"

	"driftwood/internal/localnet/localtest"
)

func TestTheLightIsNotGreenWhilePutsAreRefusedOrTheNodeIsAlone(t *testing.T) {
	t.Parallel()
	network := localtest.Start(t, 0)
	nodes := network.Grow(5, "--always-on")
	network.Put(nodes[0], []byte("tides"))
	page := openPage(t, nodes[0].Client.URL("/"))
	page.await("$('#health').dataset.verdict == 'ok'")
	page.await("$('#health').click(); true")
	page.awaitText("Copies of 1 blob")
	page.look("well")

	for _, node := range nodes[2:] {
		network.Kill(node)
	}
	page.await("$('#health').dataset.verdict == 'failing' && $('#fleet').innerText.includes('Puts are refused')")
	page.awaitText("3 lab machines are down")
	page.look("failing")

	network.Kill(nodes[1])
	page.await("$('#health').dataset.verdict == 'failing' && $('#fleet').innerText.includes('only 1 keeper is in reach')")
}
