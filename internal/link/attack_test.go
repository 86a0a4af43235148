package link_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftwood/internal/link"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

var stranger = netip.MustParseAddrPort("[2001:db8::666]:666")

// conversation leaves every kind of datagram but a refusal in w.record.
func conversation(w *world) (a, b *node) {
	a, b = w.pair()
	a.ask(b, direct)
	b.ask(a, direct)
	b.restart()
	a.ask(b, bounced+2)
	return a, b
}

func TestReplaysAreHarmless(t *testing.T) {
	for _, restart := range []bool{false, true} {
		for _, later := range []time.Duration{0, time.Second, 4 * time.Second, time.Minute, time.Hour} {
			w := newWorld(t)
			a, b := conversation(w)
			if restart {
				a.restart()
				b.restart()
			}
			w.now += later
			for _, p := range slices.Clone(w.record) {
				w.expectHarmless(p)
				w.expectHarmless(packet{stranger, p.to, p.bytes})
				w.expectHarmless(packet{p.to, p.from, p.bytes})
			}
		}
	}
}

func TestAHelloFromAFastClockIsNotTakenAgainAfterARestart(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	a.skew = 3 * time.Second
	a.ask(b, direct)
	b.restart()
	for range 8 {
		w.expectHarmless(w.record[0])
		w.now += time.Second
	}
}

func TestAHelloIsNotTakenAgainAfterItsSessionIsGone(t *testing.T) {
	t.Run("pushed out", func(t *testing.T) {
		w := newWorld(t)
		a, b := w.pair()
		for range 3 {
			a.ask(b, direct)
			a.restart()
			w.now += time.Millisecond
		}
		w.expectHarmless(w.record[0])
	})
	t.Run("pushed out while its cookie is good", func(t *testing.T) {
		w := newWorld(t)
		a, b := w.add("north"), w.add("south")
		for range 3 {
			a.say(b, "hello")
			w.settle()
			a.restart()
			w.now += time.Millisecond
		}
		b.inbox = nil
		w.expectHarmless(w.record[2])
	})
	t.Run("clock set back", func(t *testing.T) {
		w := newWorld(t)
		a, b := w.pair()
		a.ask(b, direct)
		w.now, b.skew = w.now+time.Hour, -time.Hour
		w.expectHarmless(w.record[0])
	})
}

func TestAHelloToAnybodyIsNoGoodAtAnotherMember(t *testing.T) {
	w := newWorld(t)
	c := w.add("east")
	a, b := w.pair()
	a.Send(w.now, peer.Contact{Addr: b.addr}, []byte("who?"), a)
	w.settle()
	for _, p := range slices.Clone(w.record) {
		w.expectHarmless(packet{p.from, c.addr, p.bytes})
	}
}

func TestNoByteCanBeChangedOrCutOff(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	for range 2 {
		a.say(b, "question?")
		for range 2 {
			genuine := w.take()[0]
			for i := range genuine.bytes {
				w.expectHarmless(packet{genuine.from, genuine.to, genuine.bytes[:min(i, 100)]})
				if i < len(genuine.bytes)-len("question!")-link.TagSize-4 || genuine.to == b.addr {
					changed := bytes.Clone(genuine.bytes)
					changed[i] ^= 0x41
					w.expectHarmless(packet{genuine.from, genuine.to, changed})
				}
			}
			w.now += time.Second // so that the forgeries are forgotten
			w.bring(genuine)
			a.inbox, b.inbox = nil, nil
		}
	}
	a.ask(b, direct)
}

var forgeries = map[string]func(*member.Credential){
	"stolen":   func(c *member.Credential) { c.PrivateKey = member.NewKey() },
	"a keeper": func(c *member.Credential) { c.MayStore = true },
	"promoted": func(c *member.Credential) { c.MayPublish = true },
	"self-made": func(c *member.Credential) {
		c.Certificate = member.NewIssuer().Certify(c.ID, c.Key, c.Terms)
	},
}

func TestACertificateIsNoGoodWithoutItsKeyOrWithOtherTerms(t *testing.T) {
	for name, forge := range forgeries {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			honest, forger := w.pair()
			forge(&forger.credential)
			forger.restart()
			w.now += time.Minute
			forger.say(honest, "hello?")
			w.expectHarmless(w.take()[0])
			honest.say(forger, "hello?")
			w.bring(w.take()...)
			w.expectHarmless(w.take()[0])
		})
	}
}

