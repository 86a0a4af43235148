package blob

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func randomBody(size int) []byte {
	body := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(body)
	return body
}

func TestEachWrongPieceIsCaughtAndTheRightOneStillFits(t *testing.T) {
	for _, size := range []int{0, 1, 55, 56, 64, BlockSize - 1, BlockSize, BlockSize + 1, 3*BlockSize + 77} {
		body, got := randomBody(size), make([]byte, size)
		p, chainSize := NewProver(KeyOf(body), int64(size)), int64(0)
		for i, piece := range Pieces(body) {
			for _, at := range []int{0, LinkSize - 1, LinkSize, len(piece) - 1} {
				wrong := bytes.Clone(piece)
				wrong[at] ^= 1
				if _, err := p.Prove(wrong); err == nil || p.Whole() {
					t.Fatalf("%d bytes: piece %d passed with byte %d changed", size, i, at)
				}
			}
			block, err := p.Prove(piece)
			if err != nil {
				t.Fatalf("%d bytes: piece %d: %v", size, i, err)
			}
			copy(got[block.Offset:], block.Bytes)
			chainSize += int64(len(piece))
		}
		if !p.Whole() || !bytes.Equal(got, body) || p.Sum() != KeyOf(body) {
			t.Errorf("%d bytes did not come whole", size)
		}
		if chainSize != ChainSize(int64(size)) || BodySize(chainSize) != int64(size) {
			t.Errorf("%d bytes have a chain of %d", size, chainSize)
		}
	}
}

func TestAFalseSizeIsCaughtAtTheFirstPiece(t *testing.T) {
	body := randomBody(2*BlockSize + 9)
	for _, size := range []int64{0, 9, BlockSize + 9, 2*BlockSize + 8, 3*BlockSize + 9} {
		p := NewProver(KeyOf(body), size)
		if _, err := p.Prove(Pieces(body)[0]); err == nil || p.Whole() {
			t.Errorf("it passed for %d bytes", size)
		}
	}
}

// Anybody can make a key that a block leads to from a link of their own.
func TestAChainMustBeginWhereTheHashDoes(t *testing.T) {
	link, h := Link{1}, NewHasher()
	h.resume(link, 0)
	h.Write([]byte("forged"))
	if _, err := NewProver(h.Key(), 6).Prove(append(link[:], "forged"...)); err == nil {
		t.Error("bytes passed that do not hash to the key")
	}
}

func FuzzProver(f *testing.F) {
	body := randomBody(100)
	f.Add(uint32(100), Pieces(body)[0])
	f.Fuzz(func(t *testing.T, size uint32, piece []byte) {
		block, err := NewProver(KeyOf(body), int64(size%MaxSize)).Prove(piece)
		if err == nil && !bytes.Equal(block.Bytes, body) {
			t.Error("other bytes passed")
		}
	})
}
