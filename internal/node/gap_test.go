package node

import (
	"archive/zip"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/keyfile"
	"driftwood/internal/ring"
)

// awaitAbsent waits until every node gives one answer for a key that nobody has put, and lists notes to match.
// A 404 on the way is wrong, unless that is the answer.
func (f *fleet) awaitAbsent(want error) {
	f.Helper()
	for _, n := range f.nodes {
		f.eventually(func() error {
			err := explain(getOnce(n, blob.KeyOf(randomBlob(8))))
			if !errors.Is(err, want) && errors.Is(err, client.ErrNotFound) {
				f.Fatal("an absent key gets 404 in a gap")
			}
			page, _ := n.List(f.Context(), blob.LabelFor("unknown").FirstKey(0))
			if !errors.Is(err, want) || !errors.Is(page.Gap, want) && want != client.ErrNotFound || page.Complete != (want == client.ErrNotFound) {
				return fmt.Errorf("an absent key gets %v, and a listing is %+v", err, page)
			}
			return nil
		})
	}
}

func (f *fleet) sign(o member.Order) member.Order { return f.issuer.Order(o, time.Now()) }

// vouch is for a fleet that fits one page of the roll.
func (f *fleet) vouch(sign func(member.Order) member.Order) {
	f.Helper()
	roll, err := f.nodes[0].CallRoll(f.Context(), 0)
	for _, order := range member.NamingRuns(member.Vouch, slices.Concat(roll.Running, roll.Unvouched)) {
		err = errors.Join(err, f.nodes[0].Submit(sign(order).Marshal()))
	}
	if err != nil {
		f.Fatal(err)
	}
}

func TestAFounderThatStartsLateBeginsInAGap(t *testing.T) {
	f := newFleet(t)
	f.founded = true
	first := f.config()
	if err := Prepare(first.Disk, f.issuer.Order(member.Order{Kind: member.Found}, time.Now().Add(-11*time.Minute))); err != nil {
		t.Fatal(err)
	}
	f.start(first)
	f.grow(4).put(f.nodes[1], randomBlob(8))
	f.awaitAbsent(client.ErrGapAfterReboots)
	f.vouch(f.sign)
	f.awaitAbsent(client.ErrNotFound)
}

// The archive has a throwaway network of four keepers on one campus, as the last program of data format 3 left it.
// They had taken "blob 0" to "blob 4", and the takedown of the last.
func startFormat3(t *testing.T) (*fleet, *authority.Authority) {
	f, dir := newFleet(t), t.TempDir()
	f.founded = true
	archive, err := zip.OpenReader("testdata/format-3.zip")
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(os.CopyFS(dir, archive), archive.Close()); err != nil {
		t.Fatal(err)
	}
	for i := range 4 {
		home := filepath.Join(dir, fmt.Sprint(i))
		credential, loadErr := keyfile.Load(filepath.Join(home, "credential"))
		folder, err := vfs.OS(filepath.Join(home, "data"))
		// With no copy of it left, only its record keeps this blob from a 404.
		if err := errors.Join(loadErr, err, os.Remove(filepath.Join(home, "data", "store", blob.KeyOf(oldBlob(3)).String()+".6"))); err != nil {
			t.Fatal(err)
		}
		f.restart(Config{Credential: credential, Disk: folder, StoreSize: 1 << 30, CacheSize: 1 << 30, Listen: netip.AddrPortFrom(f.ip, 0)})
	}
	issuer, err := authority.Open(filepath.Join(dir, "authority"))
	if err != nil {
		t.Fatal(err)
	}
	return f, issuer
}

func oldBlob(i int) []byte { return fmt.Append(nil, "blob ", i) }

// Four keepers and one name: nothing shows that the order gave up no quorum.
func TestAWriteOffByTheOldProgramLeavesAGapAtTheUpgrade(t *testing.T) {
	f, issuer := startFormat3(t)
	old := member.WriteOffsOf([]ring.ID{1})[0]
	old.Kind = 3
	old, err := issuer.Order(old, time.Now().Add(-time.Hour))
	for _, n := range f.nodes {
		err = errors.Join(err, n.Submit(old.Marshal()))
	}
	if err != nil {
		t.Fatal(err)
	}
	f.awaitAbsent(client.ErrGapAfterWriteOff)
}

func TestFoldersOfFormat3StartWithNothingLost(t *testing.T) {
	f, issuer := startFormat3(t)
	for i := range 3 {
		if copies := f.copies(oldBlob(i)); copies != 4 {
			t.Errorf("blob %d has %d copies", i, copies)
		}
	}
	f.put(f.nodes[0], randomBlob(8))
	f.awaitAbsent(client.ErrGapAfterReboots)

	f.vouch(func(o member.Order) member.Order { o, _ = issuer.Order(o, time.Now()); return o })
	f.awaitAbsent(client.ErrNotFound)
	for _, n := range f.nodes {
		if err := getOnce(n, blob.KeyOf(oldBlob(3))); !isRetryLater(err) {
			t.Errorf("a blob of which only the record is left gets %v", err)
		}
		if err := getOnce(n, blob.KeyOf(oldBlob(4))); !errors.Is(err, client.ErrGone) {
			t.Errorf("a blob that was taken down gets %v", err)
		}
	}
}

func TestAWriteOffThatTheOldProgramSignsAfterTheUpgradeIsRefused(t *testing.T) {
	f, issuer := startFormat3(t)
	old := member.WriteOffsOf([]ring.ID{1})[0]
	old.Kind = member.LegacyWriteOff
	old, err := issuer.Order(old, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	if err := f.nodes[0].Submit(old.Marshal()); !errors.Is(err, client.ErrForbidden) {
		t.Errorf("the order was answered with %v", err)
	}
}
