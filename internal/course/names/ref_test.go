package names

import "testing"

func TestALinkFromTheAddressBarLosesItsPass(t *testing.T) {
	ref, err := ParseRef("http://127.0.0.1:4750/files/algebra~d8e1013c3be1e4ef/notes~d8e1013c3be1e4ef")
	if err != nil || ref.Name != algebra || ref.Path != "notes~d8e1013c3be1e4ef" {
		t.Errorf("%+v, %v", ref, err)
	}
}
