package bulk

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
)

const (
	// patience is how long either end waits for the other to move. It covers one lost SYN.
	patience = 2 * time.Second
	// maxUploads bounds the connections being served.
	maxUploads = 256
	// copyBuffer is a few TLS records.
	copyBuffer = 64 << 10
)

// Transport serves and fetches bodies over TLS 1.3, on the TCP port that matches the node's UDP port.
// Its methods may be called from several goroutines.
type Transport struct {
	config         Config
	grants         grants
	listener       net.Listener
	stop           context.CancelFunc
	serving        sync.WaitGroup
	sent, received atomic.Int64
}

// opening is what a reader sends after the handshake. The source answers with its own proof, and
// then the body from Offset on.
type opening struct {
	Name   ticketName
	Offset int64
	Proof  [sha256.Size]byte
}

// New starts serving.
func New(config Config) (*Transport, error) {
	certificate, err := throwawayCertificate()
	if err != nil {
		return nil, err
	}
	listener, err := tls.Listen("tcp", config.Socket.Addr().String(), &tls.Config{
		Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true,
	})
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	t := &Transport{config: config, grants: grants{byName: map[ticketName]*grant{}}, listener: listener, stop: stop}
	t.serving.Go(func() { t.accept(ctx) })
	return t, nil
}

// Close ends all uploads. It leaves the socket open.
func (t *Transport) Close() error {
	t.stop()
	defer t.serving.Wait()
	return t.listener.Close()
}

// Grant makes a ticket for reader to fetch key with, as often as it likes for two minutes. It does no I/O.
func (t *Transport) Grant(key blob.Key, size int64, reader peer.Contact) []byte {
	ticket := t.grants.add(key, size)
	return ticket[:]
}

// Receive takes the socket's bulk datagrams, for which this transport has no use.
func (t *Transport) Receive(from netip.AddrPort, datagram []byte) {}

// Stats returns the totals so far.
func (t *Transport) Stats() Stats { return Stats{Sent: t.sent.Load(), Received: t.received.Load()} }

func (t *Transport) accept(ctx context.Context) {
	slots := make(chan struct{}, maxUploads)
	for {
		slots <- struct{}{}
		conn, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // out of file descriptors, most likely
			<-slots
			time.Sleep(patience / 20)
			continue
		}
		t.serving.Go(func() {
			defer func() { <-slots }()
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			t.serve(conn.(*tls.Conn))
		})
	}
}

// serve says nothing about a failure: the reader sees the connection close, and turns elsewhere.
func (t *Transport) serve(conn *tls.Conn) {
	conn.SetDeadline(time.Now().Add(2 * patience))
	var o opening
	if binary.Read(conn, binary.BigEndian, &o) != nil {
		return
	}
	g, ok := t.grants.find(o.Name)
	if !ok || !hmac.Equal(o.Proof[:], proof(conn, g.ticket, "reader")) || o.Offset < 0 || o.Offset > g.size {
		return
	}
	body, size, err := t.config.Open(g.key)
	if err != nil {
		return
	}
	defer body.Close()
	if _, err := conn.Write(proof(conn, g.ticket, "source")); err != nil || size != g.size {
		return
	}
	n, _ := io.CopyBuffer(impatient{conn}, io.NewSectionReader(body, o.Offset, size-o.Offset), make([]byte, copyBuffer))
	t.sent.Add(n)
}

// proof shows that one end of this very connection knows the ticket's secret.
func proof(conn *tls.Conn, t ticket, role string) []byte {
	state := conn.ConnectionState()
	binding, err := state.ExportKeyingMaterial("EXPORTER-driftwood-"+role, nil, sha256.Size)
	if err != nil {
		panic(err) // TLS 1.3 can always export
	}
	mac := hmac.New(sha256.New, t.secret())
	mac.Write(binding)
	return mac.Sum(nil)
}

// throwawayCertificate satisfies TLS. It proves nothing: the ticket does that.
func throwawayCertificate() (tls.Certificate, error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return tls.Certificate{}, err
	}
	template := &x509.Certificate{}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}, err
}

// impatient fails any read or write that makes no progress.
type impatient struct{ conn net.Conn }

func (i impatient) Read(p []byte) (int, error) {
	i.conn.SetDeadline(time.Now().Add(patience))
	return i.conn.Read(p)
}

func (i impatient) Write(p []byte) (int, error) {
	// A writer wakes only when much of the kernel's buffer has drained, which takes longer.
	i.conn.SetDeadline(time.Now().Add(15 * patience))
	return i.conn.Write(p)
}
