package bulk

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
)

const (
	throughputSize    = 2_000_000
	throughputReaders = 8
	serveFromEnv      = "BULK_SERVE_FROM"
)

// What the serving process tells the readers.
type offers struct {
	URL     string
	Sources []Source
}

// TestExperimentThroughput has a process on one core serve a 2 MB file to eight readers on loopback,
// first as a node does and then as http.FileServer does over TLS, on connections that stay open.
func TestExperimentThroughput(t *testing.T) {
	if dir := os.Getenv(serveFromEnv); dir != "" {
		serveBothWays(t, dir)
		return
	}
	if !*useCable {
		t.Skip("an experiment: run it with -cable")
	}
	dir := t.TempDir()
	must(os.WriteFile(filepath.Join(dir, "body"), randomBody(throughputSize), 0o600))
	var readers []testNode
	var contacts []peer.Contact
	for i := range throughputReaders {
		readers = append(readers, startNode(t, nil, 0))
		contacts = append(contacts, readers[i].contact)
	}
	client := &http.Client{Transport: &http.Transport{
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, MaxIdleConnsPerHost: throughputReaders,
	}}
	for range 3 {
		measureServer(t, "pull", dir, contacts, func(o offers, i int, w io.Writer) {
			value(readers[i].Fetch(t.Context(), request(throughputSize, o.Sources[i]), w))
		})
		measureServer(t, "https", dir, contacts, func(o offers, _ int, w io.Writer) {
			body := value(client.Get(o.URL + "/body")).Body
			value(io.Copy(w, body))
			body.Close()
		})
	}
}

func measureServer(t *testing.T, name, dir string, readers []peer.Contact, get func(offers, int, io.Writer)) {
	server := exec.Command("taskset", "-c", "0", os.Args[0], "-test.run", t.Name())
	server.Env = append(os.Environ(), serveFromEnv+"="+dir)
	in, out := value(server.StdinPipe()), value(server.StdoutPipe())
	must(server.Start())
	must(json.NewEncoder(in).Encode(readers))
	var o offers
	must(json.NewDecoder(out).Decode(&o))

	began := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	var got counter
	var group sync.WaitGroup
	for i := range readers {
		group.Go(func() {
			for ctx.Err() == nil {
				get(o, i, &got)
			}
		})
	}
	group.Wait()
	took, gigabytes := time.Since(began), float64(got.Load())/1e9
	in.Close()
	must(server.Wait())
	fmt.Printf("%-5s %4.0f MB/s; the server's seconds per GB: %.2f user, %.2f system\n", name, 1000*gigabytes/took.Seconds(),
		server.ProcessState.UserTime().Seconds()/gigabytes, server.ProcessState.SystemTime().Seconds()/gigabytes)
}

func serveBothWays(t *testing.T, dir string) {
	node := startNodeWith(t, netip.MustParseAddr("127.0.0.1"), func(blob.Key) (Body, int64, error) {
		file, err := os.Open(filepath.Join(dir, "body"))
		return file, throughputSize, err
	})
	web := httptest.NewTLSServer(http.FileServer(http.Dir(dir)))
	defer web.Close()
	var readers []peer.Contact
	must(json.NewDecoder(os.Stdin).Decode(&readers))
	o := offers{URL: web.URL}
	for _, reader := range readers {
		source := node.offer(throughputSize, testNode{contact: reader})
		source.SameCampus = true
		o.Sources = append(o.Sources, source)
	}
	must(json.NewEncoder(os.Stdout).Encode(o))
	io.Copy(io.Discard, os.Stdin)
}
