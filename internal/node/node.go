// Package node is the I/O shell of a Driftwood node. The protocols, which package core assembles,
// only take messages and the time; this package joins them to sockets, a disk and a clock, and
// turns their callbacks into the blocking calls of api.Node.
//
// One lock guards all the layers (see loop), and is never held across disk I/O or a transfer.
package node

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/core"
	"driftwood/internal/disk/pinned"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/gateway/site"
	"driftwood/internal/host"
	"driftwood/internal/host/timetable"
	"driftwood/internal/link"
	"driftwood/internal/member"
	"driftwood/internal/member/notary"
	"driftwood/internal/node/shelf"
	"driftwood/internal/overlay"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/transport/bulk"
)

// Config is what a node starts from.
type Config struct {
	Credential member.Credential
	// Version is the program's, for the operator to see.
	Version string
	// DataDir is made if need be.
	DataDir string
	// MountsFile, if set, is a file on another disk, in which the node remembers that it has run, and whether DataDir has a disk of its own.
	// SpareMountsFile, if set, takes its place where it cannot be written.
	MountsFile, SpareMountsFile string
	// RunDir is a folder that a reboot empties, and is made if need be. Without one, every start counts as a reboot.
	RunDir string
	// KernelRoot, if set, is where the kernel tells of snapshots: see snapshot.Open.
	KernelRoot string
	// Listen may have port 0, and an unspecified address. Advertise is optional.
	Listen, Advertise netip.AddrPort
	// Join names members to start from. With none, and none remembered, the node waits to be found.
	Join []netip.AddrPort
	// Sample is tried before Join by a node that remembers nobody, and spares those a crowd.
	Sample []netip.AddrPort
	// AlwaysOn is the operator's hint that this is a lab machine.
	AlwaysOn bool
	// OpenHours, if set, says that this is a lab machine, and when it is on.
	OpenHours timetable.Timetable
	// Private keeps the node from passing on what it has read, and from being named to other readers.
	Private bool
	// Site, if set, is the address of a public site, through which the node reads while it hears no other.
	Site string
	// StoreSize and CacheSize are hard limits, in bytes. CacheSize may be SpareDisk.
	StoreSize, CacheSize int64
	// UploadLimit and DownloadLimit cap the traffic of blobs, in bytes a second. Zero is no cap.
	UploadLimit, DownloadLimit int64
	// MustRest, if set, is asked every few seconds. While it gives a reason, such as "on battery",
	// the node works for its own user and for the ring, but neither stores nor serves for others.
	MustRest func() (why string)

	// RestartsItself has a panic among the protocols close Moved, where it would end the process. It is for a node that nothing else would restart.
	RestartsItself bool

	// Disk, if set, stands in for DataDir.
	Disk vfs.FS
	// Log hears nothing above Info while all is well. Nil discards it.
	Log *slog.Logger
}

// Node is a running member of a network. Its methods may be called from several goroutines.
type Node struct {
	config    Config
	log       *slog.Logger
	folder    *folder
	run       *runFolder
	sockets   *sockets
	shelf     *shelf.Shelf
	journal   *syncer
	orderFile *orderFile
	loop      *loop
	chores    *host.Timer
	site      *site.Client // or nil

	stopping    context.Context
	stop        context.CancelCauseFunc
	workers     sync.WaitGroup
	close       func() error
	refused     chan error
	login       member.Login // belongs to the loop
	counts      counts
	followed    atomic.Pointer[pinned.Folder]
	banFollowed atomic.Pointer[func([]blob.Key)]

	moved       chan struct{}
	askToReopen func()
	reopens     bool         // it is being closed by Reopen
	endedBy     atomic.Value // a snapshot.Sign
	isBroken    atomic.Bool  // by a panic
	watching    atomic.Bool
	watch       folderWatch
	shutOut     atomic.Bool // a folder that it cannot open covers its own

	// The rest is only touched inside loop.enter.
	core     *core.Node
	campuses campusNames

	accounting   accounting
	quotaRefusal quotaRefusal
	bannedStubs  map[blob.Key]bool
	heard        peer.Time // when gossip last came, if ever
	silence      silence
	drains       bool   // at its operator's word
	resting      string // why
	started      peer.Time
}

// Start opens the data folder and the sockets, and begins to join. It does not wait for that: see Ready.
func Start(config Config) (*Node, error) { return start(config, legacy{}) }

