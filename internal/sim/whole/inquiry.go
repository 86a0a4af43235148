package whole

import (
	"encoding/binary"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/mux"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/wire"
)

// An inquiry is one get as the wire shows it: the calls that asked about the blob meanwhile, and who replied to them.
type inquiry struct {
	asker     *Process
	blob      *Blob
	began     time.Duration
	calls     []uint32
	answerers []*Machine
	orders    []*order // that the asker had when it began
}

func (p *Process) inquire(b *Blob) *inquiry {
	get := &inquiry{asker: p, blob: b, began: p.m.w.now, orders: p.m.orders()}
	p.inquiries = append(p.inquiries, get)
	return get
}

func (get *inquiry) end() {
	get.asker.inquiries = slices.DeleteFunc(get.asker.inquiries, func(other *inquiry) bool { return other == get })
}

// noteQuestion is shown each frame that storage sends.
func (p *Process) noteQuestion(frame []byte) {
	if !isQuestion(frame[0]) || len(p.inquiries) == 0 {
		return
	}
	var key blob.Key
	copy(key[:], keyIn(frame))
	for _, get := range p.inquiries {
		if key == get.blob.Key || p.m.w.byAlias[key] == get.blob {
			get.calls = append(get.calls, callNumber(frame))
		}
	}
}

// overhear notes whom the node has heard from, and who has answered what.
func (p *Process) overhear(layer mux.LayerID, from peer.Identity, message []byte) {
	w := p.m.w
	sender := w.byAddr[asIPv4(from.Addr)]
	if layer != mux.Storage || sender == nil || sender.lastProcess == nil {
		return
	}
	if p.noteAnswer(sender, message); !w.keepsPast() {
		return
	}
	p.heardAt[sender] = w.now
	if message[0] == replyFrame|byte(rpc.Write) {
		p.confirmedAt[sender] = w.now
	}
}

// noteAnswer is shown each frame that storage receives.
func (p *Process) noteAnswer(from *Machine, frame []byte) {
	if len(frame) < frameHeader || !isQuestion(frame[0]^replyFrame) {
		return
	}
	for _, get := range p.inquiries {
		if slices.Contains(get.calls, callNumber(frame)) {
			get.answerers = append(get.answerers, from)
		}
	}
}

// replyFrame is in a reply's first byte, beside the kind. See rpc/frame.go.
const replyFrame = 1 << 6

func isQuestion(head byte) bool {
	return rpc.Kind(head) == rpc.Ask || rpc.Kind(head) == rpc.Borrow || rpc.Kind(head) == rpc.Read
}

func callNumber(frame []byte) uint32 { return binary.BigEndian.Uint32(frame[1:]) }

// keyIn returns the bytes of a question from its key on.
func keyIn(frame []byte) []byte {
	r := wire.NewReader(frame[frameHeader:])
	r.Uvarint() // the sender's process
	return frame[len(frame)-len(r.Rest()):]
}
