package call

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"driftwood/internal/lab/record"
)

const (
	maintenanceMetric = "driftwood_maintenance_bytes_total"
	repairedMetric    = "driftwood_repaired_copies_total"
	crossedMetric     = "driftwood_crossed_bytes_total"
)

// Maintenance reads the node's meters, which count from the start of its process. N is its bytes of upkeep,
// IDs[0] the copies that repair has brought it, and IDs[1] the bytes that came from other campuses.
func (c *Client) Maintenance(ctx context.Context) Answer {
	page, a := c.page(ctx, "/metrics")
	if a.Outcome != record.OK {
		return a
	}
	totals := map[string]float64{}
	for series, value := range parseMetrics(page) {
		name, _, _ := strings.Cut(series, "{")
		totals[name] += value
	}
	upkeep, found := totals[maintenanceMetric]
	if !found || math.IsNaN(upkeep) {
		return malformed("no readable %s", maintenanceMetric)
	}
	return Answer{N: int64(upkeep), IDs: [3]record.ID{record.ID(totals[repairedMetric]), record.ID(totals[crossedMetric])}}
}

// Counters reads the node's series, without those that are zero and the buckets of histograms.
func (c *Client) Counters(ctx context.Context) (map[string]float64, error) {
	page, a := c.page(ctx, "/metrics")
	counters := map[string]float64{}
	for series, value := range parseMetrics(page) {
		if value > 0 && !math.IsInf(value, 0) && !strings.Contains(series, "_bucket{") {
			counters[strings.TrimPrefix(series, "driftwood_")] = value
		}
	}
	return counters, a.failure()
}

// Profile returns where the node spends its processor time from now on, for `go tool pprof`.
func (c *Client) Profile(ctx context.Context, length time.Duration) ([]byte, error) {
	profile, a := c.page(ctx, fmt.Sprintf("/v1/profile/cpu?seconds=%.0f", math.Ceil(length.Seconds())))
	return profile, a.failure()
}

func (a Answer) failure() error {
	if a.Outcome == record.OK {
		return nil
	}
	return errors.New(a.Text)
}

func (c *Client) page(ctx context.Context, path string) (page []byte, a Answer) {
	a = c.do(ctx, http.MethodGet, path, nil, func(r *http.Response) Answer {
		var err error
		page, err = io.ReadAll(r.Body)
		if err != nil {
			return silence(err)
		}
		return Answer{}
	})
	return page, a
}

// parseMetrics reads Prometheus's text format. A series keeps its labels, and a value that is no number becomes NaN.
func parseMetrics(page []byte) map[string]float64 {
	values := map[string]float64{}
	for line := range strings.Lines(string(page)) {
		end := max(strings.LastIndexByte(line, '}')+1, strings.IndexByte(line, ' '))
		if end <= 0 || line[0] == '#' {
			continue
		}
		number, _, _ := strings.Cut(strings.TrimSpace(line[end:]), " ")
		value, err := strconv.ParseFloat(number, 64)
		if err != nil {
			value = math.NaN()
		}
		values[line[:end]] += value
	}
	return values
}