func start(config Config, left legacy) (_ *Node, err error) {
	n := &Node{
		config:   config,
		log:      cmp.Or(config.Log, slog.New(slog.DiscardHandler)),
		loop:     new(loop),
		refused:  make(chan error, 1),
		login:    config.Credential.Login(),
		moved:    make(chan struct{}),
		campuses: campusNames{peer.CampusOf(config.Credential.Campus): config.Credential.Campus}, bannedStubs: map[blob.Key]bool{},
	}
	n.askToReopen = sync.OnceFunc(func() { close(n.moved) })
	for _, timer := range []**host.Timer{&n.loop.timer, &n.chores} {
		if *timer, err = host.NewTimer(); err != nil {
			return nil, err
		}
		defer func() {
			if err != nil {
				(*timer).Close()
			}
		}()
	}
	if n.folder, err = openFolder(config); err != nil {
		return nil, fmt.Errorf("cannot use the data folder %s: %w (put that right, or choose another with --data)", config.DataDir, err)
	}
	if config.Site != "" {
		down, err := openSiteTakedowns(n)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("cannot start from the data folder %s: %w", config.DataDir, err), n.folder.close())
		}
		n.site = site.NewClient(config.Site, n, down)
	}
	if config.MountsFile != "" && config.Credential.MayStore {
		if err := n.folder.recallMounts(config, left.folder != nil); err != nil {
			n.log.Warn("cannot note that the data folder has a disk of its own, so never start this node without that", "err", err)
		}
	}
	if err := left.handOver(n.folder); err != nil {
		n.log.Warn("not all could be taken over from the former data folder", "err", err)
	}
	n.shelf = shelf.New(shelf.Config{
		Self: config.Credential.ID, Spool: n.folder.spool, Store: n.folder.store, Cache: n.folder.cache, Log: n.log,
		Enter: n.loop.enter, Follow: n.loop.follow,
		Changed: func(now peer.Time, key blob.Key, kept bool) {
			if kept {
				n.core.Storage.Found(now, key)
			} else {
				n.core.Storage.Inventory.Mislaid(key)
			}
		},
	})
	transfers := bulk.Config{Open: n.shelf.Upload, Short: n.folder.spool.Short, RunningOut: n.folder.spool.RunningOut, UploadLimit: config.UploadLimit, DownloadLimit: config.DownloadLimit, Campus: peer.CampusOf(config.Credential.Campus), Wired: config.AlwaysOn}
	if n.sockets, err = listen(config.Listen, transfers); err != nil {
		return nil, errors.Join(fmt.Errorf("cannot listen for other nodes: %w (stop what has that port, or choose another with --listen)", err), n.folder.close())
	}
	if config.Advertise.IsValid() { // or else others call the address that its datagrams come from
		n.sockets.main.AnswerFromCalledAddress()
	}
	n.shelf.Transport, n.loop.outbox.Socket = n.sockets.bulk, n.sockets.main
	if err := n.sockets.main.AddTunnels(); err != nil {
		n.log.Info("nodes that have no UDP cannot reach this one", "error", err)
	}

	n.run = openRunFolder(config, n.folder.fs, left.sign)
	remembered := recall(n.folder.fs, config.AlwaysOn, time.Now())
	remembered.meet(left.members)
	addresses, _ := host.Addresses() // else the housekeeper finds them
	n.loop.enter(func(now peer.Time) { err = n.startLayers(now, &remembered, addresses, left) })
	if err != nil {
		err = fmt.Errorf("cannot start from the data folder %s: %w", config.DataDir, err)
		return nil, errors.Join(err, n.sockets.close(), n.run.close(), n.folder.close())
	}
	n.stopping, n.stop = context.WithCancelCause(context.Background())
	n.close = sync.OnceValue(n.shutDown)
	if config.RestartsItself {
		n.loop.broke = n.endRunAtPanic
	}
	n.workers.Go(n.loop.keepTime)
	n.workers.Go(n.endRunAtSnapshot)
	n.workers.Go(func() { n.sockets.serve(n.receive, n.tryReceive) })
	n.workers.Go(func() { n.journal.run(n.stopping) })
	n.workers.Go(func() { n.orderFile.run(n.stopping) })
	n.workers.Go(func() { n.keepHouse(remembered, addresses) })
	return n, nil
}

