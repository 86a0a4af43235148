package node

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/host/service"
	"driftwood/internal/member"
	"driftwood/internal/storage/env"
)

func hasFounding(fsys vfs.FS) bool {
	_, err := vfs.ReadFile(fsys, foundingFile, 1)
	return err == nil
}

func TestAPowerCutAtAnyStepOfTheFirstStartLeavesANetworkThatWorks(t *testing.T) {
	t.Parallel()
	f := newLoneFleet(t)
	first := f.config()
	mem, dice := first.Disk.(*vfs.Mem), rand.New(rand.NewPCG(1, 2))

	// Many cuts leave the same files, and one disk of each sort is enough.
	disks := map[string]*vfs.Mem{}
	for step, reached := 0, true; reached; step++ {
		config, disk := first, mem.Crash(nil)
		config.Disk, reached = disk, false
		disk.Inject(vfs.FailAt(step, true, &reached))
		n, err := Start(config)
		if disk.Inject(nil); err == nil {
			n.loop.halt()
			if hasFounding(disk.Crash(nil)) {
				t.Fatalf("with a fault at step %d it runs, and could found again", step)
			}
		}
		for _, after := range []*vfs.Mem{disk.Crash(nil), disk.Crash(dice), disk.Crash(dice), disk.Crash(dice)} {
			sort := ""
			for _, name := range []string{foundingFile, ordersFile, journalFile} {
				if text, _ := vfs.ReadFile(after, name, 1); len(text) > 0 {
					sort += name + "+"
				}
			}
			disks[sort] = after
		}
		if err == nil {
			n.Close()
		}
	}
	if len(disks) != 4 {
		t.Errorf("the cuts left %d sorts of disk, and the start has three steps", len(disks))
	}
	for sort, disk := range disks {
		t.Run(sort, func(t *testing.T) {
			g, config := newFleet(t), first
			g.issuer, g.founded, config.Disk = f.issuer, true, disk
			g.start(config)
			g.grow(5)
			g.awaitCallForAVouch() // it has rebooted, as it would from an old image
			g.vouch(g.sign)
			g.put(g.nodes[1], randomBlob(10))
			g.expectGet(g.nodes[2], randomBlob(10), client.ErrNotFound)
			if hasFounding(disk) {
				t.Error("the record is not spent")
			}
		})
	}
}

// awaitCallForAVouch is awaitAbsent for keepers that have no quorum until the vouch. So no listing may pass for a quorum's.
func (f *fleet) awaitCallForAVouch() {
	f.Helper()
	for _, n := range f.nodes {
		f.eventually(func() error {
			err := explain(getOnce(n, blob.KeyOf(randomBlob(8))))
			page, _ := n.List(f.Context(), blob.LabelFor("unknown").FirstKey(0))
			if errors.Is(err, client.ErrNotFound) || page.Complete || page.Gap != nil {
				f.Fatalf("with no quorum, an absent key gets %v, and a listing is %+v", err, page)
			}
			if !errors.Is(err, client.ErrGapAfterReboots) || page.Doubt != env.ErrGapAfterReboots.Error() {
				return fmt.Errorf("an absent key gets %v, and a listing is %+v", err, page)
			}
			return nil
		})
	}
}

func TestAFounderThatLosesItsDiskOrItsJournalDoesNotFoundAgain(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*vfs.Mem) *vfs.Mem{
		"emptied":         func(*vfs.Mem) *vfs.Mem { return vfs.NewMem(1 << 40) },
		"journal deleted": func(m *vfs.Mem) *vfs.Mem { m.Remove(journalFile); m.Remove(memoryFile); return m },
		"journal damaged": func(m *vfs.Mem) *vfs.Mem { m.Flip(journalFile, 1); m.Remove(memoryFile); return m },
	} {
		t.Run(name, func(t *testing.T) {
			f, data := newFleet(t), randomBlob(10)
			config := f.config()
			config.StoreSize = 0 // so that no copy betrays its earlier life
			founder := f.start(config)
			f.grow(5).put(f.nodes[1], data)
			config = f.cutPower(founder)
			for _, n := range f.nodes {
				f.cutPower(n)
			}
			config.Disk = harm(config.Disk.(*vfs.Mem))
			f.start(config)
			f.grow(4)
			// Fifteen seconds of gossip, where a founder needs two to prove any key absent.
			for since := f.nodes[0].Status().Round; f.nodes[0].Status().Round < since+8; {
				if err := getOnce(f.nodes[1], blob.KeyOf(data)); !isRetryLater(err) {
					t.Fatalf("among newcomers, a get of the blob ends in: %v", err)
				}
			}
		})
	}
}

