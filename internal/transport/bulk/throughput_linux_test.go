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
	"driftwood/internal/traffic"
)

const (
	throughputSize    = 2_000_000
	throughputReaders = 8
	serveFromEnv      = "BULK_SERVE_FROM"
)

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
	for range throughputReaders {
		readers = append(readers, startNode(t, nil, 0))
	}
	client := &http.Client{Transport: &http.Transport{
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, MaxIdleConnsPerHost: throughputReaders,
	}}
	for range 3 {
		measureServer(t, "pull", dir, func(url string, i int, w io.Writer) {
			body := value(client.Get(url + "/offer?to=" + readers[i].contact.Addr.String())).Body
			defer body.Close()
			var source Source
			must(json.Unmarshal(value(io.ReadAll(body)), &source))
			value(readers[i].Fetch(t.Context(), request(throughputSize, source), w))
		})
		measureServer(t, "https", dir, func(url string, _ int, w io.Writer) {
			body := value(client.Get(url + "/body")).Body
			value(io.Copy(w, body))
			body.Close()
		})
	}
}

func measureServer(t *testing.T, name, dir string, get func(string, int, io.Writer)) {
	server := exec.Command("taskset", "-c", "0", os.Args[0], "-test.run", t.Name())
	server.Env = append(os.Environ(), serveFromEnv+"="+dir)
	in, out := value(server.StdinPipe()), value(server.StdoutPipe())
	must(server.Start())
	var url string
	value(fmt.Fscanln(out, &url))

	began := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	var got counter
	var group sync.WaitGroup
	for i := range throughputReaders {
		group.Go(func() {
			for ctx.Err() == nil {
				get(url, i, &got)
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
	node := startNodeWith(t, netip.MustParseAddr("127.0.0.1"), func(context.Context, blob.Key, traffic.Class) (Body, int64, error) {
		file, err := os.Open(filepath.Join(dir, "body"))
		return file, throughputSize, err
	})
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir(dir)))
	mux.HandleFunc("/offer", func(w http.ResponseWriter, r *http.Request) { // in place of the link
		source := node.offer(throughputSize, testNode{contact: peer.Contact{Addr: netip.MustParseAddrPort(r.FormValue("to"))}})
		source.Near = true
		must(json.NewEncoder(w).Encode(source))
	})
	web := httptest.NewTLSServer(mux)
	defer web.Close()
	fmt.Println(web.URL)
	io.Copy(io.Discard, os.Stdin)
}
