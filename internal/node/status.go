package node

import (
	"fmt"
	"math"
	"path/filepath"
	"time"

	"driftwood/client"
	"driftwood/internal/disk/store"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/link"
	"driftwood/internal/mux"
	"driftwood/internal/peer"
	"driftwood/internal/storage/env"
)

const (
	// joinPatience is how long joining may take before it counts as a trouble.
	joinPatience = 10 * time.Second
	// lostAfter is fifteen rounds of gossip without a word.
	lostAfter = 30 * time.Second
	// shunnedAfter is two rounds, in which a node that the others refuse has yet to miss them.
	shunnedAfter = 4 * time.Second
	// clockSlack is well over the few seconds beyond which each first contact costs an extra round trip.
	clockSlack = 10 * time.Second
)

// Ready implements api.Node.
func (n *Node) Ready() (ready bool) {
	n.loop.enter(func(peer.Time) { ready = n.core.Overlay.Ready() })
	return ready
}

// Status implements api.Node.
func (n *Node) Status() (status client.Status) {
	n.loop.enter(func(now peer.Time) {
		ring, storage := n.core.Overlay.Status(), n.core.Storage.Stats()
		status = client.Status{
			Peer: n.describe(ring.Self), Guest: ring.Guest, Ready: ring.Ready, Voting: n.core.Storage.Voting(), Resting: n.resting, Draining: n.drains,
			CatchingUp: n.isCatchingUp(now),
			Drained:    n.drains && n.core.Storage.Drained(),
			Round:      ring.Round, RoundMS: ring.RoundLength.Milliseconds(),
			Successors:      n.describeAll(ring.Successors),
			Predecessors:    n.describeAll(ring.Predecessors),
			Fingers:         n.describeAll(ring.Fingers),
			Population:      int(math.Round(ring.Population)),
			Login:           n.describeLogin(now),
			Night:           n.describeNight(),
			Margin:          n.core.Storage.Margin(),
			Missing:         idStrings(n.core.Storage.Missing()),
			Start:           n.core.Storage.Index.Start.String(),
			StandingVouches: n.core.Storage.StandingVouches(),
			Repaired:        client.Usage{Blobs: storage.RepairedCopies, Bytes: storage.RepairedBytes},
		}
		for _, t := range n.troubles(now) {
			status.Warnings, status.Troubles = append(status.Warnings, t.advice), append(status.Troubles, t.code)
		}
	})
	status.Drained = status.Drained && n.folder.isBare()
	status.LastWriteOff = n.LastWriteOff()
	n.loop.enter(func(peer.Time) { status.WriteOffs = n.core.Storage.Blobs.WriteOffs })
	copies, bytes := n.folder.store.Usage()
	status.Store = client.Usage{Blobs: int64(copies), Bytes: bytes, Limit: n.config.StoreSize}
	copies, bytes = n.folder.cache.Usage()
	status.Cache = client.Usage{Blobs: int64(copies), Bytes: bytes, Limit: n.folder.cache.Limit()}
	status.Read = n.counts.origins.snapshot()
	return status
}

func (n *Node) describe(info peer.Info) client.Peer {
	return client.Peer{ID: info.ID.String(), Addr: info.Addr.String(), Campus: n.campuses[info.Campus], Keeper: info.Keeper, Stable: info.Stable}
}

func (n *Node) describeAll(infos []peer.Info) (peers []client.Peer) {
	for _, info := range infos {
		peers = append(peers, n.describe(info))
	}
	return peers
}

// campusNames spells out the abbreviations of gossip. The names come from certificates, so there are
// no more of them than the authority has issued.
type campusNames map[peer.Campus]string

// overhearing is a layer whose messages also teach the names of campuses, and show that this node is in touch.
type overhearing struct {
	peer.Layer
	names campusNames
	heard *peer.Time
}

func (n *Node) overhear(id mux.LayerID, layer peer.Layer) peer.Layer {
	if id == mux.Overlay || id == mux.Lookups {
		return overhearing{layer, n.campuses, &n.heard}
	}
	return layer
}

func (o overhearing) Receive(now peer.Time, from peer.Identity, message []byte) {
	o.names[from.Campus], *o.heard = from.CampusName, now
	o.Layer.Receive(now, from, message)
}

// A trouble is something that a person should know of. It goes to the status, the log and the metrics.
type trouble struct {
	code   string
	advice string // what is wrong, and what to do
}

func (n *Node) isLost(now peer.Time) bool {
	return !n.core.Overlay.Ready() || n.heard > 0 && now-n.heard > lostAfter
}

// isCatchingUp reports whether clients wait for the general orders, the founding among them.
func (n *Node) isCatchingUp(now peer.Time) bool {
	return !n.core.Orders.Briefed(now) && !n.core.Orders.Offline(now)
}

