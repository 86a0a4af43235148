package bench

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/localnet"
)

var errWrongBytes = errors.New("the answer is not what was put")

// A caller is one client's connection. It shares the machine with the nodes, so it does without the goroutines of an http.Transport.
type caller struct {
	net.Conn
	answers   *bufio.Reader
	got, want []byte
}

func dial(node *localnet.Node) (*caller, error) {
	const bufferSize = 128 << 10
	conn, err := net.Dial("tcp", node.API)
	return &caller{conn, bufio.NewReader(conn), make([]byte, bufferSize), make([]byte, bufferSize)}, err
}

// call returns the body of a successful answer, which must be read to its end before the next call.
func (c *caller) call(method, path, header string, body []byte) (io.Reader, error) {
	const head = "%s %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n%s\r\n"
	request := net.Buffers{fmt.Appendf(nil, head, method, path, len(body), header), body}
	if _, err := request.WriteTo(c.Conn); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(c.answers, nil)
	if err != nil {
		return nil, err
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return response.Body, nil
	}
	why, _ := io.ReadAll(response.Body) // the status says enough
	if response.StatusCode == http.StatusServiceUnavailable {
		return nil, fmt.Errorf("%w: %s", client.ErrRetryLater, why)
	}
	return nil, fmt.Errorf("%s %s: %s: %s", method, path, response.Status, why)
}

// get checks that an answer is want, and no more.
func (c *caller) get(path, header string, want io.Reader) error {
	answer, err := c.getStart(path, header, want)
	if err != nil {
		return err
	}
	if n, err := answer.Read(c.got); n > 0 || err != io.EOF {
		return errWrongBytes
	}
	return nil
}

// getStart checks that an answer begins with want, and returns the rest.
func (c *caller) getStart(path, header string, want io.Reader) (io.Reader, error) {
	answer, err := c.call(http.MethodGet, path, header, nil)
	if err != nil {
		return nil, err
	}
	for {
		n, err := want.Read(c.want)
		if n == 0 && err == io.EOF {
			return answer, nil
		} else if n == 0 {
			return nil, err
		}
		if _, err := io.ReadFull(answer, c.got[:n]); err != nil {
			return nil, err
		}
		if !bytes.Equal(c.got[:n], c.want[:n]) {
			return nil, errWrongBytes
		}
	}
}

// A load is clients that each make one call after another at one node.
type load struct {
	name    string
	at      *localnet.Node
	clients int
	calls   int // in all. With zero they go on for the span
	do      func(c *caller, number int) error
	after   func(context.Context) // may be nil. What the nodes do until it returns counts as the calls' work
}

// time runs a load, and reports its rate, its waits and what a call costs.
func (r *rig) time(ctx context.Context, l load) error {
	var profiles errgroup.Group
	for _, node := range append([]*localnet.Node{l.at}, r.keepers...) {
		profiles.Go(func() error { return r.profile(ctx, l.name, node) })
	}
	front, back, began := usageOf(l.at), usageOf(r.keepers...), time.Now()
	waits, refused, err := l.run(ctx, r.Span)
	if err != nil {
		return fmt.Errorf("%s: %w", l.name, err)
	}
	calls := float64(len(waits))
	r.report(l.name+": a second", calls/time.Since(began).Seconds())
	if l.after != nil {
		l.after(ctx)
	}
	r.report(l.name+": p50, ms", ms(waits[len(waits)/2]))
	r.report(l.name+": p99, ms", ms(waits[len(waits)*99/100]))
	r.report(l.name+": CPU-ms, laptop", ms(usageOf(l.at).since(front).cpu)/calls)
	r.report(l.name+": CPU-ms, keepers", ms(usageOf(r.keepers...).since(back).cpu)/calls)
	if refused > 0 {
		r.report(l.name+": told to retry", float64(refused))
	}
	return profiles.Wait()
}

// run returns the waits in order, of which there is at least one. A call that is refused is made again, within its wait.
func (l load) run(ctx context.Context, span time.Duration) (_ []time.Duration, refusals int64, _ error) {
	var next, refused atomic.Int64
	end, waits := time.Now().Add(span), make([][]time.Duration, l.clients)
	wanted := func(number int) bool { return number < max(l.calls, 1) || l.calls == 0 && time.Now().Before(end) }
	clients, ctx := errgroup.WithContext(ctx)
	for i := range waits {
		clients.Go(func() error {
			c, err := dial(l.at)
			if err != nil {
				return err
			}
			defer c.Close()
			for number := int(next.Add(1) - 1); wanted(number) && ctx.Err() == nil; number = int(next.Add(1) - 1) {
				began := time.Now()
				err := l.do(c, number)
				for errors.Is(err, client.ErrRetryLater) && time.Since(began) < patience && ctx.Err() == nil {
					refused.Add(1)
					pause(ctx, 50*time.Millisecond)
					err = l.do(c, number)
				}
				if err != nil {
					return err
				}
				waits[i] = append(waits[i], time.Since(began))
			}
			return ctx.Err()
		})
	}
	err := clients.Wait()
	return slices.Sorted(slices.Values(slices.Concat(waits...))), refused.Load(), err
}

func (r *rig) profile(ctx context.Context, row string, node *localnet.Node) error {
	if r.Profiles == "" {
		return nil
	}
	response, err := node.Client.Do(ctx, http.MethodGet, fmt.Sprint("/v1/profile/cpu?seconds=", max(1, int(r.Span.Seconds()))), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.Profiles, row+" "+node.Name+".pprof"), profile, 0o644)
}