func TestANetworkThatNobodyFoundedSaysSoUntilSomebodyDoes(t *testing.T) {
	f := newFleet(t)
	prepared := f.config()
	f.grow(3)
	allSaySo := func(want bool) func() error {
		return func() error {
			for _, n := range f.nodes {
				if status := n.Status(); slices.Contains(status.Troubles, "unfounded") != want {
					return fmt.Errorf("a node's warnings are %q", status.Warnings)
				}
			}
			return nil
		}
	}
	f.eventually(allSaySo(true))
	if _, err := putOnce(f.nodes[0], nil); !isRetryLater(err) {
		t.Fatalf("a put: %v", err)
	}
	f.restart(prepared)
	f.eventually(allSaySo(false))
	f.put(f.nodes[0], randomBlob(10))
	f.expectGet(f.nodes[0], randomBlob(10), client.ErrNotFound)
}

func TestAFoundingRecordThatCannotBeUsedIsKept(t *testing.T) {
	f := newFleet(t)
	prepared := f.config()
	for name, spoil := range map[string]func(*Config) error{
		"another network": func(c *Config) error {
			c.Credential = member.NewIssuer().Issue(c.Credential.Terms)
			return nil
		},
		"no right to store": func(c *Config) error {
			c.Credential = f.issuer.Issue(member.Terms{Campus: "north"})
			return nil
		},
		"a used folder": func(c *Config) error {
			return vfs.WriteFile(c.Disk, memoryFile, []byte(`{"members": [{"id": "0000000000000001", "addr": "127.0.0.1:1"}]}`))
		},
	} {
		config := prepared
		config.Disk = prepared.Disk.(*vfs.Mem).Crash(nil)
		spoilErr := spoil(&config)
		if n, err := Start(config); err == nil {
			t.Errorf("%s: it started (%v)", name, errors.Join(spoilErr, n.Close()))
		} else if !hasFounding(config.Disk) {
			t.Errorf("%s: the record is gone", name)
		}
	}
}

// A hard link is the very file that the authority wrote.
func TestAHardLinkToASpentFoundingRecordFoundsNothing(t *testing.T) {
	issuer, dir, backup := member.NewIssuer(), t.TempDir(), t.TempDir()
	folder, err := vfs.OS(dir)
	linked, linkedErr := vfs.OS(backup)
	if err := errors.Join(err, linkedErr); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(
		Prepare(folder, issuer.Order(member.Order{Kind: member.Found}, time.Now())),
		os.Link(filepath.Join(dir, foundingFile), filepath.Join(backup, foundingFile)),
		eraseFounding(folder),
	); err != nil {
		t.Fatal(err)
	}
	if order, err := readFounding(linked, issuer.Issue(member.Terms{Campus: "north", MayStore: true})); order != nil || err != nil {
		t.Errorf("the link gives %v, %v", order, err)
	}
}

// Root prepares the folder, and the service's account must read all that is in it.
func TestTheServiceIsHandedEveryFileOfAPreparedFolder(t *testing.T) {
	plan, err := service.For(service.Target{System: "linux", UID: "0", Program: "/usr/bin/driftwood"})
	if err != nil {
		t.Fatal(err)
	}
	var handed []string
	for _, file := range plan.Files {
		handed = append(handed, strings.Fields(strings.Join(regexp.MustCompile(`(?m)^ExecStartPre=.*chown .*$`).FindAllString(file.Content, -1), " "))...)
	}
	folder := vfs.NewMem(1 << 30)
	if err := Prepare(folder, member.Order{}); err != nil {
		t.Fatal(err)
	}
	files := 0
	err = folder.List(".", func(name string) {
		if files++; !slices.Contains(handed, "/var/lib/driftwood/"+name) {
			t.Errorf("%s stays root's", name)
		}
	})
	if err != nil || files == 0 {
		t.Fatal(files, err)
	}
}
