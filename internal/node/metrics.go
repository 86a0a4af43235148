package node

import (
	"bytes"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"driftwood/internal/gateway/api"
	"driftwood/internal/mux"
	"driftwood/internal/peer"
)

// counts are the shell's own. The layers keep theirs.
type counts struct {
	localGets, networkGets        atomic.Int64
	acknowledgedPuts, refusedPuts atomic.Int64
	origins                       origins
	putsUnderWay                  atomic.Int64
	stepNanos                     [len(stepNames)]atomic.Int64
}

func (c *counts) addSteps(steps []api.Step) {
	for i, step := range steps {
		c.stepNanos[i].Add(int64(step.Took))
	}
}

// WriteMetrics implements api.Node.
func (n *Node) WriteMetrics(w io.Writer) {
	var page metricsPage // a slow scraper must not hold the layers up
	n.loop.enter(func(now peer.Time) {
		n.ringMetrics(&page, now)
		n.trafficMetrics(&page)
		n.storageMetrics(&page)
	})
	n.diskMetrics(&page)
	n.requestMetrics(&page)
	_, _ = page.WriteTo(w)
}

func (n *Node) ringMetrics(p *metricsPage, now peer.Time) {
	ring := n.core.Overlay.Status()
	p.metric("ready", "Whether the node can route lookups.").flag(ring.Ready)
	p.metric("guest", "Whether other nodes cannot dial this one.").flag(ring.Guest)
	p.metric("keeper", "Whether the node holds durable copies.").flag(ring.Self.Keeper)
	p.metric("stable", "Whether the node has proved to stay up.").flag(ring.Self.Stable)
	p.metric("population", "The node's estimate of the number of members.").value(int64(ring.Population + 0.5))
	p.metric("successors", "Successors in the node's view.").value(int64(len(ring.Successors)))
	p.metric("rounds_total", "Gossip rounds.").value(int64(ring.Round))
	p.metric("credential_expiry_timestamp_seconds", "When the credential ends, or 0 for never.").value(int64(n.core.Link.Credential.Expires))
	p.metric("orders", "Orders of the authority that the node has, one for each key that is taken down. All nodes should agree.").value(int64(n.core.Orders.Subjects()))
	p.metric("trouble", "Troubles that the node's status spells out.")
	for _, t := range n.troubles(now) {
		p.value(1, "code", t.code)
	}
}

func (n *Node) trafficMetrics(p *metricsPage) {
	p.metric("message_bytes_total", "IP bytes of the protocols' messages.")
	for _, layer := range []mux.LayerID{mux.Overlay, mux.Storage, mux.Orders} {
		p.value(int64(n.core.Mux.Meter(layer).Sent), "layer", layer.String(), "direction", "sent")
		p.value(int64(n.core.Mux.Meter(layer).Received), "layer", layer.String(), "direction", "received")
	}
	ring, orders := n.core.Overlay.Status().Traffic, n.core.Mux.Meter(mux.Orders)
	p.metric("maintenance_bytes_total", "IP bytes sent and received, other than for clients' requests and repairs.")
	p.value(int64(ring.Sampling), "part", "sampling")
	p.value(int64(ring.Ring), "part", "ring")
	p.value(int64(ring.Fingers), "part", "fingers")
	p.value(int64(ring.Keepers), "part", "keepers")
	p.value(int64(ring.Roster), "part", "roster")
	p.value(int64(ring.Reach), "part", "reach")
	p.value(int64(ring.UpkeepLookups), "part", "lookups")
	p.value(n.core.Storage.Stats().MaintenanceBytes, "part", "storage")
	p.value(int64(orders.Sent+orders.Received)-n.core.Orders.ClientBytes(), "part", "orders")
	upkeep := n.core.Storage.Stats().Upkeep
	p.metric("storage_upkeep_bytes_total", "The largest parts of storage's maintenance.")
	p.value(upkeep.Holders, "work", "holders")
	p.value(upkeep.Configurations, "work", "configurations")
	p.value(upkeep.Pulls, "work", "pulls")
	p.value(upkeep.Relays, "work", "relays")
	p.value(upkeep.Copies, "work", "copies")

	bodies, link := n.sockets.bulk.Stats(), n.core.Link.Stats()
	p.metric("body_bytes_total", "Bytes of blobs moved between nodes.")
	p.value(bodies.Sent, "direction", "sent")
	p.value(bodies.Received, "direction", "received")
	p.metric("crossed_bytes_total", "IP bytes received from other campuses.").value(bodies.Crossed + n.core.Mux.Crossed)
	p.metric("sessions", "Open sessions with other nodes.").value(int64(link.Sessions))
	p.metric("sessions_resumed", "Sessions that this process took over from the last.").value(int64(link.Resumed))
	p.metric("handshakes_total", "Sessions opened.").value(int64(link.Handshakes))
	p.metric("challenges_total", "Greetings that had to come again with a cookie.").value(int64(link.Challenges))
	p.metric("dropped_datagrams_total", "Datagrams that were not handled.")
	p.value(int64(link.Rejected), "why", "rejected")
	p.value(n.sockets.dropped.Load(), "why", "overload")
}

