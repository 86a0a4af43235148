package blob

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"testing"
)

func TestEachStepMatchesItsLinksAndNothingElseDoes(t *testing.T) {
	for _, size := range []int{1, StepSize - 1, StepSize, StepSize + 1, BlockSize, 3*BlockSize + 5, 7 * StepSize} {
		body := make([]byte, size)
		rand.NewChaCha8([32]byte{}).Read(body)
		key, links := LinksOf(body)
		claim, pieces := Claim{key, int64(size), links.Proof()}, Pieces(body)
		if _, ok := claim.ParseLinks(append(links.Bytes(), 0)); ok || key != sha256.Sum256(body) {
			t.Fatalf("%d bytes: a wrong key, or links that are too long were taken", size)
		}
		links, ok := claim.ParseLinks(links.Bytes())
		for step := range Steps(claim.Size) {
			cut := claim.CutOf(step)
			got := bytes.Clone(pieces[cut.Place][cut.From:cut.To])
			if !ok || !bytes.HasPrefix(body[step*StepSize:], got) || !claim.Matches(links, step, got) || claim.Matches(links, step, append(got, 0)) {
				t.Errorf("%d bytes: step %d is not where or what it should be", size, step)
			}
			if got[len(got)-1]++; claim.Matches(links, step, got) {
				t.Errorf("%d bytes: step %d matches with a wrong byte", size, step)
			}
		}
	}
}
