package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/gateway/api"
	"driftwood/internal/known"
	"driftwood/internal/peer"
)

// The disk hangs until the test has had its answers, so a call that waits for it never ends.
func TestANodeWhoseDiskHangsAnswersEveryCallAndRecovers(t *testing.T) {
	t.Parallel()
	const large = 9 << 20 // which would lie in a file
	for name, spared := range map[string][]vfs.Op{
		"frozen": {"open", vfs.OpRead, "size", "free", "close"},
		"gone":   nil,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t).grow(4)
			sick, held := f.nodes[1], [][]byte{randomBlob(100), randomBlob(large)}
			for _, data := range held {
				f.put(f.nodes[0], data)
				f.awaitCopies(data, 4)
			}
			var stuck atomic.Int32
			release := sick.config.Disk.(*vfs.Mem).Hang(func(op vfs.Op) bool {
				if slices.Contains(spared, op) {
					return false
				}
				stuck.Add(1)
				return true
			})
			defer release()

			f.answered(
				func() error { _, err := putOnce(sick, randomBlob(large)); return err },
				func() error { return getOnce(sick, blob.KeyOf(held[1])) },
				func() error {
					body, err := sick.Local(context.Background(), blob.KeyOf(held[0]))
					if err != nil {
						return err
					}
					return checkBody(body, blob.KeyOf(held[0]))
				},
			)
			f.eventually(func() error { return demand(troubled(sick, "disk"), "it reports no trouble") })
			fresh := [][]byte{randomBlob(100), randomBlob(large)}
			for _, data := range fresh {
				f.put(f.nodes[0], data)
			}
			for _, data := range slices.Concat(held, fresh) {
				f.get(sick, data)
			}
			before := stuck.Load()
			for range 50 {
				data := randomBlob(100)
				f.put(f.nodes[0], data)
				f.get(sick, data)
				f.get(sick, held[0])
			}
			if more := stuck.Load() - before; more > 10 {
				t.Errorf("150 calls left %d more operations waiting for the disk", more)
			}

			release()
			f.eventually(func() error { return demand(!troubled(sick, "disk"), "its trouble is not over") })
			for _, data := range slices.Concat(held, fresh) {
				f.awaitCopies(data, 4)
			}
		})
	}
}

func TestAPutPassesOverACampusWhoseDisksAllHang(t *testing.T) {
	f := newFleet(t)
	for i := range 18 {
		config := f.config()
		terms := config.Credential.Terms
		terms.Campus = fmt.Sprint("campus-", i%3)
		config.Credential, config.AlwaysOn = f.issuer.Issue(terms), true
		f.start(config)
	}
	f.grow(18).put(f.nodes[0], randomBlob(100))
	f.eventually(func() (err error) {
		publisher := f.nodes[0]
		publisher.loop.enter(func(peer.Time) { err = demand(len(publisher.core.Overlay.Keepers().List) == 18, "it lacks keepers") })
		return err
	})
	// Until then the list in force may be an early one, most of which is on that campus.
	f.eventually(func() error {
		return demand(!slices.ContainsFunc(f.nodes, func(n *Node) bool { return !n.Status().Voting }), "a keeper has no vote")
	})
	for i := 2; i < len(f.nodes); i += 3 {
		defer f.nodes[i].config.Disk.(*vfs.Mem).Hang(func(vfs.Op) bool { return true })()
	}
	if _, err := putOnce(f.nodes[0], randomBlob(100)); err != nil {
		t.Error(err)
	}
}

// answered makes calls side by side, and waits until each has succeeded or said to retry later.
func (f *fleet) answered(calls ...func() error) {
	f.Helper()
	var ended atomic.Int32
	errs := make([]error, len(calls))
	for i, call := range calls {
		go func() {
			defer ended.Add(1)
			if err := call(); !isRetryLater(err) {
				errs[i] = err
			}
		}()
	}
	f.eventually(func() error { return demand(int(ended.Load()) == len(calls), "a call has no answer") })
	if errors.Join(errs...) != nil {
		f.Fatal(errs)
	}
}

func demand(holds bool, otherwise string) error {
	if !holds {
		return errors.New(otherwise)
	}
	return nil
}

func TestANodeStopsWhileItsDiskHangs(t *testing.T) {
	f := newFleet(t).grow(4)
	sick := f.nodes[1]
	defer sick.config.Disk.(*vfs.Mem).Hang(func(vfs.Op) bool { return true })()
	f.put(f.nodes[0], randomBlob(100))
	f.eventually(func() error { return demand(troubled(sick, "disk"), "it reports no trouble") })
	f.answered(sick.Close)
}

