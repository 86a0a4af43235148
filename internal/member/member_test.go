package member

import (
	"bytes"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/wire"
)

var terms = Terms{Campus: "Lærdal: east", MayPublish: true, MayStore: true, Expires: 1_900_000_000}

func TestACredentialSurvivesItsFile(t *testing.T) {
	want := NewIssuer().Issue(terms)
	for _, want.Enrolment = range []Enrolment{{}, {"example.org:7472", 1_850_000_000, []netip.AddrPort{netip.MustParseAddrPort("[2001:db8::1]:7471")}, []netip.AddrPort{netip.MustParseAddrPort("192.0.2.9:7471")}}} {
		if got, err := ParseCredential(want.Marshal()); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, %v", got, err)
		}
	}
}

func TestACredentialSurvivesBeingPasted(t *testing.T) {
	want := NewIssuer().Issue(terms)
	for _, end := range []string{"\n  ", "\n\n", "\r", "\r\r\n", " \n\u00a0"} {
		if got, err := ParseCredential(bytes.ReplaceAll(append([]byte("\n"), want.Marshal()...), []byte("\n"), []byte(end))); !reflect.DeepEqual(got, want) {
			t.Errorf("with lines that end in %q: %v", end, err)
		}
	}
}

func TestAnAlteredCredentialIsRefused(t *testing.T) {
	for name, alter := range map[string]func(*Credential){
		"id":      func(c *Credential) { c.ID++ },
		"campus":  func(c *Credential) { c.Campus = "west" },
		"right":   func(c *Credential) { c.MayPublish = false },
		"duty":    func(c *Credential) { c.MayStore = !c.MayStore },
		"expiry":  func(c *Credential) { c.Expires = NeverExpires },
		"key":     func(c *Credential) { c.PrivateKey = NewKey() },
		"network": func(c *Credential) { c.Network = NewIssuer().Network() },
	} {
		c := NewIssuer().Issue(terms)
		alter(&c)
		if _, err := ParseCredential(c.Marshal()); err == nil {
			t.Errorf("took a credential with another %s", name)
		}
	}
}

func TestAProofIsForOneRecordPurposeAndNetwork(t *testing.T) {
	author := NewIssuer().Issue(terms)
	record := []byte("week 1")
	proof := author.Sign("course", record)
	if got, err := author.Network.Verify("course", record, proof); err != nil || got != author.Certificate {
		t.Fatalf("got %+v, %v", got, err)
	}
	refused := func(_ Certificate, err error) bool { return err == ErrForged }
	if !refused(author.Network.Verify("course", []byte("week 2"), proof)) ||
		!refused(author.Network.Verify("other", record, proof)) ||
		!refused(NewIssuer().Network().Verify("course", record, proof)) {
		t.Error("took a proof of something else")
	}
}

func TestTheLargestCertificateHasTheStatedSize(t *testing.T) {
	var w wire.Writer
	NewIssuer().Issue(Terms{Campus: strings.Repeat("x", MaxCampusName)}).Certificate.Write(&w)
	if len(w) != MaxCertificate {
		t.Errorf("%d bytes, want %d", len(w), MaxCertificate)
	}
}

func TestExpiry(t *testing.T) {
	end := time.Unix(1_900_000_000, 0)
	if e := ExpiryAt(end); e.Passed(end.Add(-time.Second)) || !e.Passed(end) {
		t.Error("a certificate does not end at its expiry")
	}
	if NeverExpires.Passed(end) || !ExpiryAt(time.Unix(0, 0)).Passed(end) || ExpiryAt(end.AddDate(200, 0, 0)).Passed(end) {
		t.Error("an extreme expiry wraps round")
	}
}

func FuzzParseCredential(f *testing.F) {
	f.Add(NewIssuer().Issue(terms).Marshal())
	f.Fuzz(func(t *testing.T, text []byte) {
		if c, err := ParseCredential(text); err == nil && !c.Network.Certified(c.Certificate) {
			t.Error("took a credential that nobody signed")
		}
	})
}

func FuzzVerify(f *testing.F) {
	author := NewIssuer().Issue(terms)
	record := []byte("week 1")
	f.Add(record, author.Sign("course", record))
	f.Fuzz(func(t *testing.T, text, proof []byte) {
		if got, err := author.Network.Verify("course", text, proof); err == nil && (got != author.Certificate || !bytes.Equal(text, record)) {
			t.Error("took a forgery")
		}
	})
}

func FuzzParseWrit(f *testing.F) {
	issuer, writ := NewIssuer(), ErasureOf(make([]blob.Key, 30))
	writ.Order = issuer.Order(writ.Order, time.Unix(1, 0))
	f.Add(writ.Marshal())
	f.Fuzz(func(t *testing.T, text []byte) {
		if got, ok := issuer.Network().ParseWrit(text); ok && !reflect.DeepEqual(got, writ) {
			t.Error("took a forgery")
		}
	})
}
