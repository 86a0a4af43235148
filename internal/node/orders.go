package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/core"
	"driftwood/internal/disk"
	"driftwood/internal/disk/journal"
	"driftwood/internal/due"
	"driftwood/internal/gateway/api"
	"driftwood/internal/held"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
)

const (
	ordersFile = disk.OrdersFile

	// listPoll is how often AwaitList counts the nodes that have a list.
	listPoll = 10 * time.Millisecond
)

var (
	errFewHaveList    = errors.New("under three nodes have the whole list so far")
	errMayNotDrain    = api.Errorf(client.ErrForbidden, "no node takes copies from one whose credential may not store: start it with one that may, and drain it then")
	errNoRoomForOrder = api.Errorf(client.ErrTooLarge, "this node has %d orders of that kind, which is the limit: it still takes those of other kinds", member.MaxOfKind)
	errNoRoll         = errors.New("no keeper answers this node: wait, or ask another")
	errNotAnOrder     = api.Errorf(client.ErrForbidden, "that is no order of this node's authority: check that --api names a node of the same network")
)

// restoreOrders runs inside loop.enter, once the layers have started.
func (n *Node) restoreOrders(now peer.Time) error {
	network := n.config.Credential.Network
	var kept []member.Order
	var sheets [][]byte
	file, damaged, err := journal.Open(n.folder.fs, ordersFile, func(record []byte) {
		if order, ok := network.ParseOrder(record); ok {
			kept = append(kept, order)
		} else {
			sheets = append(sheets, slices.Clone(record))
		}
	})
	// They came newest first, and each would have to be put in front of all the others.
	slices.SortFunc(kept, func(a, b member.Order) int { return cmp.Compare(a.Issued, b.Issued) })
	for _, order := range kept {
		n.core.Orders.Restore(now, order)
	}
	for _, sheet := range sheets {
		n.core.Orders.RestoreSheet(now, sheet)
	}
	n.orderFile.Journal = file
	if err == nil && (damaged > 0 || file.Unmarked() || len(kept) > n.core.Orders.Len()) { // Other nodes have the rest, unless it has lapsed.
		n.rewriteOrders(now)
	}
	return err
}

// rewriteOrders replaces the file with all that the node knows. It runs inside loop.enter.
func (n *Node) rewriteOrders(peer.Time) {
	var records [][]byte
	for _, order := range n.core.Orders.Orders() {
		records = append(records, order.Marshal())
	}
	for _, sheet := range n.core.Orders.Sheets() {
		records = append(records, sheet)
	}
	n.orderFile.Compact(records)
}

// orderHost is the node's core.Host.
type orderHost struct{ *Node }

func (h orderHost) KeepOrder(order member.Order) { h.orderFile.keep(order.Marshal()) }

func (h orderHost) KeepSheet(sheet member.Sheet) { h.orderFile.keep(sheet) }

func (h orderHost) Ban(keys []blob.Key) {
	for _, key := range keys {
		h.shelf.Ban(key)
		h.bannedStubs[key.Stub()] = true
	}
	if ban := h.banFollowed.Load(); ban != nil {
		(*ban)(slices.Clone(keys))
	}
	h.sockets.bulk.Withdraw(func(key blob.Key, _ ring.ID) bool { return slices.Contains(keys, key) })
}

func (h orderHost) Expel(id ring.ID) {
	h.sockets.bulk.Withdraw(func(_ blob.Key, reader ring.ID) bool { return reader == id })
}

// catchUp holds a client back while the node may be missing a general order.
func (n *Node) catchUp(ctx context.Context) error {
	_, err := await(ctx, n, n.core.CatchUp)
	return err
}

// catchUpOn also waits while the node may be missing the takedown of one key. Whatever serves a blob from this machine,
// or from what it remembers of one, comes through here.
func (n *Node) catchUpOn(ctx context.Context, key blob.Key) error {
	if isDown, isKnown := n.siteRules(ctx, key, false); isDown {
		return env.ErrGone
	} else if isKnown {
		return nil
	}
	catchUp := n.core.CatchUpOn
	if n.isOnlyCached(key, held.IsInMemory(ctx)) {
		catchUp = n.core.CatchUpOnCached
	}
	_, err := await(ctx, n, func(now peer.Time, done func(peer.Time, error)) { catchUp(now, key, done) })
	return err
}

