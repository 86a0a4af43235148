package whole

import (
	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

// Stock restarts the keepers with so many new blobs on their disks, bodies and names, where puts would
// have left them. It is for catalogues that would take days to put.
func (w *World) Stock(count int, size int64) (blobs []*Blob) {
	keepers := w.Keepers()
	view := peer.Keepers{Arc: ring.Whole}
	for _, m := range keepers {
		view.List = append(view.List, m.Process.Overlay.Self())
	}
	for range count {
		b := w.NewBlob(size)
		b.Acked, b.naming, blobs = true, naming{named: true, byOwnSlice: true}, append(blobs, b)
	}
	for _, m := range keepers {
		m.Kill()
		m.stock(blobs, placement.StretchesOf(view, m.ID))
		m.Start()
	}
	return blobs
}

func (m *Machine) stock(blobs []*Blob, stretches placement.Stretches) {
	var keys []blob.Key
	for _, b := range blobs {
		if s := stretches.At(placement.SliceOf(b.Key)); s != nil {
			if keys = append(keys, b.Key); placement.Includes(s.Line.Holders(b.Key), m.ID) && m.HasRoomFor(b) {
				m.write(b, b.body)
			}
		}
	}
	replica.WriteNames(keys, func(record []byte) { m.disk.records = append(m.disk.records, record) })
}
