package bulk

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"
)

// Fetch writes the body to w, in order. It reads from one source at a time, in the order of their
// arrival, and resumes at the next when one fails. It returns ErrStalled when none is left.
func (t *Transport) Fetch(ctx context.Context, request Request, w io.Writer) (Report, error) {
	var report Report
	out := &progress{w: w, began: time.Now()}
	for out.bytes < request.Size {
		source, err := nextSource(ctx, request.Sources)
		if err != nil {
			return report, err
		}
		before := out.bytes
		err = download(ctx, source, request.Size, out)
		t.received.Add(out.bytes - before)
		report.FirstByte = out.firstByte
		failed := err != nil && out.err == nil && ctx.Err() == nil
		report.Shares = append(report.Shares, Share{Contact: source.Contact, Bytes: out.bytes - before, Failed: failed})
		if err != nil && !failed {
			return report, errors.Join(out.err, ctx.Err())
		}
	}
	return report, nil
}

func nextSource(ctx context.Context, sources <-chan Source) (Source, error) {
	select {
	case source, ok := <-sources:
		if ok {
			return source, nil
		}
	case <-time.After(patience / 2):
	case <-ctx.Done():
		return Source{}, ctx.Err()
	}
	return Source{}, ErrStalled
}

// download fetches what out still lacks.
func download(ctx context.Context, source Source, size int64, out *progress) error {
	if len(source.Ticket) != len(ticket{}) {
		return errors.New("malformed ticket")
	}
	t := ticket(source.Ticket)
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: patience}, Config: &tls.Config{
		MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.X25519},
		InsecureSkipVerify: true, // the proofs below authenticate the connection
	}}
	dialed, err := dialer.DialContext(ctx, "tcp", source.Addr.String())
	if err != nil {
		return err
	}
	conn := dialed.(*tls.Conn)
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	o := opening{Name: t.name(), Offset: out.bytes, Proof: [sha256.Size]byte(proof(conn, t, "reader"))}
	if err := binary.Write(impatient{conn}, binary.BigEndian, o); err != nil {
		return err
	}
	var theirs [sha256.Size]byte
	if _, err := io.ReadFull(impatient{conn}, theirs[:]); err != nil {
		return err
	}
	if !hmac.Equal(theirs[:], proof(conn, t, "source")) {
		return errors.New("the source does not know the ticket")
	}
	_, err = io.CopyN(out, impatient{conn}, size-out.bytes)
	return err
}

// progress tells the caller's failures from a source's.
type progress struct {
	w         io.Writer
	began     time.Time
	firstByte time.Duration
	bytes     int64
	err       error
}

func (p *progress) Write(b []byte) (n int, err error) {
	if p.bytes == 0 {
		p.firstByte = time.Since(p.began)
	}
	n, p.err = p.w.Write(b)
	p.bytes += int64(n)
	return n, p.err
}
