package node

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/member"
)

// patience is how long a test waits for what must happen in the end. It says nothing about speed.
const patience = 2 * time.Minute

// fleet is nodes in this process, with real sockets on loopback and disks that can crash.
type fleet struct {
	*testing.T
	issuer  member.Issuer
	ip      netip.Addr
	nodes   []*Node
	founded bool
}

func newFleet(t *testing.T) *fleet {
	t.Parallel()
	return newLoneFleet(t)
}

func newLoneFleet(t *testing.T) *fleet {
	return &fleet{T: t, issuer: member.NewIssuer(), ip: netip.MustParseAddr("127.0.0.1")}
}

// config describes a new member, which joins through all that run. The first one founds the network.
func (f *fleet) config() Config {
	config := Config{
		Credential: f.issuer.Issue(member.Terms{Campus: fmt.Sprint("campus-", len(f.nodes)%4), MayPublish: true, MayStore: true}),
		Disk:       vfs.NewMem(1 << 40), StoreSize: 1 << 30, CacheSize: 1 << 30,
		Listen: netip.AddrPortFrom(f.ip, 0),
	}
	for _, n := range f.nodes {
		config.Join = append(config.Join, n.sockets.main.Addr())
	}
	if !f.founded {
		f.prepare(config.Disk)
	}
	return config
}

func (f *fleet) prepare(folder vfs.FS) {
	f.founded = true
	if err := Prepare(folder, f.issuer.Order(member.Order{Kind: member.Found}, time.Now())); err != nil {
		f.Fatal(err)
	}
}

func (f *fleet) start(config Config) *Node {
	f.Helper()
	n, err := Start(config)
	if err != nil {
		f.Fatal(err)
	}
	f.adopt(n)
	return n
}

func (f *fleet) adopt(n *Node) {
	f.Cleanup(func() { n.Close() })
	f.nodes = append(f.nodes, n)
}

// grow adds nodes until there are that many, and waits for their ring.
func (f *fleet) grow(size int) *fleet {
	f.Helper()
	for len(f.nodes) < size {
		f.start(f.config())
	}
	f.eventually(f.checkRing)
	return f
}

// cutPower returns what the node would start from again: what it had synced.
func (f *fleet) cutPower(n *Node) Config {
	config := n.config
	n.loop.halt()
	config.Disk = config.Disk.(*vfs.Mem).Crash(nil)
	n.Close()
	f.nodes = slices.DeleteFunc(slices.Clone(f.nodes), func(other *Node) bool { return other == n })
	return config
}

// restart brings a node back at a new port, since any socket on this machine may have taken its old one.
// It joins through all that run.
func (f *fleet) restart(config Config) *Node {
	f.Helper()
	config.Join = f.config().Join
	return f.start(config)
}

// interrupt cuts a node's power, and returns what brings it back at the same address, with the same Join.
// Meanwhile its port is held. Should another test be handed it in between, that one's end frees it.
func (f *fleet) interrupt(n *Node) (resume func()) {
	f.Helper()
	addr := n.sockets.main.Addr()
	config := f.cutPower(n)
	config.Listen = addr
	var held *net.UDPConn
	f.eventually(func() (err error) { held, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr)); return err })
	return func() {
		held.Close()
		f.eventually(func() (err error) { n, err = Start(config); return err })
		f.adopt(n)
	}
}

func (f *fleet) node(id string) *Node {
	return f.nodes[slices.IndexFunc(f.nodes, func(n *Node) bool { return n.Status().ID == id })]
}

func (f *fleet) checkRing() error {
	var ids []string
	for _, n := range f.nodes {
		ids = append(ids, n.Status().ID)
	}
	slices.Sort(ids)
	for i, id := range ids {
		status := f.node(id).Status()
		if !status.Ready || len(ids) > 1 && (len(status.Successors) == 0 || status.Successors[0].ID != ids[(i+1)%len(ids)]) {
			return fmt.Errorf("the ring is not right at %+v", status)
		}
	}
	return nil
}

func (f *fleet) eventually(check func() error) {
	f.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) {
			f.Fatal(err)
		}
	}
}

// retry repeats a call for as long as it says to retry later, and returns its first other outcome.
func (f *fleet) retry(call func() error) (err error) {
	f.Helper()
	f.eventually(func() error {
		if err = call(); isRetryLater(err) {
			return err
		}
		return nil
	})
	return err
}

func isRetryLater(err error) bool {
	return err != nil && client.StatusOf(err) == client.StatusOf(client.ErrRetryLater)
}

func (f *fleet) put(n *Node, data []byte) (receipt client.Receipt) {
	f.Helper()
	if err := f.retry(func() (err error) { receipt, err = putOnce(n, data); return err }); err != nil {
		f.Fatal(err)
	}
	if holders := slices.Compact(slices.Sorted(slices.Values(receipt.Holders))); len(holders) < 3 {
		f.Fatalf("acknowledged with the holders %v", receipt.Holders)
	}
	return receipt
}

func putOnce(n *Node, data []byte) (client.Receipt, error) {
	return n.Put(context.Background(), bytes.NewReader(data), int64(len(data)), nil)
}

// get fails the test on any answer but the bytes or "retry later".
func (f *fleet) get(n *Node, data []byte) {
	f.Helper()
	if err := f.retry(func() error { return getOnce(n, blob.KeyOf(data)) }); err != nil {
		f.Fatal(err)
	}
}

func getOnce(n *Node, key blob.Key) error {
	fetched, err := n.Get(context.Background(), key)
	if err != nil {
		return err
	}
	return checkBody(fetched.Body, key)
}

func checkBody(body io.ReadCloser, key blob.Key) error {
	defer body.Close()
	hasher := blob.NewHasher()
	if _, err := io.Copy(hasher, body); err != nil || hasher.Key() != key {
		return errors.Join(client.ErrWrongHash, err)
	}
	return nil
}

// copies counts the sound durable copies on running nodes.
func (f *fleet) copies(data []byte) (count int) {
	for _, n := range f.nodes {
		if body, err := n.Local(context.Background(), blob.KeyOf(data)); err == nil && checkBody(body, blob.KeyOf(data)) == nil {
			count++
		}
	}
	return count
}

func (f *fleet) awaitCopies(data []byte, want int) {
	f.Helper()
	f.eventually(func() error {
		if have := f.copies(data); have < want {
			return fmt.Errorf("%d copies, want %d", have, want)
		}
		return nil
	})
}

func randomBlob(size int) []byte {
	data := make([]byte, size)
	cryptorand.Read(data)
	return data
}