// isOnlyCached reports whether the node holds or remembers a body that is neither a durable copy nor part of a followed course.
func (n *Node) isOnlyCached(key blob.Key, isRemembered bool) bool {
	_, isHeld := n.shelf.Holds(key)
	isHeld = isHeld || isRemembered
	_, isKept := n.shelf.Store.Size(key)
	if folder := n.followed.Load(); isHeld && !isKept && folder != nil {
		_, isKept = folder.Size(key)
	}
	return isHeld && !isKept
}

// pollUntil calls isMet inside the loop until it is true.
func (n *Node) pollUntil(ctx context.Context, isMet func(peer.Time) bool) error {
	for {
		met, err := await(ctx, n, func(now peer.Time, answer func(bool, error)) { answer(isMet(now), nil) })
		if met || err != nil {
			return err
		}
		select {
		case <-time.After(listPoll):
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-n.stopping.Done():
			return errStopping
		}
	}
}

// Submit implements api.Operated.
func (n *Node) Submit(signed []byte) error {
	order, genuine := n.config.Credential.Network.ParseWrit(signed)
	if !genuine {
		return errNotAnOrder
	}
	var why trouble
	var isShunned, taken bool
	n.loop.enter(func(now peer.Time) {
		why, isShunned = n.shunned(now)
		taken = n.core.Orders.SubmitWrit(now, order)
	})
	if !taken {
		return errNoRoomForOrder
	}
	if isShunned {
		return cannotSpread(why)
	}
	return explain(n.folder.fs.Do(n.orderFile.Sync))
}

// CountOrders implements api.Operated.
func (n *Node) CountOrders() (count int) {
	n.loop.enter(func(peer.Time) { count = n.core.Orders.Subjects() })
	return count
}

// Orders implements api.Operated.
func (n *Node) Orders() []client.Order {
	var known []member.Order
	n.loop.enter(func(peer.Time) { known = n.core.Orders.Orders() })
	list := make([]client.Order, 0, len(known))
	for _, order := range known {
		var keys []blob.Key
		switch order.Kind {
		case member.Takedown:
			keys = order.Keys()
		case member.TakedownList:
			keys, _ = n.listed(order)
		case member.Revoke:
			for _, id := range order.Nodes() {
				list = append(list, client.Order{Issued: order.Time(), Text: member.Revocation(id).String()})
			}
		default:
			list = append(list, client.Order{Issued: order.Time(), Text: order.String()})
		}
		for _, key := range keys {
			list = append(list, client.Order{Issued: order.Time(), Text: member.TakedownOf(key).String()})
		}
	}
	return list
}

// listed returns the keys that have come of an order's list, and whether none is missing.
func (n *Node) listed(order member.Order) (keys []blob.Key, whole bool) {
	if order.Kind != member.TakedownList {
		return nil, true
	}
	n.loop.enter(func(peer.Time) { keys, whole = n.core.Orders.List(order.Key()) })
	return keys, whole
}

func cannotSpread(why trouble) error {
	return api.Errorf(client.ErrRetryLater, "the order cannot spread from here, so hand it to another node (%s)", why.advice)
}

// Lacking implements api.Operated.
func (n *Node) Lacking(asked client.OrderNames) (client.OrderNames, error) {
	if asked.Network != n.config.Credential.Network.String() {
		return client.OrderNames{}, errNotAnOrder
	}
	asked.Ended, asked.Doors = 0, nil
	var known []member.Order
	var why trouble
	var isShunned bool
	n.loop.enter(func(now peer.Time) {
		why, isShunned = n.shunned(now)
		asked.Room = &client.OrderRoom{Revocations: n.core.Orders.Room(member.Revoke), Takedowns: n.core.Orders.Room(member.Takedown)}
		asked.LastQuota = n.core.Storage.Quotas.Last
		if doors := n.core.Link.Keys.Doors; n.core.Orders.Briefed(now) {
			asked.Doors = &client.Doors{Latest: doors.Latest, Ended: doors.Ended}
		}
		if wall, isKnown := n.core.Link.CallersWall(now); isKnown {
			asked.Ended = uint32(n.core.Orders.Ended(wall))
		}
		if len(asked.Names) > 0 {
			known = n.core.Orders.Orders()
		}
	})
	if isShunned {
		return client.OrderNames{}, cannotSpread(why)
	}
	has := make(map[string]bool, len(known))
	for _, order := range known {
		_, has[order.Name()] = n.listed(order)
	}
	asked.Names = slices.DeleteFunc(asked.Names, func(name string) bool { return has[name] })
	return asked, nil
}

