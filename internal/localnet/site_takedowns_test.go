package localnet_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/localnet/localtest"
)

// failOnce has one call to the site end with 502, as while its proxy is reloaded.
func (h *hotel) failOnce(t *testing.T) {
	fail := func(r *http.Response) { r.StatusCode = http.StatusBadGateway }
	h.meddle.Store(&fail)
	h.isInDoubt(t, client.KeyOf([]byte("anything")))
	h.meddle.Store(nil)
}

func (h *hotel) follows(t *testing.T, secret []byte) {
	mustRun(t, h.Network, h.lab, "publish", coursetest.Tree{"exam.bin": secret, "notes.txt": []byte("light")}.Write(t), "--name", "optics")
	localtest.Eventually(t, func() error {
		if answer, _ := read(t, h.laptop, "/files/optics/notes.txt"); answer.StatusCode != http.StatusOK {
			return fmt.Errorf("%s", answer.Status)
		}
		return nil
	})
	mustRun(t, h.Network, h.laptop, "follow", "optics")
	localtest.Eventually(t, func() error {
		if got := h.Program.Run(t, "", "following", "--api", h.laptop.API); !strings.Contains(got.Stdout, "whole") {
			return fmt.Errorf("%v", got)
		}
		return nil
	})
}

func TestAFollowedFileThatTheSiteSaidIsDownStaysDown(t *testing.T) {
	t.Parallel()
	h, secret := newHotel(t), coursetest.Random(7, 200<<10)
	h.follows(t, secret)
	mustRun(t, h.Network, h.lab, "authority", "takedown", h.AuthorityDir(), client.KeyOf(secret))
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) { // so that it reads before the course's next round
		if answer, _ := read(t, h.laptop, "/v1/blobs/"+client.KeyOf(secret)); answer.StatusCode == http.StatusGone {
			break
		} else if time.Since(began) > time.Minute {
			t.Fatalf("with the site in reach: %s", answer.Status)
		}
	}
	fail := func(r *http.Response) { r.StatusCode = http.StatusBadGateway }
	h.meddle.Store(&fail)
	h.isInDoubt(t, client.KeyOf([]byte("anything")))
	demandGone := func(when string) {
		for _, path := range []string{"/v1/blobs/" + client.KeyOf(secret), "/files/optics/exam.bin"} {
			if answer, body := read(t, h.laptop, path); answer.StatusCode != http.StatusGone {
				t.Errorf("%s, %s gives %s and %d bytes", when, path, answer.Status, len(body))
			}
		}
	}
	demandGone("once the site fails")
	h.Kill(h.laptop)
	h.startLaptop(t)
	demandGone("after a restart")
}

func (h *hotel) startLaptop(t *testing.T) {
	spec := h.laptop.Spec
	spec.Flags = spec.Flags[:2] // startOutside adds the rest again
	h.laptop = startOutside(t, h.Network, spec)
}

func TestAfterAStartAFollowedFileWaitsForASiteThatIsWell(t *testing.T) {
	t.Parallel()
	h, secret := newHotel(t), coursetest.Random(7, 200<<10)
	h.follows(t, secret)
	h.Kill(h.laptop)
	mustRun(t, h.Network, h.lab, "authority", "takedown", h.AuthorityDir(), client.KeyOf(secret))
	time.Sleep(2 * time.Second)
	h.startLaptop(t)
	for range 3 {
		if answer, body := read(t, h.laptop, "/files/optics/exam.bin"); answer.StatusCode == http.StatusOK {
			t.Errorf("it serves the file that is down: %d bytes", len(body))
		} else {
			t.Log(answer.Status)
		}
		time.Sleep(2 * time.Second)
	}
}

func TestACachedBlobIsReadAgainAfterOneFailureOfTheSite(t *testing.T) {
	t.Parallel()
	h := newHotel(t)
	key := h.Put(h.lab, coursetest.Random(8, 200<<10)).Key
	localtest.Eventually(t, func() error { _, err := h.laptop.Client.Get(t.Context(), key); return err })
	time.Sleep(2 * time.Second)
	h.failOnce(t)
	for i := range 4 {
		time.Sleep(5 * time.Second)
		if answer, body := read(t, h.laptop, "/v1/blobs/"+key); answer.StatusCode != http.StatusOK {
			t.Errorf("try %d, with the site well: %s %.200s", i, answer.Status, body)
		}
	}
}
