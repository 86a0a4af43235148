package shelf

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/cache"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/store"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/env"
	"driftwood/internal/traffic"
	"driftwood/internal/transport/bulk"
	"driftwood/internal/transport/datagram"
)

// These tests join shelves by the real transport, over loopback.

const lectureSize = 20*blob.BlockSize + 1234

var lecture = func() []byte {
	b := make([]byte, lectureSize)
	rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

var lectureKey = blob.KeyOf(lecture)

func listen(t *testing.T, open func(context.Context, blob.Key, traffic.Class) (bulk.Body, int64, error)) (*bulk.Transport, peer.Identity) {
	socket, err := datagram.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	transport := bulk.New(bulk.Config{Socket: socket, Open: open})
	t.Cleanup(func() { socket.Close(); transport.Close() })
	go socket.Serve(func(netip.AddrPort, time.Duration, []byte) {}, transport.Receive)
	return transport, peer.Identity{Contact: peer.Contact{ID: ring.ID(socket.Addr().Port()), Addr: socket.Addr()}}
}

type member struct {
	*Shelf
	id peer.Identity
	fs *vfs.Mem
}

func newMember(t *testing.T, memory int64) member {
	fs, roomy := vfs.NewMem(1<<30), disk.Limits{Size: 1 << 28}
	config := Config{Log: slog.New(slog.DiscardHandler), Enter: func(call func(peer.Time)) { call(0) }, Changed: func(peer.Time, blob.Key, bool) {}}
	config.Spool, _ = spool.Open(fs, memory, roomy)
	config.Store, _ = store.Open(fs, config.Spool, roomy)
	config.Cache, _ = cache.Open(fs, config.Spool, roomy)
	m := member{Shelf: New(config), fs: fs}
	m.Transport, m.id = listen(t, m.Upload)
	t.Cleanup(m.Close)
	return m
}

// sourceOf has so many of the pieces, and never gets more.
func sourceOf(t *testing.T, pieces [][]byte, has int, reader member) env.Source {
	chain := slices.Concat(pieces...)
	transport, id := listen(t, func(context.Context, blob.Key, traffic.Class) (bulk.Body, int64, error) {
		return struct {
			io.ReaderAt
			io.Closer
		}{bytes.NewReader(chain), io.NopCloser(nil)}, int64(len(chain)), nil
	})
	relay := transport.Relay(lectureKey, int64(len(chain)))
	relay.Grow(has)
	return env.Source{Contact: id.Contact, Offer: env.Offer{Size: lectureSize, Ticket: relay.Grant(reader.id)}}
}

func (m member) offerTo(t *testing.T, reader member) env.Source {
	offer, ok := m.Offer(lectureKey, reader.id)
	if !ok {
		t.Fatal("no offer")
	}
	return env.Source{Contact: m.id.Contact, Offer: offer, Near: true}
}

// get checks the bytes of a success.
func (m member) get(t *testing.T, from env.Source) (env.Transfer, <-chan env.Fetched) {
	outcome := make(chan env.Fetched, 1)
	return m.Fetch(lectureKey, from.Size, env.ForClient, from, func(_ peer.Time, f env.Fetched) {
		if f.Err == nil {
			var got bytes.Buffer
			f.Body.(*Handle).WriteTo(&got)
			if !bytes.Equal(got.Bytes(), lecture) {
				t.Error("wrong bytes")
			}
		}
		outcome <- f
	}), outcome
}

func eventually(holds func() bool) {
	for !holds() {
		time.Sleep(time.Millisecond)
	}
}

func (m member) awaitPieces(pieces int) {
	eventually(func() bool {
		h, _ := m.Holds(lectureKey)
		return blob.Blocks(h.Proven) == pieces
	})
}

func (m member) isEmpty() bool {
	memory, disk := m.Spool.InUse()
	return memory+disk == 0
}

func TestARelayChangesItsSourceAndKeepsItsReaders(t *testing.T) {
	for _, memory := range []int64{1 << 24, 0} {
		home, first, second := newMember(t, memory), newMember(t, memory), newMember(t, memory)
		upstream, atHome := home.get(t, sourceOf(t, blob.Pieces(lecture), 8, home))
		_, atFirst := first.get(t, home.offerTo(t, first))
		_, atSecond := second.get(t, first.offerTo(t, second))
		second.awaitPieces(8)
		upstream.Cancel()
		<-atHome

		_, atHome = home.get(t, sourceOf(t, blob.Pieces(lecture), 21, home))
		if f := <-atHome; f.Err != nil || f.Shares[0].Bytes != 13*blob.BlockSize {
			t.Errorf("the second source was to send only the rest: %+v", f)
		}
		for _, outcome := range []<-chan env.Fetched{atFirst, atSecond} {
			if f := <-outcome; f.Err != nil || f.Shares[0].Bytes != lectureSize {
				t.Errorf("a reader had %+v", f)
			}
		}
		eventually(func() bool { return home.isEmpty() && first.isEmpty() && second.isEmpty() })
	}
}

func TestAWrongBlockGoesNoFurtherAndOnlyItsSenderIsBlamed(t *testing.T) {
	home, reader := newMember(t, 1<<24), newMember(t, 1<<24)
	spoilt := blob.Pieces(lecture)
	spoilt[5][1000]++
	_, atHome := home.get(t, sourceOf(t, spoilt, 21, home))
	_, atReader := reader.get(t, home.offerTo(t, reader))
	if f := <-atHome; !errors.Is(f.Err, env.ErrWrongBytes) || f.Shares[0].Fault != env.Lied || blob.Blocks(f.Shares[0].Bytes) != 5 {
		t.Fatalf("from the liar: %+v", f)
	}
	home.get(t, sourceOf(t, blob.Pieces(lecture), 21, home))
	if f := <-atReader; f.Err != nil || f.Shares[0].Fault == env.Lied {
		t.Errorf("behind the relay: %+v", f)
	}
}

func TestABodyThatIsGivenUpRefusesItsReaders(t *testing.T) {
	for name, end := range map[string]func(member){
		"discarded":  func(m member) { m.Discard(lectureKey) },
		"taken down": func(m member) { m.Ban(lectureKey) },
	} {
		home, reader := newMember(t, 1<<24), newMember(t, 1<<24)
		upstream, _ := home.get(t, sourceOf(t, blob.Pieces(lecture), 3, home))
		_, atReader := reader.get(t, home.offerTo(t, reader))
		reader.awaitPieces(3)
		end(home)
		upstream.Cancel()
		if f := <-atReader; f.Err == nil || f.Shares[0].Fault != env.Refused {
			t.Errorf("%s: the reader had %+v", name, f)
		}
		if _, held := home.Holds(lectureKey); held {
			t.Errorf("%s: it is still held", name)
		}
		eventually(home.isEmpty)
	}
}

func TestAFalseSizeDisplacesNoProvenBlock(t *testing.T) {
	home := newMember(t, 1<<24)
	boaster := sourceOf(t, nil, 0, home)
	boaster.Size = blob.MaxSize
	home.get(t, boaster)
	home.get(t, sourceOf(t, blob.Pieces(lecture), 3, home))
	home.awaitPieces(3)
	_, outcome := home.get(t, boaster)
	f := <-outcome
	if h, _ := home.Holds(lectureKey); f.Err == nil || h.Size != lectureSize {
		t.Errorf("it gave %v, and left %+v", f.Err, h)
	}
}

func TestASmallBodyComesInItsOfferAndIsChecked(t *testing.T) {
	holder := newMember(t, 1<<24)
	for _, enclosed := range [][]byte{[]byte("another body!"), body} {
		outcome := make(chan error)
		holder.Fetch(key, int64(len(body)), env.ForPut, env.Source{Offer: env.Offer{Body: enclosed}}, func(_ peer.Time, f env.Fetched) { outcome <- f.Err })
		if err := <-outcome; errors.Is(err, env.ErrWrongBytes) == bytes.Equal(enclosed, body) {
			t.Fatalf("%q gave %v", enclosed, err)
		}
	}
	offers := make(chan env.Offer, 1)
	holder.Enclose(0, key, holder.id, env.MaxEnclosed, func(_ peer.Time, o env.Offer, _ bool) { offers <- o })
	if o := <-offers; !bytes.Equal(o.Body, body) || o.Ticket != nil {
		t.Errorf("the offer is %+v", o)
	}
}

func (m member) storeLecture(t *testing.T) {
	stored := make(chan error)
	m.Fetch(lectureKey, lectureSize, env.ForPut, sourceOf(t, blob.Pieces(lecture), 21, m), func(_ peer.Time, f env.Fetched) { stored <- f.Err })
	if err := <-stored; err != nil {
		t.Fatal(err)
	}
}

func TestAnUploadFindsRotWithoutHashing(t *testing.T) {
	holder := newMember(t, 1<<24)
	holder.storeLecture(t)
	holder.fs.Flip("store/"+disk.CopyName(lectureKey, lectureSize), 3*blob.BlockSize)
	if _, _, err := holder.Upload(t.Context(), lectureKey, traffic.Client); err == nil || holder.keeps(lectureKey) {
		t.Errorf("it gave %v, and the copy is kept: %v", err, holder.keeps(lectureKey))
	}
}

func TestAClientSharesNoBodyOfWhichOnlyTheChecksumsAreRight(t *testing.T) {
	holder, forged := newMember(t, 1<<24), bytes.Clone(lecture)
	holder.storeLecture(t)
	for i, b := range []byte{0xf1, 0x76, 0xec, 0x05, 0x01} { // the checksum's own polynomial
		forged[i] ^= b
	}
	vfs.WriteFile(holder.fs, "store/"+disk.CopyName(lectureKey, lectureSize), forged)
	upload, _, err := holder.Upload(t.Context(), lectureKey, traffic.Client)
	if err != nil {
		t.Fatalf("the upload hashed the body: %v", err)
	}
	defer upload.Close()
	if _, err := holder.Open(t.Context(), lectureKey); !errors.Is(err, spool.ErrCorrupt) {
		t.Errorf("a client's read gave %v", err)
	}
}