func TestABodyWhoseFileFailsHalfwayIsFinishedFromTheNetwork(t *testing.T) {
	t.Parallel()
	const size = 9 << 20 // which lies in a file
	for name, harm := range map[string]func(mem *vfs.Mem, file string) (mend func()){
		"it hangs": func(mem *vfs.Mem, _ string) func() { return mem.Hang(func(vfs.Op) bool { return true }) },
		"it rots":  func(mem *vfs.Mem, file string) func() { mem.Flip(file, size-1); return func() {} },
	} {
		t.Run(name, func(t *testing.T) {
			f, data := newFleet(t).grow(4), randomBlob(size)
			f.put(f.nodes[0], data)
			f.awaitCopies(data, 4)
			sick, key := f.nodes[1], blob.KeyOf(data)
			f.eventually(func() error {
				handle := sick.shelf.InHand(key)
				if handle != nil {
					handle.Close()
				}
				return demand(handle == nil, "it is still in hand")
			})
			var fetched api.Fetched
			if err := f.retry(func() (err error) { fetched, err = sick.Get(t.Context(), key); return err }); err != nil {
				t.Fatal(err)
			}
			defer fetched.Body.Close()
			defer harm(sick.config.Disk.(*vfs.Mem), "store/"+disk.CopyName(key, size))()
			// A busy machine may miss one search's deadline. Without a new body, no read ever goes on.
			var got bytes.Buffer
			f.eventually(func() error { _, err := got.ReadFrom(fetched.Body); return err })
			if !bytes.Equal(got.Bytes(), data) {
				t.Error("wrong bytes")
			}
		})
	}
}

func TestABodyWithNoOtherSourceOutlastsOneReadThatHangs(t *testing.T) {
	f, data := newFleet(t).grow(3), randomBlob(9<<20) // which lies in a file
	f.put(f.nodes[0], data)
	var hung atomic.Bool
	sick := f.nodes[1]
	body, err := sick.Local(t.Context(), blob.KeyOf(data))
	if err != nil {
		t.Fatal(err)
	}
	defer body.Close()
	defer sick.config.Disk.(*vfs.Mem).Hang(func(op vfs.Op) bool { return op == vfs.OpRead && !hung.Swap(true) })()
	if got, err := new(bytes.Buffer).ReadFrom(body); err != nil {
		t.Errorf("the body is cut short, after %d bytes: %v", got, err)
	}
}

func TestABodyWithNoOtherSourceIsWholeOrRefusedThoughItsDiskHangs(t *testing.T) {
	known.Issue(t, "the body is cut short")
	f, data := newFleet(t).grow(3), randomBlob(9<<20) // which lies in a file
	f.put(f.nodes[0], data)
	sick := f.nodes[1]
	body, err := sick.Local(t.Context(), blob.KeyOf(data))
	if err != nil {
		t.Fatal(err)
	}
	defer body.Close()
	defer sick.config.Disk.(*vfs.Mem).Hang(func(vfs.Op) bool { return true })()
	if got, err := new(bytes.Buffer).ReadFrom(body); err != nil {
		t.Errorf("the body is cut short, after %d bytes: %v", got, err)
	}
}

// hangingAfterStatus has the disk hang once an answer's status is settled.
type hangingAfterStatus struct {
	http.ResponseWriter
	hang func()
}

func (w hangingAfterStatus) WriteHeader(status int) {
	w.ResponseWriter.WriteHeader(status)
	w.hang()
}

// No status can be taken back, so all that is left is to end the answer short of its Content-Length.
func TestAClientSeesThatABodyWithNoOtherSourceWasCutShortByItsDisk(t *testing.T) {
	f, data := newFleet(t).grow(3), randomBlob(9<<20) // which lies in a file
	f.put(f.nodes[0], data)
	sick := f.nodes[1]
	hang := func() { t.Cleanup(sick.config.Disk.(*vfs.Mem).Hang(func(vfs.Op) bool { return true })) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		api.New(sick, "").ServeHTTP(hangingAfterStatus{w, hang}, r)
	}))
	defer server.Close()
	answer, err := http.Get(server.URL + "/v1/local/blobs/" + blob.KeyOf(data).String())
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	got, err := io.ReadAll(answer.Body)
	if !errors.Is(err, io.ErrUnexpectedEOF) || answer.ContentLength != int64(len(data)) || !bytes.HasPrefix(data, got) {
		t.Errorf("%s, with %d of %d bytes: %v", answer.Status, len(got), answer.ContentLength, err)
	}
}
