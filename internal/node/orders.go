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
	"driftwood/internal/disk"
	"driftwood/internal/disk/journal"
	"driftwood/internal/gateway/api"
	"driftwood/internal/member"
	"driftwood/internal/mux"
	"driftwood/internal/orders"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/reconfig"
)

const (
	ordersFile = disk.OrdersFile

	// A get waits this long at most for the node to catch up with the orders. That usually takes one
	// round trip, and with no network the node gives up sooner than this.
	catchUpPatience = 4 * time.Second
	catchUpPoll     = 10 * time.Millisecond
)

var (
	errCatchingUp  = errors.New("this node is still fetching the authority's orders: retry in a moment")
	errFewHaveList = errors.New("under three nodes have the whole list so far")
	errMayNotDrain = api.Errorf(client.ErrForbidden, "no node takes copies from one whose credential may not store: start it with one that may, and drain it then")
	errNoRoll      = errors.New("no keeper answers this node: wait, or ask another")
	errNotAnOrder  = api.Errorf(client.ErrForbidden, "that is no order of this node's authority: check that --api names a node of the same network")
)

// startOrders runs inside loop.enter, once the layers that obey are there.
func (n *Node) startOrders(now peer.Time, founder bool) error {
	network := n.config.Credential.Network
	n.orderFile = &orderFile{log: n.log, wake: make(chan struct{}, 1)}
	n.orders = orders.New(now, orders.Config{
		Network: network, Sender: n.mux.Sender(mux.Orders), Rand: newRand(), Ceiling: n.ceiling,
		Partner: n.overlay.RandomMember, Founder: founder, Obey: n.obey,
		Keep:      func(order member.Order) { n.orderFile.keep(order.Marshal()) },
		KeepSheet: func(sheet member.Sheet) { n.orderFile.keep(sheet) },
	})
	var kept []member.Order
	var sheets [][]byte
	file, damaged, err := journal.Open(n.folder.fs, ordersFile, func(record []byte) {
		if order, ok := network.ParseOrder(record); ok {
			kept = append(kept, order)
		} else {
			sheets = append(sheets, slices.Clone(record))
		}
	})
	if err == nil && damaged > 0 { // Other nodes have the rest.
		file.Rewrite(append(marshalled(kept), sheets...))
	}
	// They came newest first, and each would have to be put in front of all the others.
	slices.SortFunc(kept, func(a, b member.Order) int { return cmp.Compare(a.Issued, b.Issued) })
	for _, order := range kept {
		n.orders.Restore(now, order)
	}
	for _, sheet := range sheets {
		n.orders.RestoreSheet(now, sheet)
	}
	n.orderFile.Journal = file
	return err
}

func marshalled(orders []member.Order) (records [][]byte) {
	for _, order := range orders {
		records = append(records, order.Marshal())
	}
	return records
}

func (n *Node) obey(now peer.Time, order member.Order) {
	switch order.Kind {
	case member.Revoke:
		n.revoked = n.revoked || order.Node() == n.config.Credential.ID
		n.link.Revoke(order.Node())
		n.sockets.bulk.Withdraw(func(_ blob.Key, reader ring.ID) bool { return reader == order.Node() })
		n.overlay.Forget(now, order.Node())
		n.storage.Revoke(now, order.Node(), order.Time())
	case member.Takedown:
		banned := order.Keys()
		for _, key := range banned {
			n.shelf.Ban(key)
		}
		n.sockets.bulk.Withdraw(func(key blob.Key, _ ring.ID) bool { return slices.Contains(banned, key) })
		for _, key := range banned {
			n.storage.Inventory.Ban(key) // its record stays, so keepers agree whether or not they have the order yet
		}
	case member.WriteOff, member.LegacyWriteOff:
		n.writeOffs.Add(order)
		n.storage.Blobs.WriteOffs = n.writeOffs.Total()
		for _, id := range order.Nodes() {
			n.storage.WriteOff(now, id, order.Time())
		}
	case member.RollCall:
		n.storage.RollCalled(now, order.Runs(), order.Time())
	case member.Vouch:
		n.storage.Vouch(order.Runs())
	case member.StandingVouch:
		n.storage.VouchAlways(order.Issued)
	case member.Withdrawal:
		n.storage.WithdrawVouch(order.Withdrawn())
	case member.Found:
		n.founded = true
	}
}

// catchUp holds a client back while the node may be missing an order other than a takedown.
func (n *Node) catchUp(ctx context.Context) error { return n.awaitOrders(ctx, n.orders.Briefed) }