func TestASessionVouchesForNoOtherCertificateOfItsPeer(t *testing.T) {
	for name, forge := range forgeries {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			honest, forger := w.pair()
			forger.ask(honest, direct)
			forge(&forger.credential)
			forger.restart()
			w.now += time.Minute
			forger.say(honest, "hello?")
			w.expectHarmless(w.take()[0])
			honest.say(forger, "hello?")
			for range 3 { // the data, its bounce and a hello
				w.bring(w.take()...)
			}
			if w.expectHarmless(w.take()[0]); forger.Stats().Handshakes != 1 {
				t.Error("the forger sent no welcome")
			}
		})
	}
}

func TestAForgedChallengeDeliversNothingTwice(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	a.say(b, "once")
	challenge := append(append([]byte{0x04}, w.record[0].bytes[1:5]...), make([]byte, 20)...)
	w.bring(packet{stranger, a.addr, challenge})
	if len(w.flying) != 2 {
		t.Fatal("the challenge was not taken up")
	}
	w.settle()
	b.expect("once")
}

func TestAnOldDatagramCannotBeBounced(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	a.ask(b, direct)
	a.ask(b, direct)
	bounce := packet{stranger, a.addr, append([]byte{0x03}, w.record[2].bytes[1:]...)}
	w.now += 5 * time.Second
	w.expectHarmless(bounce)
	a.ask(b, direct)
	w.expectHarmless(bounce)
}

type countingSuite struct {
	link.Suite
	verified int
}

func (s *countingSuite) Verify(key member.PublicKey, statement []byte, signature member.Signature) bool {
	s.verified++
	return s.Suite.Verify(key, statement, signature)
}

func TestAFloodCostsFewSignatureChecksAndLetsMembersIn(t *testing.T) {
	w := newFakeWorld(t)
	suite := &countingSuite{Suite: w.suite}
	w.suite = suite
	a, b := w.pair()
	a.ask(b, direct)
	replayed := w.record[0]
	forger := w.add("nowhere")
	forger.credential.Signature[0]++
	for range 5000 {
		w.bring(replayed)
		forger.restart()
		forger.say(b, "hello")
		w.settle()
	}
	if suite.verified > 200 {
		t.Errorf("checked %d signatures", suite.verified)
	}
	w.add("east").ask(b, challenged)
}

func TestAStrangerCostsNoSignatureCheck(t *testing.T) {
	w := newWorld(t)
	suite := &countingSuite{Suite: w.suite}
	w.suite = suite
	a, b := w.pair()
	a.say(b, "overheard?")
	for range 2 { // the hello, and then the welcome
		genuine, before := w.take()[0], suite.verified
		for i := range 200 {
			forged := bytes.Clone(genuine.bytes)
			forged[len(forged)-60] += byte(1 + i) // in the signature
			w.bring(packet{stranger, genuine.to, forged})
		}
		if w.take(); suite.verified != before {
			t.Errorf("checked %d signatures", suite.verified-before)
		}
		w.bring(genuine)
	}
	a.expect("overheard!")
}

func TestAStrangerCannotUseUpTheBounces(t *testing.T) {
	w := newFakeWorld(t)
	a, b := w.pair()
	a.ask(b, direct)
	a.ask(b, direct)
	b.restart()
	w.now += 10 * time.Second
	for range 5000 {
		w.bring(packet{stranger, b.addr, w.record[2].bytes})
	}
	w.take()
	a.ask(b, bounced)
}

func TestAMemberThatKeepsOpeningSessionsCostsOthersNoRoundTrip(t *testing.T) {
	w := newWorld(t)
	c := w.add("east")
	a, b := w.pair()
	for range 5 {
		a.restart()
		a.say(b, "again")
		w.settle()
	}
	b.inbox = nil
	c.ask(b, direct)
}

// sentTo counts the IP bytes that were ever sent to the host of an address.
func (w *world) sentTo(addr netip.AddrPort) (sum int) {
	for _, p := range w.record {
		if p.to.Addr() == addr.Addr() {
			sum += link.Cost(p.to, p.bytes)
		}
	}
	return sum
}

func TestAMemberCannotMoveItsSessionToAVictim(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	a.ask(b, direct)
	a.say(b, "secret?")
	w.expectHarmless(packet{stranger, b.addr, w.take()[0].bytes})
}