func (n *Node) coreConfig(remembered memory, addresses []netip.Addr) core.Config {
	credential := n.config.Credential
	return core.Config{
		Link: link.Config{
			Credential: credential, Suite: link.Standard{}, Random: cryptorand.Reader,
			Wall: func(peer.Time) time.Time { return time.Now() }, Addresses: n.ownAddresses(addresses), Records: n.run.records(),
		},
		Overlay: overlay.Config{
			Listen: n.sockets.main.Addr(), Advertise: n.config.Advertise, SendProbe: n.sockets.probe.Send,
			Join: n.config.Join, Sample: n.config.Sample, Remembered: remembered.members(), Roster: remembered.Roster,
		},
		Storage: &storage.Config{
			Env:     env.Env{Bodies: n.shelf, Notary: notary.Notary{Self: credential}, RunNote: n.run},
			Journal: n.journal, Private: n.config.Private,
			Offence: func(id ring.ID, what string) {
				n.log.Warn("a member misbehaves: consider `driftwood authority revoke`", "member", id.String(), "what", what)
			},
			Excess: func(id ring.ID, what string) {
				n.log.Warn("a member brings very much, perhaps through no fault of its own: see Rogues in docs/design/security.md", "member", id.String(), "what", what)
			},
		},
		Authority: credential.Network, Host: orderHost{n}, Spent: remembered.Spent,
		Send: n.loop.outbox.Add, Pongs: n.sockets.main.Pongs, NewRand: newRand, Incoming: n.overhear,
	}
}

func (n *Node) startLayers(now peer.Time, remembered *memory, addresses []netip.Addr, left legacy) error {
	credential := n.config.Credential
	n.journal = newSyncer(n.loop, n.log, n.folder.check)
	n.orderFile = &orderFile{log: n.log, wake: make(chan struct{}, 1)}
	n.core = core.New(now, n.coreConfig(*remembered, addresses))
	n.core.Storage.Health.Machine, n.core.Storage.Outage.JudgeFiles = n.describeMachine, n.judgeFiles
	n.core.Storage.Health.MayHoldMore, n.core.Storage.Health.HasHiddenDisk = n.mayHoldMore, n.folder.isHidden
	n.core.Storage.Index.FitTo(host.Memory())
	n.core.Storage.Health.Away = n.folder.store.Away
	n.core.Storage.Labs.Recall(remembered.Labs)
	up, down := n.config.UploadLimit, n.config.DownloadLimit
	n.core.Storage.Campus.Fetcher.Forwards, n.core.Storage.Campus.Fetcher.Carried = n.shelf.IsWatched, n.carried
	n.core.Storage.Campus.Followed, n.core.Storage.Campus.Limit = n.shelf.Followed, min(cmp.Or(up, down), cmp.Or(down, up))
	n.core.Storage.Campus.Transport = n.sockets.bulk
	n.core.Storage.Blobs.Fetcher.IsAway = func(key blob.Key) bool { return n.folder.isHidden() || n.shelf.IsAway(key) }
	n.core.Storage.Outage.IsListing = n.shelf.IsListing

	blank, damaged, err := n.journal.open(n.folder.fs, n.core.Storage.Restore)
	if err != nil {
		return err
	}
	if err := n.findCopies(damaged); err != nil {
		return err
	}
	blank = blank && n.core.Storage.Inventory.Len() == 0
	founding, err := readFounding(n.folder.fs, credential)
	if err != nil {
		return err
	}
	bindNetwork(n.folder.fs, credential.Network)
	founder := founding != nil && blank && !damaged && len(remembered.Members) == 0
	part := keyindex.NoFounder
	if founder {
		part = partIn(n.folder.fs, *founding)
	}
	if (blank || damaged) && !founder {
		remembered.BeganEmpty, remembered.BeganNew = true, n.folder.isFirst && !damaged
	}
	n.accounting.unaware, n.accounting.isNew = remembered.BeganEmpty && credential.MayStore, remembered.BeganNew
	n.tellHours(&remembered.Uptime, time.Now())
	n.core.Start(now, storage.Boot{Founding: part, Damaged: damaged, Unmarked: n.journal.inDoubt, Note: n.run.left, Former: left.standing})
	for _, key := range n.folder.store.Vanished() { // those that are stranded in a former folder are news to this one's log
		n.core.Storage.Inventory.Miss(key)
	}
	if n.folder.store.Stranded() > 0 {
		_ = n.journal.Journal.Sync() // or else with the next
	}
	restarted := n.core.Storage.Index.Start == keyindex.Restart
	if !restarted || n.run.anchor == "" {
		n.run.bind(replaceRunFile(n.folder.fs))
	}
	n.journal.settleDoubt(restarted)
	n.drains, n.core.Storage.Role.Draining = left.draining, left.draining
	if err := n.restoreOrders(now); err != nil {
		return err
	}
	if founding != nil {
		if err := n.spendFounding(now, *founding, founder); err != nil {
			return err
		}
	}
	n.loop.layers, n.started, n.silence.heardAt = n.core, now, now
	return nil
}