// catchUpOn also waits while the node may be missing the takedown of one key.
func (n *Node) catchUpOn(ctx context.Context, key blob.Key) error {
	return n.awaitOrders(ctx, func(now peer.Time) bool { return n.orders.InformedOf(now, key) })
}

func (n *Node) awaitOrders(ctx context.Context, knows func(peer.Time) bool) error {
	mayServe, polls := false, 0
	err := n.pollUntil(ctx, func(now peer.Time) bool {
		mayServe, polls = knows(now) || n.orders.Offline(now), polls+1
		return mayServe || polls > int(catchUpPatience/catchUpPoll)
	})
	if err == nil && !mayServe {
		return errCatchingUp
	}
	return err
}

// pollUntil calls isMet inside the loop until it is true.
func (n *Node) pollUntil(ctx context.Context, isMet func(peer.Time) bool) error {
	for {
		met := false
		n.loop.enterForClient(func(now peer.Time) { met = isMet(now) })
		if met {
			return nil
		}
		select {
		case <-time.After(catchUpPoll):
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-n.stopping.Done():
			return errStopping
		}
	}
}

// Submit implements api.Operated.
func (n *Node) Submit(signed []byte) error {
	order, taken := n.config.Credential.Network.ParseWrit(signed)
	var why trouble
	var isShunned bool
	if taken {
		n.loop.enter(func(now peer.Time) {
			why, isShunned = n.shunned(now)
			taken = n.orders.SubmitWrit(now, order)
		})
	}
	if !taken {
		return errNotAnOrder
	}
	if isShunned {
		return cannotSpread(why)
	}
	return explain(n.folder.fs.Do(n.orderFile.Sync))
}

// CountOrders implements api.Operated.
func (n *Node) CountOrders() (count int) {
	n.loop.enter(func(peer.Time) { count = n.orders.Subjects() })
	return count
}

// Orders implements api.Operated.
func (n *Node) Orders() []client.Order {
	var known []member.Order
	n.loop.enter(func(peer.Time) { known = n.orders.Orders() })
	list := make([]client.Order, 0, len(known))
	for _, order := range known {
		var keys []blob.Key
		switch order.Kind {
		case member.Takedown:
			keys = order.Keys()
		case member.TakedownList:
			keys, _ = n.listed(order)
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
	n.loop.enter(func(peer.Time) { keys, whole = n.orders.List(order.Key()) })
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
	var known []member.Order
	var why trouble
	var isShunned bool
	n.loop.enter(func(now peer.Time) {
		why, isShunned = n.shunned(now)
		known = n.orders.Orders()
	})
	if isShunned {
		return client.OrderNames{}, cannotSpread(why)
	}
	if len(asked.Names) == 0 {
		return asked, nil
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
	ctx, cancel := context.WithTimeoutCause(ctx, answerLimit, errFewHaveList)
	defer cancel()
	return n.pollUntil(ctx, func(now peer.Time) bool {
		_, whole := n.orders.List(list)
		return whole && n.orders.Holders(now, list) >= 2
	})
}

// CallRoll implements api.Operated.
func (n *Node) CallRoll(ctx context.Context, from uint16) (client.Roll, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, answerLimit, errTooSlow)
	defer cancel()
	return await(ctx, n, func(now peer.Time, answer func(client.Roll, error)) {
		n.storage.CallRoll(now, partition.ID(from), func(_ peer.Time, page reconfig.RollPage) {
			if len(page.Running) == 0 && page.Next == 0 {
				answer(client.Roll{}, errNoRoll)
				return
			}
			roll := client.Roll{Running: page.Running, Unvouched: page.Unvouched, Lacking: page.Lacking, Next: uint16(page.Next)}
			for _, id := range page.Present {
				roll.Present = append(roll.Present, id.String())
			}
			for _, id := range page.Replaced {
				roll.Replaced = append(roll.Replaced, id.String())
			}
			for _, id := range page.Silent {
				roll.Silent = append(roll.Silent, id.String())
			}
			answer(roll, nil)
		})
	})
}

// Renew puts a newer certificate of the node's id and key to use.
func (n *Node) Renew(c member.Certificate) { n.loop.enter(func(peer.Time) { n.link.Renew(c) }) }

// SetJoin replaces Config.Join, as a renewal may.
func (n *Node) SetJoin(join []netip.AddrPort) {
	n.loop.enter(func(peer.Time) {
		n.link.Trusted = join
		n.overlay.SetJoin(join)
	})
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
