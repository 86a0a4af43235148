package bench

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/dustin/go-humanize"

	"driftwood/client"
	"driftwood/internal/localnet"
)

type blob struct {
	key  string
	data []byte
}

func newBlob(size int) blob {
	data := make([]byte, size)
	cryptorand.Read(data)
	return blob{client.KeyOf(data), data}
}

func (b blob) put(c *caller) error {
	answer, err := c.call(http.MethodPut, "/v1/blobs/"+b.key, "", b.data)
	if err != nil {
		return err
	}
	text, err := io.ReadAll(answer)
	if err != nil {
		return err
	}
	var receipt client.Receipt
	if json.Unmarshal(text, &receipt) != nil || receipt.Key != b.key || len(receipt.Holders) < 3 {
		return fmt.Errorf("the receipt is wrong: %s", text)
	}
	return nil
}

func (b blob) get(c *caller) error { return c.get("/v1/blobs/"+b.key, "", bytes.NewReader(b.data)) }

func (b blob) getRange(c *caller) error {
	const length = 1 << 10
	from := rand.IntN(len(b.data) - length)
	return c.get("/v1/blobs/"+b.key, fmt.Sprintf("Range: bytes=%d-%d\r\n", from, from+length-1), bytes.NewReader(b.data[from:from+length]))
}

// A set is blobs of one size.
type set []blob

func newSet(size, count int) set {
	s := make(set, count)
	for i := range s {
		s[i] = newBlob(size)
	}
	return s
}

func (s set) put(c *caller, number int) error       { return s[number].put(c) }
func (s set) getInTurn(c *caller, number int) error { return s[number%len(s)].get(c) }

// getUnevenly follows Zipf's law: a few blobs are far busier than the rest.
func (s set) getUnevenly(c *caller, _ int) error {
	return s[int(math.Pow(float64(len(s)), rand.Float64()))-1].get(c)
}

func timeBlobs(ctx context.Context, r *rig) error {
	for _, size := range r.Sizes {
		if err := timeSize(ctx, r, size); err != nil {
			return err
		}
	}
	return nil
}

func timeSize(ctx context.Context, r *rig, size int) error {
	const mostBlobs, mostBytes, mostAtOnce = 5000, 512 << 20, 32 << 20
	blobs, crowd := newSet(size, min(mostBlobs, mostBytes/size)), min(32, max(4, mostAtOnce/size))
	publisher, err := r.warmLaptop(ctx)
	if err != nil {
		return err
	}
	defer r.network.Kill(publisher)
	// Gets in turn then all come from other nodes, and are still written to the cache.
	reader, err := r.warmLaptop(ctx, "--cache-size", fmt.Sprint(max(size, 4<<10)*max(1, len(blobs)/16)))
	if err != nil {
		return err
	}
	defer r.network.Kill(reader)
	loads := []load{
		{name: "put", at: publisher, clients: crowd, calls: len(blobs), do: blobs.put, after: r.awaitCalm},
		{name: "get", at: reader, clients: 1, do: blobs.getInTurn},
		{name: "get", at: reader, clients: crowd, do: blobs.getInTurn},
		{name: "uneven get", at: reader, clients: crowd, do: blobs.getUnevenly},
	}
	if size >= 1<<20 {
		loads = append(loads, load{name: "range of", at: reader, clients: 1, do: func(c *caller, _ int) error { return blobs[0].getRange(c) }})
	}
	for _, l := range loads {
		l.name = fmt.Sprintf("%s %s x%d", l.name, humanize.IBytes(uint64(size)), l.clients)
		if err := r.time(ctx, l); err != nil {
			return err
		}
	}
	return nil
}

// warmLaptop is one that has made some puts, and so has met the keepers.
func (r *rig) warmLaptop(ctx context.Context, flags ...string) (*localnet.Node, error) {
	node, err := r.laptop(ctx, flags...)
	if err == nil {
		_, _, err = load{at: node, clients: 1, calls: r.Keepers, do: newSet(16, r.Keepers).put}.run(ctx, 0)
	}
	return node, err
}

// timeFirstCalls reports the worst of some nodes' first calls, made the moment that each is ready, beside their later ones.
func timeFirstCalls(ctx context.Context, r *rig) error {
	const nodes, later = 3, 9
	for _, size := range r.Sizes {
		blobs := newSet(size, nodes*(1+later))
		for _, l := range []load{{name: "put", do: blobs.put}, {name: "get", do: blobs.getInTurn}} {
			var first, usual time.Duration
			for i := range nodes {
				r.awaitCalm(ctx)
				node, err := r.laptop(ctx)
				if err != nil {
					return err
				}
				began := time.Now()
				waits, _, err := load{at: node, clients: 1, calls: 1 + later, do: func(c *caller, number int) error {
					if number == 1 {
						first = max(first, time.Since(began))
					}
					return l.do(c, i*(1+later)+number)
				}}.run(ctx, 0)
				if err != nil {
					return err
				}
				usual = max(usual, waits[len(waits)/2])
			}
			name := fmt.Sprintf("%s %s at a new node: ", l.name, humanize.IBytes(uint64(size)))
			r.report(name+"the first, ms", ms(first))
			r.report(name+"later, ms", ms(usual))
		}
	}
	return nil
}

func timeIdling(ctx context.Context, r *rig) error {
	laptop, err := r.laptop(ctx)
	if err != nil {
		return err
	}
	settling, watched := 10*r.Span, 7*r.Span
	pause(ctx, settling)
	front, back := usageOf(laptop), usageOf(r.keepers...)
	pause(ctx, watched)
	report := func(name string, before usage, nodes ...*localnet.Node) {
		used, seconds := usageOf(nodes...).since(before), watched.Seconds()*float64(len(nodes))
		r.report(name+": CPU-ms a second", ms(used.cpu)/seconds)
		r.report(name+": wake-ups a second", float64(used.wakeUps)/seconds)
		r.report(name+": MB of its own", ownMemoryMB(nodes[0]))
	}
	report("idle laptop", front, laptop)
	report("idle keeper", back, r.keepers...)
	return ctx.Err()
}