// shunned says why other nodes do not listen to this one, if that is so.
func (n *Node) shunned(now peer.Time) (trouble, bool) {
	if n.core.Revoked {
		return trouble{"revoked", "the authority has revoked this node: ask the network's operator for a new credential"}, true
	}
	if why, _ := n.loginTrouble(now); why.code == "lapsed" {
		return why, true
	}
	refusal := n.refusal(now)
	return trouble{"refused", fmt.Sprint("other nodes refuse this one: ", refusal)}, refusal != 0
}

// refusal is what the orders say of this node's certificate, or else what others do, once they have cut it off. It is zero for a member in good standing.
func (n *Node) refusal(now peer.Time) link.Refusal {
	if ruling := n.core.Link.RulingOn(n.core.Link.Credential.Certificate); ruling != 0 {
		return ruling
	}
	stats := n.core.Link.Stats()
	// Those that are revoked together still hear each other. Any other refusal may be a stranger's, at a dead keeper's address.
	isOutcast := stats.Refusal == link.Revoked && len(n.core.Storage.LostTouch()) > len(n.core.Overlay.Keepers().List)
	isCutOff := func() bool { return n.isLost(now) || now-n.heard > shunnedAfter || isOutcast || n.isAloneOnRing() }
	if stats.Refusals > 0 && isCutOff() {
		return stats.Refusal
	}
	return 0
}

// isAloneOnRing can hold though gossip still comes, since a hello carries some before its sender learns who has answered.
func (n *Node) isAloneOnRing() bool {
	return !n.core.Overlay.Guest() && len(n.core.Overlay.Status().Successors) == 0
}

// clockAdvice is empty if nothing speaks against this machine's clock.
func clockAdvice(stats link.Stats, isLost bool) string {
	const remedy = "set the date, and turn on network time"
	switch {
	case stats.WelcomedExpired:
		return "this machine's clock is ahead, for the others still take a credential that has ended by it: " + remedy
	case stats.WelcomerExpired && isLost:
		return "members answer, but by this machine's clock their credentials have ended: " + remedy + "; if it is right, tell the network's operator"
	case stats.ClockAhead.Abs() > clockSlack:
		return fmt.Sprintf("this machine's clock is %v off the others', which slows gets down: turn on network time", stats.ClockAhead.Abs())
	}
	return ""
}