// findCopies compares the store with the log that has just been restored.
func (n *Node) findCopies(logIsDamaged bool) error {
	inventory, store := n.core.Storage.Inventory, n.folder.store
	isLogged := func(key blob.Key) bool { return !logIsDamaged && inventory.IsLogged(key) }
	if err := store.Recall(isLogged, inventory.Logged()); err != nil {
		return err
	}
	for key := range store.All() {
		inventory.Stored(key)
	}
	for key := range inventory.Unfound() {
		store.SetVanished(key, true)
	}
	return nil
}

// ownAddresses lists where the node knows that it can be called, given its machine's addresses.
func (n *Node) ownAddresses(machine []netip.Addr) (own []netip.AddrPort) {
	listen := n.sockets.main.Addr()
	if !listen.Addr().IsUnspecified() {
		machine = nil
	}
	for _, addr := range append(machine, listen.Addr()) {
		own = append(own, netip.AddrPortFrom(addr, listen.Port()))
	}
	if n.config.Advertise.IsValid() {
		own = append(own, n.config.Advertise)
	}
	return own
}

func (n *Node) receive(from netip.AddrPort, waited time.Duration, datagram []byte) {
	n.loop.enter(func(now peer.Time) { n.deliver(now, from, waited, datagram) })
}

func (n *Node) tryReceive(from netip.AddrPort, waited time.Duration, datagram []byte) bool {
	return n.loop.tryEnter(func(now peer.Time) { n.deliver(now, from, waited, datagram) })
}

func (n *Node) deliver(now peer.Time, from netip.AddrPort, waited time.Duration, datagram []byte) {
	n.silence.hear(now)
	n.core.NoteWait(now, datagram, waited)
	n.core.Receive(now, from, datagram)
}

// Refused delivers the reason if the members in Config.Join turn away a node that has never been on
// the ring. One that has keeps trying instead, since a refusal can be forged.
func (n *Node) Refused() <-chan error { return n.refused }

// Drain has the node hand its durable copies over, and take no more until it is restarted.
// It deletes each only once others have proved that they hold it. Status shows how far it is.
func (n *Node) Drain() error {
	if !n.config.Credential.MayStore && !n.folder.store.Empty() {
		return errMayNotDrain
	}
	n.loop.enter(func(peer.Time) { n.drains, n.core.Storage.Role.Draining = true, true })
	return nil
}

// Close stops the node without a goodbye: to the others, leaving and crashing are the same.
func (n *Node) Close() error { return n.close() }

func (n *Node) shutDown() error {
	n.loop.halt()
	n.stop(errStopping)
	n.chores.Close()
	err := errors.Join(n.sockets.close(), n.run.close())
	done, idle := make(chan struct{}), make(chan struct{})
	var closing error
	go func() {
		defer close(done)
		n.workers.Wait() // before the shelf, to which they give work
		close(idle)
		n.shelf.Close()
		if copies := n.folder.store.Stranded(); copies > 0 {
			n.log.Error("copies are left in the former data folder, and may be last ones: see \"A disk fails\" in docs/guide/recovery.md", "copies", copies)
		}
		closing = errors.Join(n.journal.Close(), n.orderFile.Close(), n.folder.close())
	}()
	if n.shelf.IsListing() && !n.reopens { // that cannot be called off, and only a node that takes this store over needs it
		_ = n.folder.fs.Wait(idle)
		return err
	}
	if n.folder.fs.Wait(done) != nil { // which is as safe as a power cut. The folder stays claimed while anything is left to do
		n.log.Warn("stopping without waiting for the disk, which hangs")
		return err
	}
	return errors.Join(err, closing)
}

func newRand() *rand.Rand {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return rand.New(rand.NewChaCha8(seed))
}
