package api

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"driftwood/client"
	"github.com/VictoriaMetrics/metrics"
)

// keptWaits is enough gets to show a slowest 1%, and to fill the web page's chart.
const keptWaits = 256

// waitBuckets has a bound at 2 s, so that the promised share of gets in time can be read off exactly.
var waitBuckets = []float64{0.005, 0.02, 0.05, 0.1, 0.25, 0.5, 1, 2, 5, 10}

// Wait is how long one get took until its first byte could leave.
type Wait struct {
	At     time.Time `json:"at"`
	MS     float64   `json:"ms"`
	Hops   int       `json:"hops"`
	Status int       `json:"status"` // of HTTP
}

// waits measures gets as this node's clients feel them.
type waits struct {
	metrics *metrics.Set

	mu     sync.Mutex
	latest []Wait // oldest first
}

func newWaits() *waits { return &waits{metrics: metrics.NewSet()} }

func (w *waits) add(start time.Time, took time.Duration, hops int, err error) {
	status := http.StatusOK
	if err != nil {
		status = client.StatusOf(err)
	}
	name := fmt.Sprintf(`driftwood_api_get_seconds{status="%d"}`, status)
	w.metrics.GetOrCreatePrometheusHistogramExt(name, waitBuckets).Update(took.Seconds())

	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.latest) == keptWaits {
		w.latest = w.latest[1:]
	}
	w.latest = append(w.latest, Wait{At: start, MS: milliseconds(took), Hops: hops, Status: status})
}

func (w *waits) recent() []Wait {
	w.mu.Lock()
	defer w.mu.Unlock()
	return append([]Wait{}, w.latest...)
}

func (w *waits) writeMetrics(out io.Writer) {
	fmt.Fprint(out, "# HELP driftwood_api_get_seconds How long gets took until their first byte could leave.\n",
		"# TYPE driftwood_api_get_seconds histogram\n")
	w.metrics.WritePrometheus(out)
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
