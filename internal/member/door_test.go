package member

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"reflect"
	"testing"
	"time"
)

func TestADoorsCredentialSurvivesItsFileButSignsNoRecord(t *testing.T) {
	door, key := NewIssuer().Door(MaxDoors, 3, time.Unix(5, 0)), NewKey()
	want := Credential{Network: door.Network, Secret: door.Secret, PrivateKey: key, Doors: door.Doors}
	want.Certificate = door.Certify(DoorID(NewID()), PublicKeyOf(key), Terms{Campus: "north"})
	text := want.Marshal()
	if got, err := ParseCredential(bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n  "))); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
	for cut := range len(text) - 1 {
		if _, err := ParseCredential(text[:cut]); err == nil {
			t.Fatalf("took its first %d bytes of %d", cut, len(text))
		}
	}
	if _, err := want.Network.Verify("course", nil, want.Sign("course", nil)); err == nil {
		t.Error("took its signature of a record")
	}
	want.Doors = NewIssuer().Root().Doors
	if _, err := ParseCredential(want.Marshal()); err == nil {
		t.Error("took another network's door keys")
	}
}

// A later release must derive the same keys, or no door that is out would be on its list.
func TestDoorKeysNeverChange(t *testing.T) {
	root := Issuer(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	const want = "679b9d73d874870aa01bf7c5678f05862af4a751518cf37e0374b8d882cd381f" // HKDF-SHA-256, reckoned apart from this package
	if got := hex.EncodeToString(root.Door(2, 0, time.Time{}).Key.Seed()); got != want {
		t.Errorf("the seed of door key 2 is %s", got)
	}
}

func TestOfTwoKeysWithOneNumberAllNodesChooseTheLater(t *testing.T) {
	root := NewIssuer()
	earlier, later := Certificate{ID: 7, Key: PublicKey{9}}, Certificate{ID: 7, Key: PublicKey{1}}
	a, b := root.Order(RekeyOf(7, 1, earlier.Key), time.Unix(1, 0)), root.Order(RekeyOf(7, 1, later.Key), time.Unix(2, 0))
	for _, sequence := range [][]Order{{a, b}, {b, a}} {
		var keys Keyring
		keys.Take(sequence[0])
		keys.Take(sequence[1])
		if keys.IsCurrent(earlier) || !keys.IsCurrent(later) || !keys.IsCurrent(Certificate{ID: 8}) {
			t.Errorf("after %v it has %+v", sequence, keys)
		}
	}
}
