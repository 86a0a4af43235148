package node

import (
	"context"
	"io"
	"math"
	"slices"
	"strconv"

	"driftwood/client"
	"driftwood/internal/core"
	"driftwood/internal/due"
	"driftwood/internal/peer"
	"driftwood/internal/storage/health"
	"driftwood/internal/verdict"
)

// describeMachine runs inside loop.enter.
func (n *Node) describeMachine(now peer.Time) health.Machine {
	m := health.Machine{Version: n.config.Version, Campuses: n.campuses}
	for _, t := range n.troubles(now) {
		if t.code != "vanished" || n.folder.store.Stranded() > 0 { // the audit knows sooner than this node whether those blobs are safe
			m.Troubles = append(m.Troubles, t.code)
		}
	}
	return m
}

// Health implements api.Fleet.
func (n *Node) Health(ctx context.Context) (client.Health, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, due.Step(ctx), core.ErrTooSlow)
	defer cancel()
	return await(ctx, n, func(now peer.Time, answer func(client.Health, error)) {
		n.core.Storage.Health.Fleet(now, func(now peer.Time, sum health.Sum) { answer(n.judge(now, sum), nil) })
	})
}

func (n *Node) judge(now peer.Time, sum health.Sum) client.Health {
	advice := "check this machine's network, and run `driftwood doctor`"
	why, shunned := n.shunned(now)
	if shunned {
		advice = why.advice
	}
	alone := verdict.Alone(advice)
	if len(sum.Campuses) == 0 {
		return alone
	}
	h := verdict.On(sum, n.campuses)
	if shunned || n.isLost(now) { // a keeper still has its own figures
		h.Verdict, h.Findings = alone.Verdict, slices.Concat(alone.Findings, h.Findings)
	}
	for _, campus := range h.Campuses {
		h.Population += int(campus.Keepers)
	}
	h.Population = max(h.Population, int(math.Round(n.core.Overlay.Population()))) // which is an estimate
	return h
}

// WriteFleetMetrics implements api.Fleet.
func (n *Node) WriteFleetMetrics(w io.Writer, h client.Health) {
	var p metricsPage
	ratio := func(value float64, labels ...string) { p.sample(strconv.FormatFloat(value, 'f', -1, 64), labels...) }
	p.metric("fleet_ok", "Whether `driftwood health` finds nothing wrong.").flag(h.Verdict == client.Well)
	p.metric("fleet_finding", "What `driftwood health` finds wrong.")
	for _, f := range h.Findings {
		p.value(1, "code", f.Code, "verdict", string(f.Verdict))
	}
	p.metric("fleet_age_seconds", "The age of the oldest of these figures.")
	ratio(h.AgeSeconds)
	p.metric("fleet_missed_ratio", "The share of keys that these figures leave out.")
	ratio(h.Missed)
	p.metric("fleet_blobs", "Blobs, by their copies on running machines.")
	p.value(h.Blobs.Lost, "copies", "0")
	p.value(h.Blobs.OneCopy, "copies", "1")
	p.value(h.Blobs.TwoCopies, "copies", "2")
	p.value(h.Blobs.ThreeOrMore, "copies", "3+")
	p.value(h.Blobs.Unsure, "copies", "unsure")
	p.metric("fleet_waiting_ratio", "The share of keys for which something waits.")
	ratio(h.Waiting.Puts, "what", "puts")
	ratio(h.Waiting.NotFound, "what", "not-found")
	ratio(h.Waiting.Vouch, "what", "vouch")

	p.metric("fleet_machines", "Keepers that are up, and lab machines that are not.")
	for _, c := range h.Campuses {
		p.value(c.Keepers, "campus", c.Name, "state", "up")
		p.value(c.Down, "campus", c.Name, "state", "down")
		p.value(c.Closed, "campus", c.Name, "state", "closed")
	}
	p.metric("fleet_store_bytes", "The stores of the keepers that are up.")
	for _, c := range h.Campuses {
		p.value(c.UsedBytes, "campus", c.Name, "state", "used")
		p.value(max(0, c.LimitBytes-c.UsedBytes), "campus", c.Name, "state", "free")
	}
	p.metric("fleet_versions", "Keepers, by the version of their program.")
	for _, c := range h.Campuses {
		for version, keepers := range c.Versions {
			p.value(keepers, "campus", c.Name, "version", version)
		}
	}
	_, _ = p.WriteTo(w)
}