func TestAHelloFromAVictimsAddressGetsNoKeyAndLittleElse(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	a.say(b, "forged")
	a.say(b, "and from its own address")
	hellos := w.take()
	w.bring(packet{stranger, b.addr, hellos[0].bytes})
	b.expect("forged")
	victim := b.lastFrom.Contact
	w.take()
	w.expectHarmless(hellos[1])

	for range 100 {
		b.Send(w.now, victim, make([]byte, 400), b)
	}
	const bareHellos = 2 * 300
	if sent, paid := w.sentTo(stranger), link.Cost(stranger, hellos[0].bytes); sent > peer.Amplification*paid+bareHellos {
		t.Errorf("%d bytes drew %d", paid, sent)
	}
}

// eager puts anything in a hello.
type eager struct{ *node }

func (eager) IsPublic([]byte) bool { return true }

func TestASecretIsNotTakenFromAHello(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	a.Send(w.now, b.contact(), []byte("secret?"), eager{a})
	w.expectHarmless(w.take()[0])
}

func TestAHostThatIsNamedManyTimesGetsFewHellos(t *testing.T) {
	w := newFakeWorld(t)
	a, b := w.pair()
	knock := func(host netip.Addr) {
		for i := range 256 {
			a.Send(w.now, peer.Contact{ID: ring.ID(1000 + i), Addr: netip.AddrPortFrom(host, uint16(1+i))}, []byte("secret"), a)
		}
	}
	for range 4 {
		knock(stranger.Addr())
		w.now += 300 * time.Millisecond
	}
	if hellos := len(w.take()); hellos > 8 {
		t.Errorf("%d hellos were sent", hellos)
	}

	// Where a member is known, the silence of other ports holds nobody up.
	a.ask(b, direct)
	neighbour := w.add("south")
	neighbour.addr = netip.AddrPortFrom(b.addr.Addr(), 9999)
	w.nodes[neighbour.addr] = neighbour
	neighbour.SetAddresses([]netip.AddrPort{neighbour.addr})
	knock(b.addr.Addr())
	a.say(neighbour, "secret")
	w.settle()
	neighbour.expect("secret")

	// But there too, one port gets few.
	for i := range 256 {
		a.Send(w.now, peer.Contact{ID: ring.ID(1000 + i), Addr: b.addr}, []byte("secret"), a)
	}
	if hellos := len(w.take()); hellos > 4 {
		t.Errorf("%d hellos were sent to one port", hellos)
	}
}

// The fuzzer starts from genuine datagrams that have been delivered once. The fake suite makes them
// the same in every process.
func FuzzReceive(f *testing.F) {
	w := newFakeWorld(f)
	conversation(w)
	for _, p := range w.record {
		f.Add(p.bytes)
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		w := newFakeWorld(t)
		a, b := conversation(w)
		w.now += 5 * time.Second
		w.expectHarmless(packet{a.addr, b.addr, datagram})
		w.expectHarmless(packet{b.addr, a.addr, datagram})
		a.ask(b, direct)
	})
}

func TestOneMembersHellosCostFewSignatureChecks(t *testing.T) {
	w := newFakeWorld(t)
	suite := &countingSuite{Suite: w.suite}
	w.suite = suite
	other, flooder := w.add("east"), w.add("west")
	_, b := w.pair()
	for range 5000 {
		flooder.say(b, "hello")
		w.bring(w.take()...)
		w.take() // the welcome, so that the next message goes in a hello too
	}
	if b.inbox = nil; suite.verified > 600 {
		t.Errorf("checked %d signatures", suite.verified)
	}
	other.ask(b, direct)
	w.now += time.Second
	flooder.ask(b, direct)
}

func TestACalleesFalseWelcomesCostFewSignatureChecks(t *testing.T) {
	w := newFakeWorld(t)
	suite := &countingSuite{Suite: w.suite}
	w.suite = suite
	a, b := w.pair()
	b.Credential.Signature[0]++
	a.say(b, "question?")
	w.bring(w.take()...)
	welcome, before := w.take()[0], suite.verified
	for range 1000 {
		w.bring(welcome)
	}
	if checked := suite.verified - before; checked == 0 || checked > 8 {
		t.Errorf("checked %d signatures", checked)
	}
}

// Programs of version 7 give other meanings to the same messages. 0x70 is their hello.
func TestAnEarlierVersionIsNotHeard(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	a.say(b, "misread")
	hello := w.take()[0]
	if hello.bytes[0] == 0x70 {
		t.Fatal("version 7 would take this hello for its own")
	}
	hello.bytes[0] = 0x70
	w.expectHarmless(hello)
}