// troubles runs inside loop.enter.
func (n *Node) troubles(now peer.Time) (found []trouble) {
	add := func(code, format string, args ...any) {
		found = append(found, trouble{code, fmt.Sprintf(format, args...)})
	}
	why, isShunned := n.shunned(now) // it is then no judge of the network, which seems to it to be gone
	if isShunned {
		found = append(found, why)
	} else if n.isLost(now) && now-n.started > joinPatience && !n.core.Link.Stats().WelcomerExpired {
		add("alone", "%s", n.aloneAdvice())
	} else if !n.core.Founded && now-n.started > joinPatience && !n.isCatchingUp(now) {
		add("unfounded", "no node in reach knows that this network was founded, so nothing can be put: if it is new, stop one lab machine's node, "+
			"move its data folder aside, run `driftwood authority found DIR --data FOLDER` and start it; if not, give this node a --join")
	}
	if advice := clockAdvice(n.core.Link.Stats(), n.isLost(now)); advice != "" {
		add("clock", "%s", advice)
	}
	stats := n.core.Storage.Stats()
	if stats.Repair.AtRisk > 0 {
		add("at-risk", "%d of this node's blobs have too few live copies: repair is at work, and needs machines with room", stats.Repair.AtRisk)
	}
	if stats.Repair.Stranded > 0 {
		add("away", "%d of this node's blobs have too few copies in reach, while the other labs are cut off or starting: `driftwood health` says more", stats.Repair.Stranded)
	}
	inDoubt, awaitsVouch := n.core.Storage.Troubles()
	if !isShunned && inDoubt && len(n.core.Storage.LostTouch()) > 0 && now-n.started > joinPatience {
		add("doubt", "so many machines are missing that absent keys get 503, and puts may too: bring them back, or %s", env.WriteOffAdvice)
	}
	if !isShunned && awaitsVouch {
		add("vouch", "so many keepers have rebooted at once that absent keys get 503, and puts may too: %s", env.VouchAdvice)
	}
	if err := n.run.failure(); err != nil && n.core.Overlay.Self().Keeper {
		add("run-folder", "this node cannot use its run folder, so its next start will count as a reboot: put that right, or choose another with --run-dir (%v)", err)
	}
	const unmounted = "the disk of %s is not mounted, so this node takes no copies: mount it; if it is gone for good, mount another, or delete %s and restart the node"
	if err := n.folder.lost(); err == vfs.ErrUnmounted {
		add("disk", unmounted, "the data folder", n.folder.mountsFile)
	} else if n.folder.store.IsUnmounted() && !n.shelf.Writable() {
		add("disk", unmounted, "the store", filepath.Join(n.config.DataDir, store.MountsFile))
	} else if n.shutOut.Load() {
		add("disk", "this node cannot open the disk that was mounted over its data folder, and only this process can read the copies beneath: do not stop it, "+
			"but give %s to its account with `chown`, or see its log for another cause", n.config.DataDir)
	} else if err != nil {
		add("disk", "this node has lost its data folder, and takes no puts until it has opened it again: check that its volume is mounted (%v)", err)
	} else if n.folder.fs.Hangs() {
		add("disk", "the disk hangs, so this node takes no copies: check the volume of the data folder")
	} else if n.journal.failure != nil {
		add("disk", "the disk fails, so this node takes no puts: %v", n.journal.failure)
	} else if !n.shelf.Writable() {
		add("disk", "the store refuses new files, so this node takes no copies: check the volume of the data folder for inodes, rights and errors")
	}
	if n.folder.store.IsDenied() {
		add("denied", "this node may not read some files of its store, which may be last copies: give %s to its account with `chown -R`", n.config.DataDir)
	}
	if files := n.folder.store.Unreadable(); files > 0 && n.core.Storage.Role.Draining {
		add("unreadable", "the drain waits for %d files of the store that cannot be read, and may be last copies: "+
			"mend the disk, or delete those that the log names once `driftwood where` finds each on three other machines", files)
	}
	if n.shelf.IsListing() {
		add("listing", "this node has just started, and goes by its journal until it has listed its store, which takes a spinning disk some minutes: wait")
	} else if files := n.folder.store.Stranded(); files > 0 {
		add("vanished", "%d copies have yet to come from the former data folder, which only this process may be able to read: do not kill it, and see that the store has room and takes writes", files)
	} else if n.folder.covers.Load() {
		add("vanished", "a new disk covers the former data folder, whose copies this account can neither read nor take down: stop the node, unmount the disk, "+
			"start the node, and mount the disk again while it runs; if nothing lies beneath, delete %s", filepath.Join(n.config.DataDir, coversFile))
	} else if files := n.folder.store.Unaccounted(); files > 0 {
		add("vanished", "%d copies have gone from the store, and a drain waits until three other machines are found to have each: if `driftwood health` misses blobs, "+
			"mount this machine's disk or put the files back and give them to the node's account (after `mount --bind PARENT DIR`, an empty DIR shows what lies beneath the mount points in PARENT); "+
			"if they are gone for good, the machine can go", files)
	} else if n.folder.isHidden() && n.core.Storage.Role.Draining {
		add("vanished", "the drain waits for a disk that is not mounted, and may have last copies: mount it, or see `driftwood status` if it is gone for good")
	}
	if used, limit := n.shelf.Space(); n.core.Overlay.Self().Keeper && used >= limit-limit/20 {
		add("full", "the store is nearly full, so copies go to other nodes: free some disk, or raise --store-size")
	}
	if n.core.Storage.Index.IsNearlyFull() {
		add("records", "this node has nearly as many key records as it has room for, and will then take over no keys from other keepers, so that absent keys get 503: "+
			"add lab machines, or give this one more memory, up to 8 GB")
	}
	if why, exists := n.loginTrouble(now); why.code == "login" {
		found = append(found, why)
	} else if expires := n.core.Link.Credential.Expires; !exists && n.isOverdue(expires) && now-n.started > joinPatience {
		add("unrenewed", "this node's credential ends at %v, and has not been renewed: keep it, and check that `driftwood authority serve` runs at %s", expires, n.config.Credential.Authority)
	}
	if n.config.AlwaysOn && !n.config.Credential.MayStore {
		add("rights", "this always-on node may not store, so it keeps no copies: ask the network's operator for a credential that may (`authority invite --store`)")
	}
	if clones := n.core.Overlay.Clones(); n.core.Overlay.SetAside() {
		add("cloned", "this node's credential is in use on another machine, so this one takes no copies: give it a credential of its own and a new data folder, "+
			"and keep the old folder unless `driftwood health` then says that all is well")
	} else if len(clones) > 0 {
		add("cloned", "this node's credential is also in use at %v (%d in all): leave this machine as it is, since it keeps the copies, and give the others credentials of their own",
			clones[:min(len(clones), 3)], len(clones))
	}
	if n.core.Storage.Role.Narrow() {
		add("mtu", "this machine's link or its campus's uplink drops large packets, so other campuses can fetch no blob from it, and its copies do not count: give both an MTU of 1,280 or more")
	} else if n.core.Storage.Role.UplinkIsNarrow() {
		add("mtu", "this campus's uplink drops large packets, so no blob can enter or leave the campus: give the uplink an MTU of 1,280 or more")
	}
	if n.config.AlwaysOn && n.core.Overlay.Guest() && !n.core.Overlay.SetAside() {
		add("unreachable", "others cannot dial this always-on node, so it keeps no copies: open its port in the firewall, or set --advertise")
	}
	return found
}
