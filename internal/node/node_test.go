package node

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/member"
)

func TestPutsAreRefusedUntilAThirdNodeArrives(t *testing.T) {
	f, data := newFleet(t), randomBlob(1000)
	for size := 1; size < 3; size++ {
		if _, err := putOnce(f.grow(size).nodes[0], data); !isRetryLater(err) {
			t.Fatalf("a put with %d nodes: %v", size, err)
		}
	}
	f.put(f.grow(3).nodes[0], data)
	if f.copies(data) != 3 {
		t.Errorf("%d copies", f.copies(data))
	}
}

func TestSmallNetworksDoTheMainJob(t *testing.T) {
	for _, size := range []int{3, 5, 8} {
		t.Run(fmt.Sprint(size), func(t *testing.T) { newFleet(t).grow(size).doTheMainJob() })
	}
}

func TestIPv6(t *testing.T) {
	probe, err := net.ListenPacket("udp6", "[::1]:0")
	if err != nil {
		t.Skip("this machine has no IPv6 loopback")
	}
	probe.Close()
	f := newFleet(t)
	f.ip = netip.IPv6Loopback()
	f.grow(5).doTheMainJob()
}

func (f *fleet) doTheMainJob() {
	for i, size := range []int{0, 1, 300_000} {
		data := randomBlob(size)
		f.put(f.nodes[i], data)
		for _, n := range f.nodes {
			f.get(n, data)
		}
		f.awaitCopies(data, min(4, len(f.nodes)))
	}
	if err := f.retry(func() error { return getOnce(f.nodes[1], blob.KeyOf([]byte("absent"))) }); !errors.Is(err, client.ErrNotFound) {
		f.Errorf("an absent key: %v", err)
	}
}

func TestABlobOutlivesTwoHoldersAndIsCopiedAgain(t *testing.T) {
	f, data := newFleet(t).grow(8), randomBlob(100_000)
	for _, id := range f.put(f.nodes[0], data).Holders[:2] {
		f.cutPower(f.node(id))
	}
	for _, n := range f.nodes {
		f.get(n, data)
	}
	f.awaitCopies(data, 4)
}

func TestAPowerCutOfEverybodyJustAfterAnAcknowledgement(t *testing.T) {
	f, data := newFleet(t).grow(5), randomBlob(100_000)
	f.put(f.nodes[0], data)
	var configs []Config
	for _, n := range f.nodes {
		configs = append(configs, f.cutPower(n))
	}
	for _, config := range configs {
		f.restart(config)
	}
	if f.copies(data) < 3 {
		t.Fatalf("%d copies were on disk", f.copies(data))
	}
	for _, n := range f.nodes {
		f.get(n, data)
	}
}

func TestAFounderThatRestartsFindsTheMembersItRemembers(t *testing.T) {
	f, data := newFleet(t).grow(4), randomBlob(100)
	founder := f.nodes[0]
	f.put(founder, randomBlob(10)) // before its first acknowledgement a network cannot spare its founder
	f.eventually(func() error {
		if len(recall(founder.folder.fs, false, time.Now()).Members) == 0 {
			return errors.New("the founder remembers nobody")
		}
		return nil
	})
	founder.Close()
	f.nodes = f.nodes[1:]
	f.put(f.nodes[0], data)
	f.get(f.start(founder.config), data) // at a new port, with no Join, and never "not found"
}

func TestABadCopyIsNeverServedAndIsReplaced(t *testing.T) {
	f, data := newFleet(t).grow(4), randomBlob(100_000)
	f.put(f.nodes[0], data)
	f.awaitCopies(data, 4)
	for _, n := range f.nodes[:3] {
		n.config.Disk.(*vfs.Mem).Flip("store/"+disk.CopyName(blob.KeyOf(data), int64(len(data))), 5000)
	}
	f.get(f.nodes[1], data)
	f.awaitCopies(data, 4)
}

func TestADamagedJournalDoesNotStopAStart(t *testing.T) {
	f, data := newFleet(t).grow(4), randomBlob(100)
	f.put(f.nodes[0], data)
	f.awaitCopies(data, 4)
	config := f.cutPower(f.nodes[1])
	mem := config.Disk.(*vfs.Mem)
	mem.Flip(journalFile, 1)
	vfs.WriteFile(mem, memoryFile, []byte(`{"memb`))
	n := f.start(config)
	if f.copies(data) != 4 {
		t.Error("the node lost its copy with its journal")
	}
	later := randomBlob(100)
	f.put(n, later)
	f.get(n, later)
}