func (n *Node) storageMetrics(p *metricsPage) {
	s := n.core.Storage.Stats()
	p.metric("stable_scarce", "Whether laptops have to store, for want of stable machines.").flag(n.core.Storage.Role.Drafted())
	p.metric("weight", "How much this keeper attracts new copies, on a log scale; 0 if it is nearly full.").value(int64(n.core.Storage.Role.Current().Weight))
	p.metric("key_records", "Keys that this node vouches for the existence of.").value(int64(n.core.Storage.Index.Len()))
	p.metric("journal_syncs_total", "Syncs of the journal.").value(n.journal.syncs)
	p.metric("journal_sync_seconds_total", "The time that they took. At over a second each, puts are refused.").seconds(n.journal.waited)
	p.metric("blobs_at_risk", "This node's blobs that have under three copies that are live and awake, or are on too few campuses.").value(int64(s.Repair.AtRisk))
	p.metric("blobs_stranded", "This node's blobs that have under three live copies, but three with those that are away.").value(int64(s.Repair.Stranded))
	p.metric("blobs_short", "This node's blobs that are safe, but due for one more copy.").value(int64(s.Repair.Short))
	share := n.core.Storage.Share()
	p.metric("partitions", "Partitions of the ring that this node reports on.").value(int64(share.Partitions))
	p.metric("partitions_refusing_puts", "Those of its partitions that cannot record a put.").value(int64(share.RefusingPuts))
	p.metric("partitions_in_doubt", "Those of its partitions that cannot say not-found.").value(int64(share.InDoubt))
	p.metric("partitions_awaiting_vouch", "Those of its partitions whose puts or 404s wait, after reboots, for `driftwood authority vouch DIR --no-disk-was-restored`.").value(int64(share.AwaitingVouch))
	p.metric("repaired_copies_total", "Copies fetched by repair.").value(s.RepairedCopies)
	p.metric("repaired_bytes_total", "Bytes fetched by repair.").value(s.RepairedBytes)
	p.metric("repair_message_bytes_total", "IP bytes of key records, and of the messages that arrange repairs.").value(s.RepairBytes)
	p.metric("bad_copies_total", "Durable copies that were found corrupt.").value(n.core.Storage.Inventory.Bad)
	p.metric("deleted_copies_total", "Copies deleted to make room, or in a drain.").value(s.Repair.Deleted)
	p.metric("freed_copies_total", "Copies deleted because nobody wanted them any more.").value(0) // see freeing.IsOff
	p.metric("configurations_opened_total", "Configurations that this node has opened.").value(s.Reconfig.Opened)
	p.metric("configurations_refounded_total", "Those that it has started afresh, after a write-off.").value(s.Reconfig.Refounded)
}

func (n *Node) diskMetrics(p *metricsPage) {
	stored, storeBytes := n.folder.store.Usage()
	cached, cacheBytes := n.folder.cache.Usage()
	_, storeLimit := n.shelf.Space()
	spoolInMemory, spoolOnDisk := n.folder.spool.InUse()
	p.metric("copies", "Blobs on this node's disk.")
	p.value(int64(stored), "in", "store")
	p.value(int64(cached), "in", "cache")
	p.metric("disk_bytes", "Disk in use.")
	p.value(storeBytes, "in", "store")
	p.value(cacheBytes, "in", "cache")
	p.value(spoolOnDisk, "in", "spool")
	p.value(n.journal.Size(), "in", "journal")
	p.metric("disk_limit_bytes", "Disk that may be used.")
	p.value(storeLimit, "in", "store")
	p.value(n.folder.cache.Limit(), "in", "cache")
	p.metric("spool_memory_bytes", "Memory that holds bodies in transit.").value(spoolInMemory)
}

func (n *Node) requestMetrics(p *metricsPage) {
	c := &n.counts
	p.metric("gets_total", "Gets that found their blob.")
	p.value(c.localGets.Load(), "from", "local")
	p.value(c.networkGets.Load(), "from", "network")
	read := c.origins.snapshot()
	p.metric("read_bytes_total", "Bytes of gets, by where they came from. What a home brought in for this node counts as from elsewhere.")
	p.value(read.Machine, "from", "machine")
	p.value(read.Campus, "from", "campus")
	p.value(read.Elsewhere, "from", "elsewhere")
	p.metric("get_step_seconds_total", "Where the time of gets from the network went.")
	for i, step := range stepNames {
		p.seconds(time.Duration(c.stepNanos[i].Load()), "step", step)
	}
	p.metric("puts_total", "Puts that were passed to the network.")
	p.value(c.acknowledgedPuts.Load(), "outcome", "acknowledged")
	p.value(c.refusedPuts.Load(), "outcome", "refused")
}

// metricsPage writes Prometheus's text format from numbers that are kept elsewhere.
type metricsPage struct {
	bytes.Buffer
	name string
}

// metric begins one. Its name says its type, as Prometheus's conventions have it.
func (p *metricsPage) metric(name, help string) *metricsPage {
	kind := "gauge"
	if strings.HasSuffix(name, "_total") {
		kind = "counter"
	}
	p.name = "driftwood_" + name
	fmt.Fprintf(p, "# HELP %s %s\n# TYPE %[1]s %[3]s\n", p.name, help, kind)
	return p
}

func (p *metricsPage) value(v int64, labels ...string) { p.sample(strconv.FormatInt(v, 10), labels...) }

func (p *metricsPage) seconds(d time.Duration, labels ...string) {
	p.sample(strconv.FormatFloat(d.Seconds(), 'f', -1, 64), labels...)
}

func (p *metricsPage) flag(set bool) {
	if set {
		p.value(1)
	} else {
		p.value(0)
	}
}

// sample takes labels as names and values in turn.
func (p *metricsPage) sample(value string, labels ...string) {
	var pairs []string
	for i := 0; i < len(labels); i += 2 {
		pairs = append(pairs, fmt.Sprintf("%s=%q", labels[i], labels[i+1]))
	}
	if pairs == nil {
		fmt.Fprintln(p, p.name, value)
	} else {
		fmt.Fprintf(p, "%s{%s} %s\n", p.name, strings.Join(pairs, ","), value)
	}
}
