package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/VictoriaMetrics/metrics"

	"driftwood/client"
	"driftwood/internal/blob"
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

// NewWait describes a get that began at start and has just ended with err.
func NewWait(start time.Time, hops int, err error) Wait {
	wait := Wait{At: start, MS: milliseconds(time.Since(start)), Hops: hops, Status: http.StatusOK}
	if err != nil {
		wait.Status = client.StatusOf(err)
	}
	return wait
}

// Waits keeps the latest waits. Its zero is ready, and safe for concurrent use.
type Waits struct {
	mu     sync.Mutex
	latest []Wait
}

// Add records a wait, and forgets the oldest if there are too many.
func (w *Waits) Add(wait Wait) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.latest) == keptWaits {
		w.latest = w.latest[1:]
	}
	w.latest = append(w.latest, wait)
}

// Recent returns them, oldest first.
func (w *Waits) Recent() []Wait {
	w.mu.Lock()
	defer w.mu.Unlock()
	return append([]Wait{}, w.latest...)
}

// timedNode measures gets as this node's clients feel them, through whichever gateway they come.
type timedNode struct {
	Node
	waits      Waits
	histograms *metrics.Set
}

func (n *timedNode) Get(ctx context.Context, key blob.Key) (Fetched, error) {
	start := time.Now()
	fetched, err := n.Node.Get(ctx, key)
	if ctx.Err() == nil { // a client that hung up says nothing about the network
		wait := NewWait(start, fetched.Hops, err)
		n.waits.Add(wait)
		name := fmt.Sprintf(`driftwood_api_get_seconds{status="%d"}`, wait.Status)
		n.histograms.GetOrCreatePrometheusHistogramExt(name, waitBuckets).Update(wait.MS / 1000)
	}
	fetched.Steps = append(slices.Clip(fetched.Steps), Step{"total", time.Since(start)})
	return fetched, err
}

func (n *timedNode) WriteMetrics(w io.Writer) {
	n.Node.WriteMetrics(w)
	fmt.Fprint(w, "# HELP driftwood_api_get_seconds How long gets took until their first byte could leave.\n",
		"# TYPE driftwood_api_get_seconds histogram\n")
	n.histograms.WritePrometheus(w)
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