func TestAPowerCutThatTearsTheJournalCostsNoHistory(t *testing.T) {
	f, data := newFleet(t).grow(4), randomBlob(100)
	f.put(f.nodes[0], data)
	victim := f.nodes[0]
	before, config := diskOf(victim), f.cutPower(victim)
	synced, _ := vfs.ReadFile(config.Disk, journalFile, 1<<30)
	vfs.WriteFile(config.Disk, journalFile, append(synced, make([]byte, 60)...))
	if n := f.restart(config); diskOf(n) != before {
		t.Error("the node came back as if with a new disk")
	}
}

func TestHoldersWithFailingOrFullDisksArePassedOver(t *testing.T) {
	f := newFleet(t).grow(4)
	config := f.config()
	config.StoreSize = 0
	full, failing := f.start(config), f.nodes[3]
	f.grow(5)
	failing.config.Disk.(*vfs.Mem).Inject(vfs.FailEvery(vfs.OpSyncDir))
	for range 5 {
		holders := f.put(full, randomBlob(10_000)).Holders
		if slices.Contains(holders, full.Status().ID) || slices.Contains(holders, failing.Status().ID) {
			t.Fatalf("%v names a node that cannot have synced the blob", holders)
		}
	}
}

func TestANodeWithoutStoreOrCacheServesACrowd(t *testing.T) {
	f, data := newFleet(t).grow(3), randomBlob(9<<20) // too large for memory
	config := f.config()
	config.StoreSize, config.CacheSize = 0, 0
	n := f.start(config)
	f.put(n, data)
	var readers sync.WaitGroup
	for range 20 {
		readers.Go(func() { f.get(n, data) })
	}
	readers.Wait()
	f.eventually(func() error {
		if memory, disk := n.folder.spool.InUse(); memory+disk > 0 {
			return fmt.Errorf("the spool still holds %d and %d bytes", memory, disk)
		}
		return nil
	})
}

func TestPutsThatAreTheClientsFault(t *testing.T) {
	f := newFleet(t).grow(1)
	other := blob.KeyOf([]byte("other"))
	if _, err := f.nodes[0].Put(t.Context(), bytes.NewReader([]byte("body")), -1, &other); !errors.Is(err, client.ErrWrongHash) {
		t.Errorf("another key's body: %v", err)
	}
	config := f.config()
	config.Credential = f.issuer.Issue(member.Terms{Campus: "campus-0"})
	if _, err := putOnce(f.start(config), nil); !errors.Is(err, client.ErrForbidden) {
		t.Errorf("a reader's put: %v", err)
	}
}

func TestNotesAreListedByLabelAndAreNoBlobs(t *testing.T) {
	f, label := newFleet(t).grow(5), blob.LabelFor("a label")
	var receipt client.Receipt
	for i, text := range []string{"one", "two"} {
		f.eventually(func() (err error) {
			receipt, err = f.nodes[i].PostNote(t.Context(), label, 0, []byte(text))
			return err
		})
	}
	var texts [][]byte
	f.eventually(func() error {
		keys, complete, err := f.nodes[4].Notes(t.Context(), label.FirstKey(0))
		if err == nil && !complete {
			err = errors.New("the listing is incomplete")
		}
		texts = nil
		for _, key := range keys {
			text, failure := f.nodes[4].ReadNote(t.Context(), key)
			texts, err = append(texts, text), errors.Join(err, failure)
		}
		return err
	})
	if slices.SortFunc(texts, bytes.Compare); fmt.Sprintf("%s", texts) != "[one two]" {
		t.Errorf("listed %q", texts)
	}
	key, _ := blob.ParseKey(receipt.Key)
	if err := f.retry(func() error { return getOnce(f.nodes[3], key) }); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("a get of a note's key: %v", err)
	}
}

func TestAStrangerIsToldWhyItCannotJoin(t *testing.T) {
	f := newFleet(t).grow(1)
	config := f.config()
	config.Credential = member.NewIssuer().Issue(member.Terms{Campus: "elsewhere"})
	stranger := f.start(config)
	f.eventually(func() error {
		if status := stranger.Status(); len(status.Warnings) == 0 || status.Ready {
			return fmt.Errorf("status %+v", status)
		}
		return nil
	})
}

func TestWhereTellsTheSizeAndWhichHoldersAreStable(t *testing.T) {
	f, data := newFleet(t), randomBlob(1234)
	config := f.config()
	config.AlwaysOn = true
	lab := f.start(config)
	f.put(f.grow(3).nodes[1], data)
	f.eventually(func() error {
		where, err := f.nodes[2].Where(t.Context(), blob.KeyOf(data))
		wrong := func(h client.Peer) bool { return h.Stable != (h.ID == lab.Status().ID) }
		if where.Size != 1234 || len(where.Holders) != 3 || slices.ContainsFunc(where.Holders, wrong) {
			return fmt.Errorf("where = %+v, %v", where, err)
		}
		return nil
	})
}
