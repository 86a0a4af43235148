package operator

import (
	"reflect"
	"testing"

	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
	"driftwood/internal/wire"
)

func readOffer(body []byte) (m offer, ok bool) {
	if m.Report, ok = report.Read(rpc.Raw(body), peer.Identity{}, func(partition.ID) *quorum.Known { return new(quorum.Known) }, nil); ok {
		m.lots, ok = readLots(body, m.Report)
	}
	return m, ok
}

func offerWith(prints int) (m offer, body wire.Writer) {
	m.Report = report.Report{Span: partition.Span{First: 8, Last: 99}, Keys: keyset.Digest{Count: 300}}.OfKeysAlone()
	m.lots = []lot{{Span: partition.Span{First: 8, Last: 15}, keys: keyset.Digest{Count: 200}}, {Span: partition.Span{First: 16, Last: 99}, keys: keyset.Digest{Count: 100}}}
	for i := range uint64(prints) {
		m.lots[1].prints = append(m.lots[1].prints, i*i<<30)
	}
	m.Write(&body)
	return m, body
}

// A keeper that knows nothing of lots reads only the report, and then pulls.
func TestAnOfferOfAnyLengthIsAReportToo(t *testing.T) {
	for prints := range 150 {
		sent, body := offerWith(prints)
		if read, ok := readOffer(body); !ok || read.Keys != sent.Keys || !reflect.DeepEqual(read.lots, sent.lots) {
			t.Fatalf("with %d prints it reads as %v, %v", prints, read.lots, ok)
		}
	}
}

func FuzzOffer(f *testing.F) {
	_, body := offerWith(5)
	f.Add([]byte(body))
	f.Fuzz(func(t *testing.T, body []byte) {
		m, _ := readOffer(body)
		for _, l := range m.lots {
			if !m.Span.Contains(l.First) || !m.Span.Contains(l.Last) || len(l.prints) > keyset.MaxPrints {
				t.Errorf("%v is no lot of %v", l, m.Span)
			}
		}
	})
}
