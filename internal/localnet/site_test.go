package localnet_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/known"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

// siteName can never be resolved, so only the proxy leads there.
const siteName = "courses.invalid"

func certify(t *testing.T, name string) tls.Certificate {
	public, private, _ := ed25519.GenerateKey(nil)
	terms := &x509.Certificate{DNSNames: []string{name}, NotAfter: time.Now().Add(time.Hour)}
	signed, err := x509.CreateCertificate(rand.Reader, terms, terms, public, private)
	if err != nil {
		t.Fatal(err)
	}
	return tls.Certificate{Certificate: [][]byte{signed}, PrivateKey: private}
}

// A hotel lets nothing out but through its proxy, which knows one name: that of the TLS server in front of the public site.
type hotel struct {
	*localtest.Network
	lab, laptop *localnet.Node
	site        string
	meddle      atomic.Pointer[func(*http.Response)]
}

func newHotel(t *testing.T) *hotel {
	if runtime.GOOS != "linux" {
		t.Skip("only here does SSL_CERT_FILE have a program trust a certificate")
	}
	h := &hotel{Network: localtest.Start(t, 2)}
	h.lab = h.Grow(1, "--public", "127.0.0.1:0")[0]
	h.Put(h.lab, []byte("the network takes puts"))
	status, _ := h.lab.Client.Status(t.Context())
	origin, err := url.Parse(status.PublicURL)
	if err != nil {
		t.Fatal(err)
	}
	h.site = status.PublicURL
	reverse := httputil.NewSingleHostReverseProxy(origin)
	reverse.ModifyResponse = func(answer *http.Response) error {
		if meddle := h.meddle.Load(); meddle != nil {
			(*meddle)(answer)
		}
		return nil
	}
	front := httptest.NewUnstartedServer(reverse)
	front.TLS, front.EnableHTTP2 = &tls.Config{Certificates: []tls.Certificate{certify(t, siteName)}}, true
	front.StartTLS()
	t.Cleanup(front.Close)
	proxy := httptest.NewServer(tunnelTo(front.Listener.Addr().String()))
	t.Cleanup(proxy.Close)
	roots := filepath.Join(t.TempDir(), "roots.pem")
	if err := os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: front.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	h.laptop = startOutside(t, h.Network, localnet.Spec{
		Name: "laptop", Campus: "hotel", NoStore: true, Flags: []string{"--public-url", "https://" + siteName},
		Env: []string{"HTTPS_PROXY=" + proxy.URL, "NO_PROXY=", "no_proxy=", "SSL_CERT_FILE=" + roots},
	})
	return h
}

// tunnelTo answers each CONNECT with a connection to one address.
func tunnelTo(addr string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		in, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer in.Close()
		if out, err := net.Dial("tcp", addr); err == nil {
			fmt.Fprint(in, "HTTP/1.1 200 OK\r\n\r\n")
			go func() { _, _ = io.Copy(out, in); out.Close() }()
			_, _ = io.Copy(in, out)
		}
	}
}

func (h *hotel) isInDoubt(t *testing.T, key string) {
	t.Helper()
	if _, err := h.laptop.Client.Get(t.Context(), key); !errors.Is(err, client.ErrRetryLater) {
		t.Errorf("the get ends with %v", err)
	}
}

func (h *hotel) readsCourses(t *testing.T) {
	tree := coursetest.Tree{"one.mp4": coursetest.Random(1, 9<<20), "notes.txt": []byte("light")}
	mustRun(t, h.Network, h.lab, "publish", tree.Write(t), "--name", "optics")
	if answer, body := read(t, h.laptop, "/files/optics/one.mp4"); !bytes.Equal(body, tree["one.mp4"]) || answer.Header.Get(client.ConfirmedHeader) != "false" {
		t.Fatalf("%s %v %.300s", answer.Status, answer.Header, body)
	}
	tree["errata.txt"] = []byte("a second edition")
	mustRun(t, h.Network, h.lab, "publish", tree.Write(t), "--name", "optics")
	localtest.Eventually(t, func() error {
		if _, body := read(t, h.laptop, "/v1/courses/optics"); !strings.Contains(string(body), `"number":2`) {
			return fmt.Errorf("the name leads to %s", body)
		}
		return nil
	})
	copied := filepath.Join(t.TempDir(), "optics")
	mustRun(t, h.Network, h.laptop, "fetch", "optics", "-o", copied)
	tree.Check(t, copied)
	mustRun(t, h.Network, h.laptop, "follow", "optics")
	localtest.Eventually(t, func() error {
		if found := h.Program.Run(t, "", "search", "optics", "--api", h.laptop.API); !strings.Contains(found.Stdout, "optics@") {
			return fmt.Errorf("the search gives %v", found)
		}
		return nil
	})
}