// AwaitList implements api.Operated.
func (n *Node) AwaitList(ctx context.Context, list blob.Key) error {
	ctx, cancel := context.WithTimeoutCause(ctx, due.Step(ctx), errFewHaveList)
	defer cancel()
	return n.pollUntil(ctx, func(now peer.Time) bool {
		_, whole := n.core.Orders.List(list)
		return whole && n.core.Orders.Holders(now, list) >= 2
	})
}

// CallRoll implements api.Operated.
func (n *Node) CallRoll(ctx context.Context, from uint16) (client.Roll, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, due.Step(ctx), core.ErrTooSlow)
	defer cancel()
	return await(ctx, n, func(now peer.Time, answer func(client.Roll, error)) {
		var page storage.RollPage
		var down []ring.ID
		one := rpc.Countdown(now, 2, func(peer.Time) {
			if len(page.Running) == 0 && page.Next == 0 {
				answer(client.Roll{}, errNoRoll)
				return
			}
			answer(client.Roll{
				Running: page.Running, Unvouched: page.Unvouched, Lacking: page.Lacking, Next: uint16(page.Next), Down: idStrings(down),
				Present: idStrings(page.Present), Replaced: idStrings(page.Replaced), Failing: idStrings(page.Failing), Silent: idStrings(page.Silent),
			}, nil)
		})
		n.core.Storage.CallRoll(now, partition.ID(from), func(now peer.Time, found storage.RollPage) { page = found; one(now) })
		if from == 0 {
			n.core.Storage.Health.Down(now, func(now peer.Time, ids []ring.ID) { down = ids; one(now) })
		} else {
			one(now)
		}
	})
}

func idStrings(ids []ring.ID) (texts []string) {
	for _, id := range ids {
		texts = append(texts, id.String())
	}
	return texts
}

// Summon implements api.Operated. A member that is too slow counts as silent.
func (n *Node) Summon(ctx context.Context, id ring.ID, from uint16) (client.Statement, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, due.Step(ctx), core.ErrTooSlow)
	defer cancel()
	page, err := await(ctx, n, func(now peer.Time, answer func([]byte, error)) {
		n.core.Storage.Summon(now, id, partition.ID(from), func(_ peer.Time, page []byte) { answer(slices.Clone(page), nil) })
	})
	if errors.Is(context.Cause(ctx), core.ErrTooSlow) {
		err = nil
	}
	return client.Statement{Page: page}, err
}

// Renew puts a newer certificate of the node's id and key to use.
func (n *Node) Renew(c member.Certificate) { n.loop.enter(func(peer.Time) { n.core.Link.Renew(c) }) }

// Doors is what the node knows of the network's door keys.
func (n *Node) Doors() (doors member.Doors) {
	n.loop.enter(func(peer.Time) { doors = n.core.Link.Keys.Doors })
	return doors
}

// HasKey reports whether a member still signs with a key, by the orders that the node has.
func (n *Node) HasKey(id ring.ID, key member.PublicKey) (has bool) {
	n.loop.enter(func(peer.Time) {
		has = n.core.Link.Keys.IsCurrent(member.Certificate{ID: id, Key: key}) && n.core.Orders.RevokedAt(id).IsZero()
	})
	return has
}

// SetJoin replaces Config.Join, as a renewal may.
func (n *Node) SetJoin(join []netip.AddrPort) {
	n.loop.enter(func(peer.Time) { n.core.SetJoin(join) })
}

// orderFile keeps the orders across a restart, without making the layers wait for the disk.
type orderFile struct {
	*journal.Journal
	log  *slog.Logger
	wake chan struct{}
}

func (f *orderFile) keep(record []byte) {
	f.Append(record)
	f.flush()
}

func (f *orderFile) flush() {
	select {
	case f.wake <- struct{}{}:
	default:
	}
}

func (f *orderFile) run(ctx context.Context) {
	for failing := false; ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-f.wake:
			err := f.Sync()
			if err != nil && !failing {
				f.log.Error("cannot write the authority's orders to the data folder: trying again", "err", err)
			}
			failing = err != nil
		}
	}
}
