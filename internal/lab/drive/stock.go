package drive

import (
	"encoding/hex"

	"driftwood/internal/lab/record"
	"driftwood/internal/lab/scenario"
)

// takeStock lists the durable copies on this host's disks, after each phase that is judged by what was in reach.
// It records each copy once, with the time at which it was written.
func (d *driver) takeStock() {
	blobs := map[string]scenario.Blob{}
	recorded := map[touch]bool{}
	for i, p := range d.Phases {
		_, end := d.Span(i)
		if p.Expect.GetsInReach == 0 || end < d.begun || !d.sleepUntil(end) {
			continue
		}
		for b, due := scenario.Blob(len(blobs)), d.Due(end); b < due; b++ {
			key := d.key(b)
			blobs[hex.EncodeToString(key[:])] = b
		}
		for _, t := range d.fleet.Awake() {
			for key, age := range d.fleet.Copies(t.Node) {
				if b, ours := blobs[key]; ours && !recorded[touch{t.Index, b}] {
					recorded[touch{t.Index, b}] = true
					d.log.Add(record.Entry{Kind: record.Holds, At: d.now() - age(), Node: t.Index, Blob: b})
				}
			}
		}
	}
}
