package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"

	"driftwood/internal/sim/plot"
	"driftwood/internal/sim/scenario"
)

type plotCommand struct {
	Against string `arg:"" enum:"size,churn" help:"What varies between the runs: size or churn."`
	Records string `arg:"" type:"existingfile" help:"A file that --record wrote. Where runs share a point, the worst is drawn."`
}

func (c *plotCommand) Run() error {
	reports, err := readReports(c.Records)
	if err != nil {
		return err
	}
	panels := sizePanels(reports)
	if c.Against == "churn" {
		panels = churnPanels(reports)
	}
	_, err = fmt.Print(plot.SVG(panels...))
	return err
}

func readReports(path string) (reports []scenario.Report, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); decoder.More(); {
		var report scenario.Report
		if err := decoder.Decode(&report); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		reports = append(reports, report)
	}
	return reports, nil
}

// worst collects the highest y for each x.
type worst map[float64]float64

func (w worst) add(x, y float64) { w[x] = max(w[x], y) }

func (w worst) series(name string) plot.Series {
	s := plot.Series{Name: name}
	for _, x := range slices.Sorted(maps.Keys(w)) {
		s.Points = append(s.Points, plot.Point{X: x, Y: w[x]})
	}
	return s
}

// churnLines returns a maker of lines through the reports of the churn scenario.
func churnLines(reports []scenario.Report, x func(scenario.Report) float64) func(string, func(*scenario.Churn) float64) plot.Series {
	return func(name string, y func(*scenario.Churn) float64) plot.Series {
		points := worst{}
		for _, r := range reports {
			if r.Churn != nil && x(r) > 0 {
				points.add(x(r), y(r.Churn))
			}
		}
		return points.series(name)
	}
}

func trafficPanel(reports []scenario.Report, xLabel string, x func(scenario.Report) float64) plot.Panel {
	busiest := worst{}
	for _, r := range reports {
		if y := max(r.Minutes.Keeper, r.Minutes.Other); r.Churn != nil && x(r) > 0 && y > 0 {
			busiest.add(x(r), y)
		}
	}
	mean := churnLines(reports, x)("mean node", func(c *scenario.Churn) float64 { return c.Traffic.Mean })
	return plot.Panel{Title: "Maintenance under churn, B/s", XLabel: xLabel, Series: []plot.Series{mean, busiest.series("busiest minute")}}
}

func sizePanels(reports []scenario.Report) []plot.Panel {
	const xLabel = "nodes (simulated)"
	size := func(r scenario.Report) float64 { return float64(r.StartedWith) }
	line := churnLines(reports, size)
	rounds := plot.Panel{Title: "Rounds until every successor is right", XLabel: xLabel}
	for _, s := range scenario.All {
		points := worst{}
		for _, r := range reports {
			if r.Scenario == s.Name && r.RingRounds == scenario.Never {
				points.add(size(r), scenario.PromisedRounds)
			} else if r.Scenario == s.Name {
				points.add(size(r), r.RingRounds)
			}
		}
		rounds.Series = append(rounds.Series, points.series(s.Name))
	}
	hops := line("mean", func(c *scenario.Churn) float64 { return c.Lookups.MeanHops })
	return []plot.Panel{{Title: "Hops of a lookup", XLabel: xLabel, Series: []plot.Series{hops}}, trafficPanel(reports, xLabel, size), rounds}
}

func churnPanels(reports []scenario.Report) []plot.Panel {
	const xLabel = "percent of the nodes leaving each minute (simulated)"
	rate := func(r scenario.Report) float64 { return r.Churn.PercentPerMinute }
	line := churnLines(reports, rate)
	return []plot.Panel{
		{Title: "Lookups wrong or failed, percent", XLabel: xLabel, Series: []plot.Series{
			line("", func(c *scenario.Churn) float64 { return 100 - c.Lookups.RightPercent }),
		}},
		{Title: "Time of a lookup, ms", XLabel: xLabel, Series: []plot.Series{
			line("median", func(c *scenario.Churn) float64 { return c.Lookups.P50 }),
			line("slowest 1%", func(c *scenario.Churn) float64 { return c.Lookups.P99 }),
		}},
		trafficPanel(reports, xLabel, rate),
	}
}