func (h *hotel) believesNoMeddler(t *testing.T) {
	defer h.meddle.Store(nil)
	key := h.Put(h.lab, []byte("the right bytes")).Key
	for _, meddle := range []func(*http.Response){
		func(r *http.Response) { r.Body.Close(); r.Body = io.NopCloser(strings.NewReader("the wrong bytes")) },
		func(r *http.Response) { r.StatusCode = http.StatusNotFound },
		func(r *http.Response) { r.StatusCode = http.StatusGone },
		func(r *http.Response) { r.Header.Del("Driftwood-Signature") },
	} {
		h.meddle.Store(&meddle)
		h.isInDoubt(t, key)
	}
	h.meddle.Store(nil)
	if _, err := h.laptop.Client.Get(t.Context(), key); err != nil {
		t.Error(err)
	}
}

func TestANodeThatReadsThroughThePublicSiteIsToldWhatWasFreed(t *testing.T) {
	t.Parallel()
	known.Issue(t, "freeing is off in this version")
	h := newHotel(t)
	mustRun(t, h.Network, h.lab, "authority", "free-after", h.AuthorityDir(), "1s", "--yes")
	mustRun(t, h.Network, h.lab, "publish", coursetest.Tree{"draft": []byte("a draft")}.Write(t), "--name", "drafts")
	mustRun(t, h.Network, h.lab, "course", "retire", "drafts", "--all", "--yes")
	key := client.KeyOf([]byte("a draft"))
	localtest.Eventually(t, func() error {
		for _, keeper := range h.Nodes() {
			if answer, _ := read(t, keeper, "/v1/local/blobs/"+key); answer.StatusCode == http.StatusOK {
				return fmt.Errorf("%s still has it", keeper.Name)
			}
		}
		return nil
	})
	if _, err := h.laptop.Client.Get(t.Context(), key); !errors.Is(err, client.ErrFreed) {
		t.Errorf("the get ends with %v", err)
	}
}

func (h *hotel) obeysOrders(t *testing.T) {
	down, other := h.Put(h.lab, []byte("to be taken down")).Key, h.Put(h.lab, []byte("for members")).Key
	mustRun(t, h.Network, h.lab, "authority", "takedown", h.AuthorityDir(), down)
	if _, err := h.laptop.Client.Get(t.Context(), down); !errors.Is(err, client.ErrGone) {
		t.Errorf("a blob that is down gives %v", err)
	}
	answer, err := http.Get(h.site + "/v1/members/bodies/" + other)
	if err != nil || answer.Body.Close() != nil || answer.StatusCode != http.StatusForbidden {
		t.Error("a stranger gets", answer, err)
	}
	mustRun(t, h.Network, h.lab, "authority", "revoke", h.AuthorityDir(), h.laptop.ID)
	if _, err := h.laptop.Client.Get(t.Context(), other); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("a revoked member gets %v", err)
	}
}

func TestWhereOnlyHTTPSPassesANodeReadsThroughThePublicSite(t *testing.T) {
	t.Parallel()
	h := newHotel(t)
	t.Run("courses", h.readsCourses)
	t.Run("an absent key", func(t *testing.T) { h.isInDoubt(t, client.KeyOf([]byte("never put"))) })
	t.Run("a meddler", h.believesNoMeddler)
	t.Run("orders", h.obeysOrders)
}
